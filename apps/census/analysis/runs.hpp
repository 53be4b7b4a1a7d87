#pragma once

#include <algorithm>
#include <blockwork/bytes.hpp>
#include <cstdint>
#include <span>
#include <vector>

namespace census {

// Consecutive cores of one rotation. Cells are counted in C order through one snapshot of a block,
// or through one of its faces, and lists of runs rise.
struct Run {
  std::uint32_t begin;
  std::uint32_t end;
  std::uint32_t label;  // twice the index of its fragment, plus 1 if its vorticity is positive

  std::uint32_t fragment() const { return label / 2; }
  bool positive() const { return label % 2 == 1; }
};

// Calls `visit(i, j, cells)` wherever a[i], moved on by `shift` cells, meets a b[j] that turns the
// same way.
void for_each_meeting(std::span<const Run> a, std::uint32_t shift, std::span<const Run> b,
                      const auto& visit) {
  for (std::size_t i = 0, j = 0; i < a.size() && j < b.size();) {
    const std::uint32_t a_end = a[i].end + shift;
    const std::uint32_t b_end = b[j].end;
    const std::uint32_t begin = std::max(a[i].begin + shift, b[j].begin);
    const std::uint32_t end = std::min(a_end, b_end);
    if (begin < end && a[i].positive() == b[j].positive()) visit(i, j, end - begin);
    i += a_end <= b_end ? 1 : 0;
    j += b_end <= a_end ? 1 : 0;
  }
}

// How many cells two fragments, or two eddies, have in common.
struct Overlap {
  std::uint32_t theirs = 0;
  std::uint32_t ours = 0;
  std::uint64_t cells = 0;
};

// Leaves one entry for each pair, ordered by `ours` and then `theirs`.
void sum_overlaps(std::vector<Overlap>& overlaps);

std::vector<Overlap> overlaps_between(std::span<const Run> theirs, std::span<const Run> ours,
                                      std::size_t our_fragments);

// About three bytes for a run.
bw::Bytes pack_runs(std::span<const Run> runs);
std::vector<Run> unpack_runs(const bw::Bytes& bytes);

}  // namespace census
