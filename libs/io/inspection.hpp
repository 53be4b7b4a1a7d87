#pragma once

#include "io/file_index.hpp"

namespace bw::io {

// Reads the header and the 1-D coordinates of a file of any format, in this process. Throws
// BadInput. It is one of so many `files`.
FileIndex inspect_file(const std::string& path, std::size_t files);

// The same for each of these, in several child processes, and once for all the machines of a job.
// Throws for the first that is at fault. A later `opening` (see FileIndex) inspects them afresh.
std::vector<FileIndex> inspect_files(std::span<const std::string> paths, std::uint64_t opening);

// What `look` gives for each path, once for all the machines of a job. `kind` names the work.
std::vector<Bytes> look_once(std::string_view kind, std::span<const std::string> paths,
                             const std::function<Bytes(const std::string&)>& look);

// For what machines share. The headers of a series of files are nearly alike, and so are the keys
// of a store, so they shrink to a small fraction.
Bytes compress(const Bytes& bytes);
Bytes decompress(const Bytes& packed);

}  // namespace bw::io
