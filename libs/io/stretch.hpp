#pragma once

// Files that have been listed, but not inspected. See journal/inspecting-late.md.

#include <blockwork/io/dataset.hpp>
#include <list>
#include <set>

#include "io/file_index.hpp"
#include "io/packing.hpp"
#include "io/remote/patterns.hpp"
#include "io/remote/remote_file.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

// The times of the records of a file whose fields have time as their first axis.
struct Records {
  std::string dimension;
  std::size_t coordinate = 0;  // its place among the variables
  TimeUnits units;
  std::vector<double> times;

  // Nothing for any other file, and for a Zarr store.
  static std::optional<Records> of(const DataFile& file);
  // Whether each of these times is exactly that of `earlier` plus `shift`, in the units of that.
  bool follow(const Records& earlier, double shift) const;
};

// A digest of all that the rules for joining files and for grids look at, but for the times and the
// packing. Those rules say the same of any two files of one kind.
std::uint64_t kind_of(const FileIndex& file, const std::string& dimension);
bool have_same_chunks(const Storage& one, const Storage& other);      // and codecs
bool have_same_chunks(const FileIndex& one, const FileIndex& other);  // of files of one kind

// Consecutive files that are presumed to be of the same kind as the one before them, their model,
// and to go on from its times at a steady pace. They are presented as one long file, which has the
// path and the coordinates of the model. Each is inspected when one of its chunks is first looked
// for. If it is not as presumed, that throws BadInput, as detail/second_plan.hpp describes. A
// single file may have other chunks, from which those of the model are then put together.
class Stretch : public FileIndex {
 public:
  struct Pace {
    double step = 0;               // from one file to the next, in the model's units
    bool epochs_may_vary = false;  // Converting between the record's epochs is known to be exact.
  };

  Stretch(std::shared_ptr<const FileIndex> model, Records records, Pace pace,
          std::vector<ListedFile> files, OutsideValidRange outside);

  static const Stretch* of(const FileIndex& file);  // null for a real file

  const std::vector<ListedFile>& files() const { return files_; }
  std::int64_t records_in_a_file() const { return std::ssize(records_.times); }
  double decoded_bytes_of_a_file() const;  // of all its variables
  bool varies_in_time(std::size_t variable) const;

  // Whoever reads a variable without a time axis gets the model's. Once this has been called, which
  // must be before the job runs, each file must store that variable just as the model does.
  void rely_on(std::size_t variable) const;

  // Any thread may call these two. The first inspects that file unless its machine has.
  std::shared_ptr<const StoredArray> array(std::size_t file, std::size_t variable) const;
  const Encoding& encoding(std::size_t variable, const Packing& packing) const;

 private:
  FileIndex read_header(std::size_t file) const;
  Bytes inspect(std::size_t file) const;
  bool can_bear_other_chunks(const std::shared_ptr<const FileIndex>& index, std::size_t file) const;
  std::string difference(const std::shared_ptr<const FileIndex>& index, std::size_t file) const;

  std::shared_ptr<const FileIndex> model_;
  Records records_;
  Pace pace_;
  std::vector<ListedFile> files_;
  OutsideValidRange outside_;
  mutable std::uint64_t id_;  // of these files, and of what they are compared in
  mutable std::map<std::size_t, std::uint64_t> digests_;  // of the variables that are relied on
};

// The small presumed files in a store of which these chunks are nearly all. Each of them then needs
// one request, and not one for its header and another for its cells.
std::list<RemoteFile::Whole> files_to_fetch_whole(std::span<const Chunk> chunks);

}  // namespace bw::io
