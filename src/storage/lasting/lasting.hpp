#pragma once

// Real lasting places and orphaned stores (protocol/lasting/place.hpp).

#include <array>

#include "storage/storage.hpp"

namespace bw {

// Where a machine finds the storage that outlasts it.
struct LastingSetup {
  using Key = std::array<unsigned char, 32>;

  std::string place{};  // a folder or s3://BUCKET/KEY, in which each run has a folder; or empty
  Key key{};            // with which objects in a bucket are encrypted
  bool reads_orphaned_stores = false;
};

// Throws BadInput unless this could be the value of --lasting-copy.
void check_lasting_copy_option(std::string_view text);

// Neither touches anything before its first call.
std::unique_ptr<LastingPlace> open_lasting_place(const LastingSetup& setup, RunId run, Post post);
std::unique_ptr<OrphanedStores> open_orphaned_stores(Post post);

// For when the record's result has been published. Blocks for a few seconds at most, unless it is
// making progress. Returns the folder if something may be left in it.
std::optional<std::string> remove_lasting_copy(const LastingSetup& setup, const Record& record);

}  // namespace bw
