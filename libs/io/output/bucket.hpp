#pragma once

// What the staging area and the drafts in an object store have in common.

#include <blockwork/io/excerpt.hpp>

#include "io/output/destination.hpp"
#include "objects/client.hpp"
#include "objects/removing.hpp"

namespace bw::io {

inline constexpr std::size_t requests_at_once = 32;

// In an attempt.
inline constexpr const char* alive_name = "alive";
inline constexpr std::string_view upload_prefix = "upload-";

// The URL of that name in the output's folder.
std::string beside(const Destination& destination, const std::string& name);

// A store's ETag is mostly the MD5 of the object, so that is the checksum of a staged part.
Hash md5_of(const Bytes& bytes);
Hash md5_in_etag(const std::string& etag);      // zero if it does not look like one
Hash md5_of_parts(std::span<const Hash> md5s);  // which S3 gives an upload as its ETag

// How many parts of this size a writer handles at once.
inline std::size_t parts_in_memory(std::uint64_t part_bytes) {
  return std::max<std::size_t>(2, (128 << 20) / part_bytes);
}

// Sends many requests at once. A DELETE of what is absent succeeds.
void put_all(std::span<const std::pair<std::string, Bytes>> urls_and_contents);
using objects::remove_all;
void remove_if_unchanged(std::span<const objects::Object> versions);  // by their ETags

// A large store takes longer to list than a writer may stall, so each page counts as progress.
std::vector<objects::Object> objects_under(const Destination& destination,
                                           const std::string& prefix);
std::vector<std::string> urls_under(const Destination& destination, const std::string& prefix);

// Deletes the objects of an attempt, apart from `alive`, and aborts its uploads.
void empty_attempt(const Destination& destination, const std::string& attempt_prefix);

// Once the job runs, even a refusal of the store is a failure from which it can be resumed.
template <class Call>
auto asking_the_store(const Destination& destination, const Call& call) try {
  const auto count_progress = [](const Destination* one) { one->count_progress(); };
  const std::unique_ptr<const Destination, decltype(count_progress)> when_done(&destination);
  return call();
} catch (const BadInput& error) {
  destination.fail(error.what());
}

}  // namespace bw::io
