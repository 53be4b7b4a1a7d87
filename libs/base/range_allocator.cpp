#include "base/range_allocator.hpp"

#include <algorithm>

#include "base/require.hpp"

namespace bw {

std::optional<std::size_t> RangeAllocator::reuse(std::size_t bytes) {
  const auto best = gaps_by_size_.lower_bound(std::pair<std::size_t, std::size_t>(bytes, 0));
  if (best == gaps_by_size_.end()) return std::nullopt;
  const auto [gap_bytes, offset] = *best;
  remove_gap(gaps_.find(offset));
  add_gap(offset + bytes, gap_bytes - bytes);
  allocated_bytes_ += bytes;
  return offset;
}

std::optional<std::size_t> RangeAllocator::grow(std::size_t bytes) {
  const auto last = gap_ending_at(extent_);
  const std::size_t offset = last == gaps_.end() ? extent_ : last->first;
  if (bytes > capacity_ - offset) return std::nullopt;
  if (last != gaps_.end()) remove_gap(last);
  extent_ = std::max(extent_, offset + bytes);
  add_gap(offset + bytes, extent_ - offset - bytes);
  allocated_bytes_ += bytes;
  return offset;
}

void RangeAllocator::free(std::size_t offset, std::size_t bytes) {
  std::size_t end = offset + bytes;
  // If it overlapped a gap, the same bytes would later be given to two owners.
  const auto later = gaps_.lower_bound(end);
  BW_REQUIRE(end <= extent_ && bytes <= allocated_bytes_);
  BW_REQUIRE(later == gaps_.begin() ||
             std::prev(later)->first + std::prev(later)->second <= offset);
  allocated_bytes_ -= bytes;
  if (const auto after = gaps_.find(end); after != gaps_.end()) {
    end += after->second;
    remove_gap(after);
  }
  if (const auto before = gap_ending_at(offset); before != gaps_.end()) {
    offset = before->first;
    remove_gap(before);
  }
  add_gap(offset, end - offset);
}

void RangeAllocator::shrink() {
  if (const auto last = gap_ending_at(extent_); last != gaps_.end()) {
    extent_ = last->first;
    remove_gap(last);
  }
}

void RangeAllocator::add_gap(std::size_t offset, std::size_t bytes) {
  if (bytes == 0) return;
  gaps_.emplace(offset, bytes);
  gaps_by_size_.emplace(bytes, offset);
}

void RangeAllocator::remove_gap(Gaps::iterator gap) {
  gaps_by_size_.erase({gap->second, gap->first});
  gaps_.erase(gap);
}

RangeAllocator::Gaps::iterator RangeAllocator::gap_ending_at(std::size_t offset) {
  auto gap = gaps_.lower_bound(offset);
  if (gap == gaps_.begin()) return gaps_.end();
  --gap;
  return gap->first + gap->second == offset ? gap : gaps_.end();
}

}  // namespace bw
