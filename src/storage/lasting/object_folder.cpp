#include "storage/lasting/object_folder.hpp"

#include <fmt/format.h>

#include <charconv>

namespace bw::storage {

std::string text_of(ObjectName name) {
  return fmt::format("{:08}-{:016x}", name.began_in, name.random);
}

std::optional<ObjectName> object_named(std::string_view text) {
  ObjectName name;
  const char* const end = text.data() + text.size();
  const char* const dash = std::from_chars(text.data(), end, name.began_in).ptr;
  if (dash != end) std::from_chars(dash + 1, end, name.random, 16);
  return text_of(name) == text ? std::optional(name) : std::nullopt;
}

}  // namespace bw::storage
