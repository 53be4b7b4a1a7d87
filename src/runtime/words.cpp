#include "runtime/words.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <charconv>

namespace bw {

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts(1);
  for (const char letter : text) {
    if (letter == separator) {
      parts.emplace_back();
    } else {
      parts.back() += letter;
    }
  }
  return parts;
}

std::uint64_t whole_number(std::string_view text, std::uint64_t least, std::uint64_t most,
                           std::string_view subject) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || number < least || number > most) {
    throw BadInput(fmt::format("{} must be a whole number from {} to {}, not '{}'", subject, least,
                               most, text));
  }
  return number;
}

std::string format_size(std::uint64_t bytes) {
  const std::uint64_t megabytes = (bytes + (1 << 20) - 1) >> 20;
  const bool is_large = megabytes >= 10 << 10 || (megabytes > 0 && megabytes % 1024 == 0);
  return is_large ? std::to_string((megabytes + 1023) >> 10) + "G"
                  : std::to_string(megabytes) + "M";
}

}  // namespace bw
