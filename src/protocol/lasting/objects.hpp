#pragma once

// What a lasting copy consists of. README.md in this folder explains the whole.

#include <blockwork/ids.hpp>
#include <map>
#include <vector>

#include "core/hash.hpp"

namespace bw {

// A random number in the name of the folder that holds a run's objects, or 0 if there is none.
using FolderId = Id<struct FolderTag, std::uint64_t>;

// An object is some blobs, one after another. No name is ever written twice.
struct ObjectName {
  std::uint64_t began_in = 0;  // of the copy for which it was written; see LastingCopy
  std::uint64_t random = 0;

  friend auto operator<=>(const ObjectName&, const ObjectName&) = default;
};

using ObjectSizes = std::map<ObjectName, std::uint64_t>;

struct BlobLocation {
  ObjectName object;
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  Hash hash;

  std::uint64_t end_offset() const { return offset + bytes; }
  friend auto operator<=>(const BlobLocation&, const BlobLocation&) = default;
};

// Says where the blobs of one shard or log are. It is stored as a blob too.
struct LastingIndex {
  std::vector<BlobLocation> blobs;
  std::vector<BlobLocation> earlier;  // indexes that lead to the rest of a log
};

struct LastingCopy {
  std::uint64_t began_in = 0;            // the record's version when the coordinator began it
  std::map<Hash, BlobLocation> indexes;  // by the manifest of each shard, and the head of each log
  std::uint8_t times_set_aside = 0;      // because a machine had tried to read it, and failed
};

}  // namespace bw
