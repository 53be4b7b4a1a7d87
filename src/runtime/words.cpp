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

}  // namespace bw
