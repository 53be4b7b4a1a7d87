#pragma once

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"
#include "io/remote/patterns.hpp"

namespace bw::io {

// Reads the header and the 1-D coordinates of one version of a NetCDF file, which is one of
// several. Any thread may call it. Throws BadInput.
FileIndex inspect_listed(const InputFile& file);

// Completes the header of a file whose 1-D variables are in memory, as an inspection would.
FileIndex with_coordinates(FileIndex header);

// One opening (see FileIndex) of a dataset of so many files.
class Opening {
 public:
  Opening(std::size_t files, OutsideValidRange outside);

  // Inspects files of any format, in several child processes, and once for all the machines of a
  // job. Throws for the first that is at fault.
  std::vector<std::shared_ptr<const FileIndex>> inspect(std::span<const std::string> paths) const;

 private:
  std::uint64_t number_;
  std::size_t files_;
  OutsideValidRange outside_;
};

// Inspects them all.
std::vector<DataFile> open_files(std::span<const ListedFile> files, OutsideValidRange outside);

// Gives a version to those that lack one and exist, once for all the machines of a job.
void find_versions(std::span<ListedFile> files);

// What `look` gives for each path, once for all the machines of a job. `kind` names the work.
std::vector<Bytes> look_once(std::string_view kind, std::span<const std::string> paths,
                             const std::function<Bytes(const std::string&)>& look);

// For what machines share. The headers of a series of files are nearly alike, and so are the keys
// of a store, so they shrink to a small fraction.
Bytes compress(const Bytes& bytes);
Bytes decompress(const Bytes& packed);

}  // namespace bw::io
