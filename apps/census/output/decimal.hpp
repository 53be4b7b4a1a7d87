#pragma once

#include <cstddef>

namespace census {

// Room that print_decimal may use, though it leaves fewer.
inline constexpr std::size_t most_decimal_chars = 32;

// As printf's "%.9g", in a fraction of its time, except that a near tie may round either way.
// Returns the end of the text.
char* print_decimal(double number, char* out);

}  // namespace census
