#include "status/profile.hpp"

#include <fmt/format.h>

namespace bw {

std::optional<Profile> Profile::read(const fs::path& file) {
  try {
    return from_bytes<Profile>(Bytes::copy_of(read_anyones_file(file).value_or("")));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

// Each launch has a file of its own, so that a resume adds to what came before.
void Profile::write(const fs::path& logs) const {
  const auto name = fmt::format("{}-{:.0f}{}", machines.at(0).name, launched_at * 1e3, extension);
  try {
    replace_file(logs / name, to_bytes(*this).text(), Durable::no, Readers::as_directory);
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch)
  }
}

}  // namespace bw
