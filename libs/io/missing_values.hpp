#pragma once

// Which stored values a variable's attributes mark as missing. docs/spec/fields.md has the rules.

#include <blockwork/io/dataset.hpp>

#include "io/file_index.hpp"

namespace bw::io {

// What `_Unsigned` says, if anything.
std::optional<bool> said_to_be_unsigned(const VariableInfo& variable);

// Its type; or the signed one of that size, if `_Unsigned` says that an unsigned type holds such.
DataType meant_type(const VariableInfo& variable);

// Whether it is packed, and its only mark is a `_FillValue` of NaN, which integers cannot hold.
bool has_lost_its_fill(const VariableInfo& variable);

// Sets the fill, the missing values and the valid range. The rest of `storage` must be set.
void set_missing_values(Storage& storage, const VariableInfo& variable);

// Applies what the user has said of the file's valid ranges.
void settle_valid_ranges(FileIndex& file, OutsideValidRange outside);

// Some programs write numbers as text, which this reads. Any other attribute stays as it is.
Attribute as_numbers(const Attribute& attribute);

// Whether it holds something, and that is not numbers in any form.
bool is_no_number(const Attribute& attribute);

}  // namespace bw::io
