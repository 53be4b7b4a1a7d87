#pragma once

// Sees that blobs of the output's log come to be in this machine's store: it looks for each there,
// and fetches it if need be. It goes in the order of the log and a bounded amount at a time, so
// that the launcher can write the files as they arrive and a thousand makers do not flood one link.

#include "protocol/node/replica_manager.hpp"

namespace bw {

class BlobFetcher {
 public:
  // A machine that made the blob, or nothing for those that have the last commit's log.
  using Source = std::optional<Address>;

  // `on_progress` is called whenever a blob has been stored, or found to be absent.
  BlobFetcher(NodeContext& context, ReplicaManager& replica_manager,
              std::function<void()> on_progress)
      : context_(context),
        replica_manager_(replica_manager),
        on_progress_(std::move(on_progress)) {}

  void want(Hash hash, std::uint64_t bytes, PiecePlace place, Source source);
  void put(Hash hash, Bytes blob, Round round);  // one that was made here
  void set_committed_sources(std::vector<Address> sources);
  void start();  // call after want()

  bool has(Hash hash) const;
  bool is_fetching_committed() const;  // so the store does not have all of the commit's log

  // Drops all that is wanted and has not been stored.
  void cancel();
  // The blobs for which `is_suspect` holds no longer count as stored.
  void mark_corrupt(const std::function<bool(Hash)>& is_suspect);
  // Lets the store delete the blobs that were last wanted for a round up to `round`, except these.
  void release(Round round, const std::set<Hash>& kept);
  void list_blobs(std::vector<Hash>& blobs) const;

  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void tick();

 private:
  enum class State : std::uint8_t { unknown, pending, stored };
  struct Blob {
    State state = State::unknown;
    Round round{};  // the latest for which it was wanted
  };
  struct Wanted {
    Hash hash;
    std::uint64_t bytes = 0;
    Source source;
  };

  bool make_pending(Hash hash, Round round);
  void on_checked(const std::vector<Wanted>& batch, const std::vector<Hash>& lacking);
  Transfer& transfer_from(const Source& source);
  void on_stored(Hash hash);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  std::function<void()> on_progress_;
  std::map<Hash, Blob> blobs_;
  std::multimap<PiecePlace, Wanted> queue_;
  std::map<Hash, Wanted> in_flight_;  // being looked for, fetched or written
  std::uint64_t bytes_in_flight_ = 0;
  std::map<Source, Transfer> transfers_;
  std::vector<Address> committed_sources_;
  CallbackGuard guard_;
};

}  // namespace bw
