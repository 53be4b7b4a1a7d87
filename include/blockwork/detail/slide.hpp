#pragma once

// What makes a plan slide. Its steps are then those of one window of the grid, and each window goes
// through them by itself, from freshly loaded states, wherever it has been dealt. Windows meet only
// in the functions below, of which each may run on any worker, and more than once.
//
// The answer is defined by this loop, however the windows are dealt:
//
//   carry = initial
//   for each window w:
//     load its blocks, run the steps, and take `kept` and `seam` from each block
//     joined = join(kept, seam, the seam of window w - 1)
//     finish(joined.state, carry)
//     carry = fold(carry, joined.value)

#include <blockwork/block.hpp>
#include <blockwork/detail/split_floats.hpp>
#include <functional>
#include <optional>
#include <span>
#include <vector>

namespace bw {

// These affect the speed and the memory of a job that slides, and never its answer.
struct SlideHints {
  // The windows at which a segment best begins, rising, as where the input's chunks do. Empty if
  // any will do.
  std::vector<std::int64_t> cuts{};
  // The most windows whose blocks one machine has room for at a time. 0 for one on each core.
  std::uint32_t windows_at_once = 0;
  // The fewest machines that together have room for the blocks of one window.
  std::uint32_t machines_per_window = 1;
  // How many windows a machine should be dealt, and look ahead to, before they begin. 0 for as many
  // as it computes at once.
  std::uint32_t windows_ahead = 0;
};

namespace detail {

struct JoinedWindow {
  Bytes state;  // which waits until the carry is known
  Bytes value;  // the window's term of the scan
};

struct Slide {
  using OfBlocks = std::span<const Bytes>;  // one for each block of a window, in the declared order

  // Both are called for each block after the last step, in this order. Either may be unset.
  std::function<Bytes(void* state, const Block&)> seam_of;
  std::function<Bytes(void* state, const Block&)> kept_of;

  // These three are all set, or none is. The Block is the window's first. `earlier_seam` is empty
  // for the first window. `fold` takes consecutive values from left to right, and is associative.
  // Only `finish` may emit.
  std::function<JoinedWindow(OfBlocks kept, OfBlocks seam, OfBlocks earlier_seam, const Block&)>
      join;
  std::function<Bytes(std::span<const Bytes> values)> fold;
  std::function<void(const Bytes& state, const Bytes& carry, const Block&)> finish;
  Bytes initial;
  std::uint32_t merge_index = 0;  // the last carry is this one of the result's MergedValues

  // If set, it is called on a machine that will soon be given these cells to work on.
  std::function<void(const Box& cells)> look_ahead;
  SlideHints hints;

  std::function<SplitFloats(const Bytes& value)> split_floats{};  // for --check
  std::optional<std::size_t> step_count{};  // that were declared inside bw::slide()
};

}  // namespace detail
}  // namespace bw
