#pragma once

// Which stored values a variable's attributes mark as missing. docs/spec/fields.md has the rules.

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"

namespace bw::io {

// Sets the fill, the missing values and the valid range. The rest of `storage` must be set.
void set_missing_values(Storage& storage, const VariableInfo& variable);

// Applies what the user has said of the file's valid ranges.
void settle_valid_ranges(FileIndex& file, OutsideValidRange outside);

// An attribute's numbers. Some programs write a number as text.
std::vector<double> numbers_of(const Attribute& attribute);

}  // namespace bw::io
