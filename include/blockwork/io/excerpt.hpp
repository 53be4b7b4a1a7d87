#pragma once

// For reading an output back, wherever it was written. Link with Blockwork::io.

#include <blockwork/bytes.hpp>
#include <optional>
#include <string>
#include <vector>

namespace bw {

struct Excerpt {
  Bytes bytes;
  std::int64_t file_bytes = 0;  // the size of the whole
  std::string etag{};           // of an object
};

// From 1 to `max_bytes` of a file or of an s3:// object, or none if it ends before `offset`.
// Returns nothing if there is no such file. Throws BadInput, or JobFailed if a store does not
// answer.
std::optional<Excerpt> read_excerpt(const std::string& path, std::uint64_t offset,
                                    std::uint64_t max_bytes);

// By the server's own clock, a lower bound on the time since any of these objects was written.
// Those that are absent do not count. Returns nothing if all are, or if the server gives no dates.
std::optional<std::int64_t> least_age_seconds(const std::vector<std::string>& urls);

}  // namespace bw
