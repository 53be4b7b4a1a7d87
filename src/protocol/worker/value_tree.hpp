#pragma once

// Broadcasts merged values, and the values of conditions. A worker needs each only once, however
// many blocks it has, so values go down a tree of workers: one relay on each machine, and the root
// block's worker at the top. Each asks the one above it, which makes a new tree after a failure
// nothing special. A large value flows down in chunks, so that every level of the tree is busy at
// once.

#include <map>
#include <set>

#include "protocol/messages.hpp"

namespace bw {

class ValueTree {
 public:
  using Send = std::function<void(WorkerId to, PeerMessage::Body body)>;

  static constexpr std::uint32_t fan_out_for_small_values = 8;

  ValueTree(Round start, std::uint64_t chunk_bytes, Send send)
      : forgotten_(start), chunk_bytes_(chunk_bytes), send_(std::move(send)) {}

  // If the root runs again, what it gave out before must be confirmed by what it gives out now.
  void on_epoch(const Placement& placement, WorkerId self, BlockId root, bool root_is_restored);

  // Asks for a value, unless it is here or has been asked for. find() gives null until it has come.
  void need(const ValueWanted& wanted);
  const Bytes* find(Round round) const;

  // These return false if replay cannot be trusted: the value is gone, or has changed.
  [[nodiscard]] bool on_wanted(WorkerId child, const ValueWanted& wanted);
  [[nodiscard]] bool on_given(const ValueGiven& given);
  [[nodiscard]] bool on_made(Round round, const Bytes& value);  // by the root block

  bool confirmed() const { return unconfirmed_.empty(); }
  Round latest() const { return values_.empty() ? Round() : values_.rbegin()->first; }
  std::size_t bytes() const { return bytes_; }
  void forget_through(Round round);

  // A merged value proves that every block has taken all earlier values. The value of a condition
  // proves nothing, since the root waits for nobody before it decides.
  void on_all_reached(Round merged) { last_merged_ = std::max(last_merged_, merged); }
  // Forgets no more than that proves to be of no further use to workers below this one.
  void forget_taken_through(Round round);

 private:
  // A value that has been asked of the parent.
  struct Request {
    std::uint32_t fan_out = 1;
    std::vector<WorkerId> children{};  // that wait for it
    std::vector<ValueGiven> chunks{};  // so far
  };

  std::optional<WorkerId> parent(std::uint32_t fan_out) const;
  void give(std::span<const WorkerId> children, Round round, const Bytes& value) const;
  bool keep(Round round, const Bytes& value);
  bool has_confirmed(Round round) const {
    return values_.contains(round) && !unconfirmed_.contains(round);
  }

  Round forgotten_;
  Round last_merged_;
  std::uint64_t chunk_bytes_;
  Send send_;
  WorkerId self_;
  std::vector<WorkerId> relays_;  // a heap, with the top first
  std::size_t own_relay_ = 0;     // its index there
  std::map<Round, Bytes> values_;
  std::size_t bytes_ = 0;
  std::set<Round> unconfirmed_;
  std::map<Round, Request> asked_;
};

}  // namespace bw
