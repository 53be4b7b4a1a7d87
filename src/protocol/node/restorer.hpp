#pragma once

#include "protocol/node/transfer.hpp"

namespace bw {

// Brings this machine's workers the saved states that they ask for, from whoever holds them.
class Restorer {
 public:
  explicit Restorer(NodeContext& context) : context_(context) {}

  void on_record(const Record& record);
  void on_wanted(std::uint16_t slot, const RestoreWanted& wanted);
  void forget_workers() { restores_.clear(); }

  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  std::set<Hash> needs() const;

 private:
  using Claim = std::pair<std::uint16_t, BlockId>;  // a worker's slot, and a block that it wants

  struct Restore {
    std::optional<Manifest> manifest;
    std::set<Claim> unmatched;  // until there is a manifest
    std::map<Hash, std::set<Claim>> claims;
    std::optional<Transfer> transfer;
  };

  Restore& restore_of(const Part& part);
  void on_blob(Hash manifest, Hash hash, const Bytes& blob);
  static void ask(Restore& restore);

  NodeContext& context_;
  Record record_;
  std::map<Hash, Restore> restores_;  // by manifest
};

}  // namespace bw
