#pragma once

// Brings the blobs of the output's log into this machine's store. It looks for each one there, and
// fetches it if it is absent. It goes in the order of the log, so that the launcher can write the
// files as the blobs arrive, and it fetches a bounded amount at a time, so that a thousand senders
// do not flood one link.

#include "protocol/node/replica_manager.hpp"

namespace bw {

class BlobFetcher {
 public:
  // The maker of a blob or its stripe, or nothing to mean the holders of the last commit's log.
  using Source = std::optional<PieceSource>;

  // `on_progress` is called whenever a blob has been stored, or found to be absent.
  BlobFetcher(NodeContext& context, ReplicaManager& replica_manager,
              std::function<void()> on_progress)
      : context_(context),
        replica_manager_(replica_manager),
        on_progress_(std::move(on_progress)) {}

  void want(Hash hash, std::uint64_t bytes, PiecePlace place, Source source);
  void put(Hash hash, Bytes bytes, Round round);  // for a blob that was made on this machine
  void set_committed_sources(std::vector<Address> sources);
  void set_addresses(const OutputAssignment::Maker& maker);
  void start();  // Call it after want().

  bool has(Hash hash) const;
  bool is_fetching_committed() const;  // If so, the store lacks some of the commit's log.
  bool is_looking_for_committed() const { return committed_.lookups > 0; }  // in the store

  // Calls `if_found` if the store has some of the commit's log after all, as it may after a read
  // that failed.
  void look_again(std::function<void()> if_found);

  // Drops all that is wanted and has not been stored.
  void cancel();
  // The blobs for which `is_suspect` holds no longer count as stored.
  void mark_corrupt(const std::function<bool(Hash)>& is_suspect);
  // Lets the store delete the blobs that were last wanted for a round up to `round`, except `kept`.
  void release(Round round, const std::set<Hash>& kept);
  void list_blobs(std::vector<Hash>& blobs) const;

  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void tick();

 private:
  enum class State : std::uint8_t { unknown, pending, stored };
  struct Blob {
    State state = State::unknown;
    Round round{};  // the latest for which it was wanted
    bool awaits_maker = false;
  };
  struct Wanted {
    Hash hash;
    std::uint64_t bytes = 0;
    Source source;
  };
  // The commit's log has a window of its own, since pieces from a dead machine may fill the other.
  struct Lane {
    std::multimap<PiecePlace, Wanted> queue;
    std::map<Hash, Wanted> in_flight;  // being looked for, fetched or written
    std::uint64_t bytes_in_flight = 0;
    std::size_t lookups = 0;  // that the store has yet to answer
  };

  void start(Lane& lane);
  bool make_pending(Hash hash, Round round);
  void on_checked(const std::vector<Wanted>& batch, const std::vector<Hash>& lacking);
  Transfer& transfer_from(const Source& source);
  void on_stored(Hash hash);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  std::function<void()> on_progress_;
  std::map<Hash, Blob> blobs_;
  Time look_again_at_{};
  Lane committed_;
  Lane from_makers_;
  std::map<Source, Transfer> transfers_;
  std::vector<Address> committed_sources_;
  std::map<PieceSource, std::vector<Address>> addresses_;
  CallbackGuard guard_;
};

}  // namespace bw
