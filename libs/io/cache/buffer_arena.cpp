#include "io/cache/buffer_arena.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace bw::io {
namespace {

// Two buffers never share a line of the processor's cache.
std::size_t padded(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

void discard_whole_pages(Buffer buffer) {
  const auto page = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const auto address = reinterpret_cast<std::uintptr_t>(buffer.data());
  const std::uintptr_t first = (address + page - 1) / page * page;
  const std::uintptr_t end = (address + buffer.size()) / page * page;
  if (first >= end) return;
  // The first works on shared memory only, and the second frees private memory only.
  void* pages = reinterpret_cast<void*>(first);
  if (madvise(pages, end - first, MADV_REMOVE) != 0) madvise(pages, end - first, MADV_DONTNEED);
}

}  // namespace

BufferArena::BufferArena(Buffer memory, NodePool& pool)
    : memory_(memory), gaps_(&pool), gaps_by_size_(&pool) {}

Buffer BufferArena::reuse(std::size_t bytes) {
  const std::size_t size = padded(bytes);
  const auto best = gaps_by_size_.lower_bound(std::pair<std::size_t, std::size_t>(size, 0));
  if (best == gaps_by_size_.end()) return {};
  const auto [gap_bytes, offset] = *best;
  remove_gap(gaps_.find(offset));
  add_gap(offset + size, gap_bytes - size);
  allocated_bytes_ += size;
  return memory_.subspan(offset, bytes);
}

Buffer BufferArena::grow(std::size_t bytes) {
  const std::size_t size = padded(bytes);
  const auto last = gap_ending_at(extent_);
  const std::size_t offset = last == gaps_.end() ? extent_ : last->first;
  if (size > capacity() - offset) return {};
  if (last != gaps_.end()) remove_gap(last);
  extent_ = std::max(extent_, offset + size);
  add_gap(offset + size, extent_ - offset - size);
  allocated_bytes_ += size;
  return memory_.subspan(offset, bytes);
}

void BufferArena::free(Buffer buffer) {
  if (buffer.empty()) return;
  std::size_t offset = buffer.data() - memory_.data();
  std::size_t end = offset + padded(buffer.size());
  allocated_bytes_ -= end - offset;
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

void BufferArena::trim() {
  for (const auto& [offset, bytes] : gaps_) discard_whole_pages(memory_.subspan(offset, bytes));
  if (const auto last = gap_ending_at(extent_); last != gaps_.end()) {
    extent_ = last->first;
    remove_gap(last);
  }
}

void BufferArena::add_gap(std::size_t offset, std::size_t bytes) {
  if (bytes == 0) return;
  gaps_.emplace(offset, bytes);
  gaps_by_size_.emplace(bytes, offset);
}

void BufferArena::remove_gap(Gaps::iterator gap) {
  gaps_by_size_.erase({gap->second, gap->first});
  gaps_.erase(gap);
}

BufferArena::Gaps::iterator BufferArena::gap_ending_at(std::size_t offset) {
  auto gap = gaps_.lower_bound(offset);
  if (gap == gaps_.begin()) return gaps_.end();
  --gap;
  return gap->first + gap->second == offset ? gap : gaps_.end();
}

}  // namespace bw::io
