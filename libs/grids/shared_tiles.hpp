#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "base/shared_memory.hpp"

namespace bw::grids {

// Owns memory from try_map_shared.
class SharedMapping {
 public:
  explicit SharedMapping(std::size_t bytes);  // throws std::system_error

  template <class T>
  T* as() const {
    return static_cast<T*>(memory_.get());
  }

 private:
  std::shared_ptr<void> memory_;
};

// Says which tiles of some shared memory have been computed, so that the processes of a machine
// compute each about once. There is no lock, since its holder could be killed or stopped. A tile
// always has the same bytes, so a process that tires of waiting for one just computes it too.
class SharedTiles {
 public:
  explicit SharedTiles(std::int64_t count) : states_(count * sizeof(std::atomic<State>)) {}

  bool is_ready(std::int64_t tile) const { return state(tile) == State::ready; }

  // Computes those of `tiles` that no other process has claimed. `compute` writes only a tile's
  // final bytes.
  void compute_unclaimed(std::span<const std::int64_t> tiles,
                         const std::function<void(std::int64_t)>& compute) const;
  // The same, but it returns only once all of them are ready.
  void ensure(std::span<const std::int64_t> tiles,
              const std::function<void(std::int64_t)>& compute) const;

 private:
  enum class State : std::uint8_t { untouched, claimed, ready };
  static_assert(std::atomic<State>::is_always_lock_free);

  std::atomic<State>& state(std::int64_t tile) const {
    return states_.as<std::atomic<State>>()[tile];
  }

  SharedMapping states_;
};

}  // namespace bw::grids
