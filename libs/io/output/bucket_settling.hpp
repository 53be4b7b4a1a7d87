#pragma once

// A server may carry out a copy long after its sender has given up, and by then a later store may
// have that key. So a Zarr store is "settled" only if every copy to its keys has had a definite
// answer. Any other is replaced only where the server honours a condition on the target of a copy.
//
// A writer puts a marker beside the store before its first copy, and removes it after its last
// answer. The marker of a writer that died, or that missed an answer, stays. See journal/seals.md.
//
// A record must go on after its writer's death. So on such a server an append writes each object as
// an upload of one part, which has a condition and which the next writer can abort. It plainly
// copies only the chunks that it keeps, since every later append has those too.

#include "io/output/bucket.hpp"

namespace bw::io {

// How a writer brings objects to the store's keys.
enum class Transfer : std::uint8_t { copies, uploads, uploads_and_kept_copies };

Transfer choose_transfer(const Destination& destination, bool keeps_chunks);

// As Client::copy_over, by an upload. `headers` has the new object's metadata.
std::string upload_over(const objects::Object& from, const std::string& to,
                        const std::string& etag_there, const objects::Headers& headers = {});

// Returns the marker's URL.
std::string mark_as_unsettled(const Destination& destination, const std::string& attempt_name,
                              Transfer transfer);

// Aborts what earlier writers could still complete. In between it calls `confirm`, which throws if
// a later writer may have begun.
void abort_earlier_uploads(const Destination& destination, const std::function<void()>& confirm);

// Call it once the attempt sends no more copies. It removes the attempt's marker if they all had a
// definite answer. If they were all conditional, and the server honours that, it removes all
// markers.
struct Copies {
  bool were_answered;
  bool were_conditional;
};
void settle(const Destination& destination, const std::string& marker, Copies copies);

// Says why this job must not write the store, and the remedy; or nothing. Its own earlier attempts
// are no obstacle, since they have copied the same chunks.
std::string objection_to_unsettled(const Destination& destination);

}  // namespace bw::io
