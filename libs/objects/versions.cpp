#include "objects/versions.hpp"

#include <fmt/format.h>

#include <ctime>

#include "objects/text.hpp"

namespace bw::objects {
namespace {

// No header has a line feed, so no ETag begins like this.
constexpr std::string_view mark_of_time = "time\n";

}  // namespace

std::int64_t stated_bytes(const Reply& reply) {
  if (reply.status != 206) return parse_integer(reply.header("content-length"));
  const std::string range = reply.header("content-range");
  return parse_integer(range.substr(range.find('/') + 1));
}

std::string strong_etag_in(const Reply& reply) {
  const std::string etag = reply.header("etag");
  return etag.starts_with("W/") ? "" : etag;
}

// A weak ETag proves no likeness, but another one shows a change.
std::string version_by_time(const Reply& reply, std::int64_t bytes) {
  const std::int64_t modified_s = parse_time(reply.header("last-modified"));
  if (modified_s <= 0 || bytes < 0) return "";
  return fmt::format("{}{} {}\n{}", mark_of_time, modified_s, bytes, reply.header("etag"));
}

bool is_version_by_time(const std::string& version) { return version.starts_with(mark_of_time); }

std::string etag_in_version(const std::string& version) {
  return is_version_by_time(version) ? version.substr(version.rfind('\n') + 1) : version;
}

// The server may have read the clock a moment after it opened the file, so one second is too
// little. Our own clock may differ from the server's.
bool is_too_new_for_its_time(const Reply& reply) {
  constexpr std::int64_t min_age_s = 2;
  constexpr std::int64_t min_age_by_own_clock_s = 60;
  const std::int64_t modified_s = parse_time(reply.header("last-modified"));
  const std::int64_t date_s = parse_time(reply.header("date"));
  return date_s > 0 ? date_s - modified_s < min_age_s
                    : std::time(nullptr) - modified_s < min_age_by_own_clock_s;
}

}  // namespace bw::objects
