#pragma once

// Opens thousands of files by one listing and a few headers. Link with Blockwork::io.

#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/dataset.hpp>

namespace bw::detail {

// As open_paths, but where a sample shows files of one kind at a steady pace, those in
// between are one DataFile, and each is verified when it is first read. The result is certain only
// once a cell of every file has been read, so a job on it needs a SecondPlan.
Dataset open_long_record(const std::vector<std::string>& paths, Urls urls,
                         OutsideValidRange outside);

// Whether it stands for files that have not been inspected.
bool is_presumed(const DataFile& file);

// Replaces `@FILE` by the lines of that file, and a local pattern by the paths that match it, in
// alphabetical order. A word that names an existing file stays as it is. Throws BadInput.
std::vector<std::string> expand_arguments(const std::vector<std::string>& words);

}  // namespace bw::detail
