// The part of Exchanger that prefetches. Nothing here changes what a block does. These functions
// are always inlined for the reason given in core/prefetch.hpp.

#include "core/prefetch.hpp"
#include "protocol/worker/exchanger.hpp"

namespace bw {
namespace {

// The engine does not know the type of a state, but most keep their data in vectors. So two words
// in a row that could be the ends of a small array are taken for that. A wrong guess costs only a
// useless prefetch.
[[gnu::always_inline]] inline void prefetch_arrays_of(const void* state, std::size_t state_bytes) {
  constexpr std::size_t max_state_bytes = 128;
  constexpr std::size_t max_array_bytes = 16 << 10;
  constexpr std::size_t max_prefetched_bytes = 1024;
  std::array<std::uintptr_t, 2> ends{};
  const std::size_t bytes = std::min(state_bytes, max_state_bytes);
  for (std::size_t at = 0; at + sizeof ends <= bytes; at += sizeof ends[0]) {
    std::memcpy(&ends, static_cast<const std::byte*>(state) + at, sizeof ends);
    if (ends[1] - ends[0] > max_array_bytes || ends[0] < UINT32_MAX) continue;
    prefetch_lines(ends[0], std::min(ends[1] - ends[0], max_prefetched_bytes));
  }
}

[[gnu::always_inline]] inline void prefetch_body(const Bytes& body) {
  constexpr std::size_t header_bytes = 16;  // of its buffer, which is touched when that is freed
  if (body.empty()) return;
  prefetch_lines(reinterpret_cast<std::uintptr_t>(body.data()) - header_bytes,
                 header_bytes + std::min<std::size_t>(body.size(), 512));
}

// All of its capacity, since it may be about to be filled.
[[gnu::always_inline]] inline void prefetch_vector(const auto& vector) {
  prefetch(vector.data(), vector.capacity() * sizeof vector[0]);
}

}  // namespace

[[gnu::always_inline]] inline void Exchanger::prefetch_block(const LocalBlock& block) const {
  const auto links = latest_->links(blocks_.index_of(block));
  const auto targets = latest_->targets(blocks_.index_of(block));
  prefetch(&block, sizeof block);
  prefetch(links.data(), links.size_bytes());
  if (!targets.empty()) prefetch(targets.data());
}

[[gnu::always_inline]] inline void Exchanger::prefetch_lists(const LocalBlock& block) const {
  const auto places = block.mailbox.places(block.round);
  prefetch(places.data(), places.size_bytes());
  if (!block.mailbox.current().empty()) prefetch(block.mailbox.current().data());
  if (const void* state = block.data.state.if_in_memory()) prefetch(state, state_bytes_);
  for (const LinkTable::Link& link : latest_->links(blocks_.index_of(block))) {
    if (link.index != LinkTable::on_another_worker) prefetch(&blocks_.all()[link.index]);
  }
  const bool will_merge = precedes_merge(block);
  if (will_merge) prefetch_vector(block.data.partial_values);
  if (will_merge || !block.spent.empty()) prefetch_vector(block.spent);
}

[[gnu::always_inline]] inline void Exchanger::prefetch_data(const LocalBlock& block) const {
  for (const Mailbox::Place& place : block.mailbox.places(block.round)) prefetch_body(place.body);
  for (const Envelope& envelope : block.mailbox.current()) prefetch_body(envelope.body);
  for (const Bytes& body : block.spent) prefetch_body(body);
  if (const void* state = block.data.state.if_in_memory()) prefetch_arrays_of(state, state_bytes_);
  for (const LinkTable::Link& link : latest_->links(blocks_.index_of(block))) {
    if (link.index == LinkTable::on_another_worker) continue;
    const auto theirs = blocks_.all()[link.index].mailbox.places(block.round + 1);
    if (link.place < theirs.size()) prefetch(&theirs[link.place]);
  }
}

void Exchanger::prefetch_for_coming_turns() const {
  const std::span<LocalBlock* const> coming = scheduler_.lined_up();
  if (coming.empty() || latest_ == nullptr) return;
  prefetch_data(*coming[0]);
  if (coming.size() > 1) prefetch_lists(*coming[1]);
  if (coming.size() > 2) prefetch_block(*coming[2]);
}

}  // namespace bw
