#pragma once

#include <cstddef>
#include <cstdint>

namespace census {

// Room that these may use, though they leave fewer. They return the end of the text.
inline constexpr std::size_t most_decimal_chars = 32;

char* print_whole(std::uint64_t number, char* out);

// As printf's "%.9g", in a fraction of its time, except that a near tie may round either way.
char* print_decimal(double number, char* out);

}  // namespace census
