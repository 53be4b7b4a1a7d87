#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

namespace bw::grids {

// Zeroed memory that processes forked later share. Pages that nobody touches cost nothing. It
// is aligned for huge pages.
class SharedMapping {
 public:
  static constexpr std::size_t huge_page_bytes = 2 << 20;

  explicit SharedMapping(std::size_t bytes);  // throws std::system_error
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  template <class T>
  T* as() const {
    return static_cast<T*>(start_);
  }

 private:
  void* mapped_;
  void* start_;
  std::size_t bytes_;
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
