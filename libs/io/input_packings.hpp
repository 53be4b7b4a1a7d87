#pragma once

// The scales and offsets of all the input that this process has opened. An output that is given one
// of them may have got it with an input's attributes, and then holds values that are unpacked.

#include "io/file_index.hpp"

namespace bw::io {

void note_packings_of(const FileIndex& index);
bool has_packing_of_an_input(const VariableInfo& variable);

}  // namespace bw::io
