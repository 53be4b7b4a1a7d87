#pragma once

// A Zarr store in an object store, as a writer finds it.
//
// Zarr has several ways to name chunks, of which writers use two in turn: "sst/c.0.1" and
// "sst/0.1". So the chunks of the next store can be put beside those of the last, which stays whole
// until the metadata is switched.

#include "io/output/bucket.hpp"
#include "io/output/seal.hpp"

namespace bw::io {

enum class ChunkKeys : std::uint8_t { usual, bare };

// Which of the two a key within a store is of, if it is that of a chunk which a job may write.
std::optional<ChunkKeys> keys_of_chunk(std::string_view key);
bool is_metadata(const std::string& key);

// Its last bit says which keys the store has.
Hash seal_of_store(const Destination& destination, const FileHashes& files, ChunkKeys keys);

// A writer holds the store's claim from before it puts anything there until it has tidied up. The
// claim holds only while the writer's attempt is alive, but even then says what has been left.
struct Claim {
  static constexpr const char* key = ".blockwork-claim";

  std::string attempt;  // its URL
  // The ETag of the root, or "none", once the writer has found the store intact and has begun to
  // switch it. As long as the root is that one, the store is nobody's work.
  std::string switched_root{};

  std::string text() const { return attempt + "\n" + switched_root + "\n"; }
  static Claim of(const std::string& text);
};

// Says so if a writer of another job holds this claim. `area` is the URL of this job's.
std::string objection_to_claim(const std::optional<objects::Contents>& claim,
                               const std::string& area);

// Fences the attempt to which that objects. An append does so, since a record must go on although
// nobody resumes a job that has died. If that job is alive, it tries again.
void fence_claimant(const Destination& destination, const objects::Contents& claim);

// A writer never deletes a key outright, since that request could arrive during a later job. It
// copies a tombstone of its own over it, and deletes the object if it is still that.
std::string new_tombstone();

// The tombstone of an array's metadata where it has to stay: an empty group, which readers pass by.
std::string lasting_tombstone();

class StoreListing {
 public:
  explicit StoreListing(const Destination& destination);

  std::map<std::string, objects::Object> objects;  // by key; without the claim and tombstones
  std::map<std::string, objects::Object> tombstones;
  std::optional<objects::Contents> claim;
  std::optional<Hash> seal;
  ChunkKeys keys = ChunkKeys::usual;  // that its chunks have

  std::string etag_of_root() const;  // "none" if there is no root
  bool is_being_switched() const;

  std::string stamp() const;
  std::string version() const;
  bool is_intact(Scrutiny scrutiny) const;

 private:
  bool is_leftover(const std::string& key) const;

  const Destination& destination_;
  Hash root_;  // of its text, without the seal
};

}  // namespace bw::io
