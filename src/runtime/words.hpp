#pragma once

// Taking text apart, such as the values of command-line options.

#include <cstdint>
#include <string>
#include <vector>

namespace bw {

std::vector<std::string> split(std::string_view text, char separator);

// Throws BadInput, saying what `subject` must be.
std::uint64_t whole_number(std::string_view text, std::uint64_t least, std::uint64_t most,
                           std::string_view subject);

// As --memory takes it, such as 512M or 12G. It is rounded up.
std::string format_size(std::uint64_t bytes);

}  // namespace bw
