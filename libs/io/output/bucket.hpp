#pragma once

// What the staging area and the drafts in an object store have in common.

#include <blockwork/io/excerpt.hpp>

#include "io/output/destination.hpp"
#include "objects/client.hpp"

namespace bw::io {

inline constexpr std::size_t requests_at_once = 32;
// For copies and deletes, which carry no bytes, and which one machine sends by the thousand after
// the job's last row.
inline constexpr std::size_t commands_at_once = 128;

// In an attempt.
inline constexpr const char* alive_name = "alive";
inline constexpr std::string_view upload_prefix = "upload-";

// The header that holds an output's seal. An object can be edited only by sending it again, and
// then it has lost that. A Zarr store's root has it, with the value of seal_of_store().
inline constexpr const char* seal_header = "x-amz-meta-blockwork";

// While a Zarr store is being published, it has this object, which names the job.
std::string claim_url(const Destination& destination);
std::string claim_text(const Destination& destination);

// A store's ETag is mostly the MD5 of the object, so that is the checksum of a staged part.
Hash md5_of(const Bytes& bytes);
bool is_etag_of(const std::string& etag, Hash md5);

// Sends many requests at once. A DELETE of what is absent succeeds.
void put_all(std::span<const std::pair<std::string, Bytes>> urls_and_contents);
void remove_all(std::span<const std::string> urls);

std::vector<std::string> urls_under(const std::string& prefix);

// Of all of a Zarr store's objects, since the metadata of two runs may be the same.
std::string stamp_of_store(const Destination& destination);

// A hash of the root's metadata and of the other objects' names and ETags, which move with a store.
// Nothing if a quick look finds too many.
std::optional<std::string> seal_of_store(const Destination& destination, std::string_view root,
                                         Depth depth);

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
