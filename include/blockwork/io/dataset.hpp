#pragma once

// Reads NetCDF files (classic and 4) and Zarr stores (2 and 3). Link with Blockwork::io.
//
//   const bw::Variable sst = bw::open(files, "sst");
//   bw::Job<Tile> job(argc, argv, bw::Grid{.cells = sst.shape(), .blocks = {16, 4, 4}});
//   job.load([=](const bw::Block& block) { return Tile{sst.read(block)}; }, sst.rereadable());
//
// Open datasets before the job runs, not in a callback. Every failure that may be the input's fault
// throws BadInput, with one line that names the file.

#include <blockwork/io/series.hpp>
#include <blockwork/io/variable.hpp>
#include <optional>

namespace bw {
namespace io {
struct FileIndex;
}

// One NetCDF file or Zarr store of a dataset. Only its root group is seen. It is cheap to copy.
class DataFile {
 public:
  explicit DataFile(std::shared_ptr<const io::FileIndex> index);

  const std::string& path() const;
  const std::string& etag() const;  // of a NetCDF file that has a URL; otherwise empty
  const Attributes& attributes() const;
  const std::vector<VariableInfo>& variables() const;       // in the file's order
  const VariableInfo* find(const std::string& name) const;  // null if there is none

  // The variable as this file alone has it. Throws BadInput if there is none, if it does not hold
  // numbers, or if it has more than four axes. Its surplus_axes (description.hpp) do not count,
  // since it is listed and read without them. The values of 1-D coordinates were read with the
  // header, so reading those of every file costs no I/O.
  Variable variable(const std::string& name) const;

  // Whether a dimension is time: see description.hpp.
  bool is_time(const std::string& dimension) const;
  // The axis along which files of this variable are joined: time, or else the first if it is
  // unlimited.
  std::optional<int> time_axis(const VariableInfo& variable) const;

  // For the library's own use.
  const io::FileIndex& index() const { return *index_; }
  const std::shared_ptr<const io::FileIndex>& shared_index() const { return index_; }

 private:
  std::shared_ptr<const io::FileIndex> index_;
};

// What a finite value outside `valid_range`, `valid_min` or `valid_max` is, unless it is a fill or
// a missing value.
enum class OutsideValidRange : std::uint8_t {
  missing,  // as CF says
  kept,     // as in xarray
  refused,  // reading it throws BadInput, since the range may be left over from other data
};

// Files that belong together. It is immutable, is cheap to copy, and keeps no file open.
class Dataset {
 public:
  // Inspects the header of every file, in parallel. A directory is taken for a Zarr store. A path
  // may be an s3://, http:// or https:// URL, or a pattern of those.
  explicit Dataset(const std::vector<std::string>& paths_or_patterns,
                   OutsideValidRange outside = OutsideValidRange::refused);
  static Dataset of(std::vector<DataFile> files);  // that are open already

  const std::vector<DataFile>& files() const { return files_; }  // in the order given
  std::vector<DataFile> files_with(const std::string& name) const;
  std::vector<std::string> variable_names() const;  // of all files, each once

  // The variable of all the files that have it, joined in the order given. They are joined along
  // their time axis, which need not be named "time" if it is the first and is unlimited; if they
  // have none, each file is one snapshot along a new first axis "time". A variable that only one
  // file has keeps its axes. Each file may have its own type, packing and chunks. For a variable
  // that is merely repeated in each file, such as a mask, use DataFile::variable.
  // Throws BadInput if no file has it, or if the files contradict each other: see Series.
  Variable variable(const std::string& name, const JoinOptions& options = {}) const;

  // For Job::load.
  Rereadable rereadable() const;

 private:
  Dataset() = default;

  std::vector<DataFile> files_;
};

// Replaces each URL that has `*` or `[...]` in it, or for S3 `?`, by those that match, in
// alphabetical order. Throws BadInput if there are none. A presigned URL loses its signature, which
// this process keeps for its requests.
std::vector<std::string> expand_urls(const std::vector<std::string>& paths);

// Gives a bucket settings of its own under a name of the form BUCKET~ANYTHING, which URLs may then
// use, in this process and those that it forks. `settings` is a JSON object with any of the strings
// endpoint, region, ca_bundle, profile, id, secret, token and anonymous.
void set_bucket_alias(const std::string& alias, const std::string& settings);

// Short for Dataset(paths).variable(name, options).
Variable open(const std::vector<std::string>& paths, const std::string& name,
              const JoinOptions& options = {});

}  // namespace bw
