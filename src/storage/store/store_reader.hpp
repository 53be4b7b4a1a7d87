#pragma once

#include <map>

#include "storage/store/pack.hpp"

namespace bw {

// Reads single blobs from stores that other processes have open and are adding to. It remembers
// where it has seen each blob, and looks through only what has been added since. It blocks.
class StoreReader {
 public:
  explicit StoreReader(std::vector<storage::Path> stores) : stores_(std::move(stores)) {}

  // From the first store that has it whole; nothing if none has at present.
  std::optional<Bytes> read(Hash hash);
  std::optional<Blob> read_blob(Hash hash);  // with its maker's checksum

  // Forgets where blobs were, in case a store has been replaced.
  void forget();

 private:
  struct Scanned {
    std::uint64_t file_bytes = 0;
    std::uint64_t sound_bytes = 0;  // up to the end of the last whole blob
    std::uint64_t read_bytes = 0;
    std::uint64_t dropped_bytes = 0;  // from the page cache
  };
  using Packs = std::map<storage::Path, Scanned>;
  struct Place {
    Packs::iterator pack;
    storage::Extent extent;
  };

  static void drop_from_cache(const storage::File& pack, Scanned& scanned);
  std::optional<Blob> read_known(Hash hash);
  bool scan();  // true if it found more blobs

  std::vector<storage::Path> stores_;
  Packs scanned_;
  std::multimap<Hash, Place> places_;
};

}  // namespace bw
