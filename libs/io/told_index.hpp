#pragma once

#include "io/file_index.hpp"

namespace bw::io {

// What can be believed of the index that a confined process has told of this file. Throws Malformed
// if it contradicts itself.
FileIndex checked_index(FileIndex told, const InputFile& file);

}  // namespace bw::io
