#pragma once

// Broadcasts merged values and the values of conditions. A worker needs each value only once,
// however many blocks it has. So values go down a tree of workers, which has the root block's
// worker at the top and one relay on each machine. Each worker asks its parent for a value, so
// after a failure it simply asks its new parent. A large value is sent in chunks, which keeps every
// level of the tree busy at once.
//
// After swap rounds many blocks have the merged value. A worker then bypasses the tree, and asks
// the worker of a nearby one of those, its source.

#include <map>
#include <set>

#include "protocol/messages/worker.hpp"

namespace bw {

class BroadcastTree {
 public:
  using Send = std::function<void(WorkerId to, PeerMessage::Body body)>;

  static constexpr std::uint32_t fan_out_for_small_values = 8;

  BroadcastTree(Round start, std::uint64_t chunk_bytes, Send send)
      : forgotten_(start), chunk_bytes_(chunk_bytes), send_(std::move(send)) {}

  // Builds the epoch's tree. If a block has been restored since the epoch `known`, the values that
  // it gave out before are unconfirmed until it has given out the same again. The placement must
  // stay valid until the next call.
  void on_epoch(const Placement& placement, WorkerId self, BlockId root, Epoch known);

  // Asks for a value, unless it is here or has been asked for. Until it arrives, find() returns
  // null.
  void need(const ValueWanted& wanted);
  const Bytes* find(Round round) const;

  // These return false if the replay cannot be trusted, because the value has been forgotten or
  // differs from the one that was given out before.
  [[nodiscard]] bool on_wanted(WorkerId child, const ValueWanted& wanted);
  [[nodiscard]] bool on_given(const ValueGiven& given);
  [[nodiscard]] bool on_made(Round round, const Bytes& value, std::optional<BlockId> source);

  bool confirmed() const { return unconfirmed_.empty(); }
  Round latest() const { return values_.empty() ? Round() : values_.rbegin()->first; }
  std::size_t bytes() const { return bytes_; }
  void forget_through(Round round);

  // A merged value proves that every block has received all earlier values. The value of a
  // condition proves nothing, since the root does not wait for the others before it decides.
  void on_all_reached(Round merged) { last_merged_ = std::max(last_merged_, merged); }
  // Like forget_through(), but keeps the values that a worker below this one may still ask for.
  void forget_taken_through(Round round);

 private:
  struct Value {
    Bytes bytes;
    std::optional<BlockId> source;  // empty if it came from the root, down the tree
  };
  // A value that this worker has asked its parent for.
  struct Request {
    ValueWanted wanted;
    std::vector<WorkerId> children{};  // the workers that wait for it
    std::vector<ValueGiven> chunks{};  // those that have arrived so far
  };

  std::optional<WorkerId> parent(const ValueWanted& wanted) const;
  void give(std::span<const WorkerId> children, Round round, const Bytes& value) const;
  bool keep(Round round, const Bytes& value, std::optional<BlockId> source);
  bool has_confirmed(Round round) const {
    return find(round) != nullptr && !unconfirmed_.contains(round);
  }

  Round forgotten_;
  Round last_merged_;
  std::uint64_t chunk_bytes_;
  Send send_;
  const Placement* placement_ = nullptr;
  WorkerId self_;
  std::vector<WorkerId> relays_;  // laid out like a heap, with the top of the tree first
  std::size_t own_relay_ = 0;     // the index of this machine's relay
  std::map<Round, Value> values_;
  std::size_t bytes_ = 0;
  std::set<Round> unconfirmed_;
  std::map<Round, Request> asked_;
};

}  // namespace bw
