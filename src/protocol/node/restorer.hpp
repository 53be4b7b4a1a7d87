#pragma once

#include "protocol/node/transfer.hpp"

namespace bw {

// Fetches the saved states that this machine's workers ask for, from whichever machines hold them.
// It fetches only a limited number of bytes ahead of each worker, so that states do not pile up in
// memory while that worker is busy.
class Restorer {
 public:
  using Deliver = std::function<void(std::uint16_t slot, Restored)>;

  Restorer(NodeContext& context, Deliver deliver)
      : context_(context), deliver_(std::move(deliver)) {}

  void on_record(const Record& record);
  void on_wanted(std::uint16_t slot, const RestoreWanted& wanted);
  void on_taken(std::uint16_t slot, const Taken& taken);
  void forget_workers();

  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  std::set<Hash> needs() const;

 private:
  using Claim = std::pair<std::uint16_t, BlockId>;  // a worker's slot, and a block that it wants

  struct Restore {
    std::optional<Manifest> manifest;
    std::set<Claim> waiting;  // for the manifest, or for room in the worker's window
    std::map<Hash, std::set<Claim>> fetching;
    std::optional<Transfer> transfer;
  };

  // The bytes that are on their way to one worker.
  struct Window {
    std::uint64_t fetching_bytes = 0;
    std::uint64_t sent_bytes = 0;
  };

  Restore& restore_of(const Shard& shard);
  void on_blob(Hash manifest, Hash hash, const Bytes& blob);
  void ask(Restore& restore);
  bool has_room(std::uint16_t slot);

  NodeContext& context_;
  Deliver deliver_;
  Record record_;
  std::map<Hash, Restore> restores_;         // by manifest
  std::map<std::uint16_t, Window> windows_;  // by slot
};

}  // namespace bw
