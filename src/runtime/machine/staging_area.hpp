#pragma once

// Memory that a worker shares with its node, so that a saved state goes from the serializer to the
// store with no copy in between. The worker fills an extent and tells the node where it is. The
// node only ever reads extents that it has been told of, so a worker may die at any moment.

#include <blockwork/bytes.hpp>
#include <deque>

#include "protocol/messages/node.hpp"
#include "runtime/system.hpp"

namespace bw {

class StagingArea {
 public:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;
  };

  // Pages below this stay allocated for the next state. The rest are freed after each use.
  static constexpr std::size_t resident_bytes = 16 << 20;

  // The node makes it before it forks the worker. Memory is taken only as it is used. If none can
  // be mapped, the area is empty and never has room.
  explicit StagingArea(std::size_t capacity_bytes);

  // ---- In the worker

  // Returns room for a state, which is valid until the next call, or nothing if the area is full.
  std::optional<Bytes> reserve(std::size_t bytes);
  // If `state` is what reserve() gave last, keeps it for the node and says where it is.
  std::optional<Extent> publish(const Bytes& state);

  // For another worker's area, which it has inherited. This object must never be destroyed there.
  void unmap_in_child() const;

  // ---- In the node

  // Call it once the worker has been forked, so that no other child keeps the memory alive.
  void stop_inheriting() const;
  // The worker gets the room back when the last copy of the result is dropped, on any thread. That
  // may be after the area is destroyed. Throws Malformed if the extent lies outside the area.
  Bytes take(Extent extent) const;

 private:
  std::optional<std::uint64_t> find_room(std::uint64_t bytes) const;

  std::shared_ptr<std::byte> memory_;
  std::size_t capacity_bytes_ = 0;
  std::optional<Extent> reserved_;
  std::deque<Extent> published_;  // oldest first, until the node has dropped them
};

// What a worker sends to its node. `staged` is where the state of a Saved message is, if not in it.
struct WorkerFrame {
  FromWorker message;
  std::optional<StagingArea::Extent> staged{};
};

}  // namespace bw
