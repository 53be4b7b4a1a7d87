#include "protocol/worker/exchanger.hpp"

#include <algorithm>

#include "core/prefetch.hpp"

namespace bw {
namespace {

using Link = LinkTable::Link;

// The engine does not know the type of a state, but most keep their data in vectors. So two words
// in a row that could be the ends of a small array are taken for that. A wrong guess costs only a
// useless prefetch.
void prefetch_arrays_of(const void* state, std::size_t state_bytes) {
  constexpr std::size_t max_state_bytes = 128;
  constexpr std::size_t max_array_bytes = 16 << 10;
  static const std::size_t max_prefetched_bytes =
      getenv("T_STATE") ? atoi(getenv("T_STATE")) : 1024;
  std::array<std::uintptr_t, 2> ends{};
  const std::size_t bytes = std::min(state_bytes, max_state_bytes);
  for (std::size_t at = 0; at + sizeof ends <= bytes; at += sizeof ends[0]) {
    std::memcpy(&ends, static_cast<const std::byte*>(state) + at, sizeof ends);
    if (ends[1] - ends[0] > max_array_bytes || ends[0] < UINT32_MAX) continue;
    prefetch_lines(ends[0], std::min(ends[1] - ends[0], max_prefetched_bytes));
  }
}

}  // namespace

void Exchanger::on_epoch() {
  tables_.clear();
  by_step_.clear();
  latest_ = nullptr;
  outbox_.clear();
  inbox_.clear();
}

void Exchanger::compile(const RoundSpec& spec) {
  LinkTable table(spec.exchange->links, blocks_);
  outbox_.resize(std::max(outbox_.size(), table.most_links()));
  inbox_.resize(outbox_.size());
  auto known = std::ranges::find(tables_, table);
  if (known == tables_.end()) known = tables_.insert(known, std::move(table));
  by_step_.resize(std::max<std::size_t>(by_step_.size(), spec.cursor.step + 1));
  by_step_[spec.cursor.step] = &*known;
}

void Exchanger::send(LocalBlock& block, const RoundSpec& spec) {
  const LinkTable& table = table_of(spec);
  const std::span<const Link> links = table.links(blocks_.index_of(block));
  const std::span<const BlockId> targets = table.targets(blocks_.index_of(block));
  block.spent.clear();
  detail::OutboxBuffers buffers(targets, {outbox_.data(), targets.size()});
  execution_->executor.fill_outbox(block, spec, buffers);

  const std::size_t placeable =
      execution_->replay.status() == Replay::Status::verified ? blocks_.size() : 0;
  const Round round = block.round;
  LocalBlock* const blocks = blocks_.all().data();
  if (targets.size() < links.size()) spread_outbox(targets, links);
  Bytes* body = outbox_.data();
  for (const Link& link : links) {
    LocalBlock* const partner = link.index < placeable ? blocks + link.index : nullptr;
    if (partner != nullptr && round.value - partner->round.value <= 1) [[likely]] {
      partner->mailbox.place(round, link.place, std::move(*body++));
      if (partner->has_all_it_awaits_of(round)) scheduler_.resume(*partner);
    } else {
      Envelope envelope{round, block.id, link.partner, std::move(*body++), spec.cursor.step};
      router_.post({&envelope, 1});
    }
  }
  block.expected = links.size();
}

// Moves each body from the index of its target to that of its link. A link that only leads here
// gets an empty one.
void Exchanger::spread_outbox(std::span<const BlockId> targets, std::span<const Link> links) {
  std::size_t link = links.size();
  for (std::size_t target = targets.size(); target > 0;) {
    if (links[--link].partner == targets[target - 1]) std::swap(outbox_[--target], outbox_[link]);
  }
}

void Exchanger::receive(LocalBlock& block, const RoundSpec& spec) {
  const std::span<const Link> links = table_of(spec).links(blocks_.index_of(block));
  const std::span<Mailbox::Place> places = block.mailbox.places(block.round, links.size());
  for (Envelope& envelope : block.mailbox.current()) {
    const auto link = std::ranges::lower_bound(links, envelope.from, {}, &Link::partner);
    check_envelopes(link != links.end() && link->partner == envelope.from);
    Mailbox::Place& place = places[link - links.begin()];
    check_envelopes(!place.is_filled);
    place = {std::move(envelope.body), true};
  }

  Envelope* end = inbox_.data();
  const Link* link = links.data();
  for (Mailbox::Place& place : places) {
    // This does not destroy the envelope that was there, whose body is empty.
    new (end++)
        Envelope{block.round, link++->partner, block.id, std::move(place.body), spec.cursor.step};
    place.is_filled = false;
  }
  const std::span<Envelope> inbox(inbox_.data(), end);
  execution_->executor.read_inbox(block, spec, inbox);
  static const bool keeps = !getenv("T_NOKEEP");
  const RoundSequence& sequence = *execution_->sequence;
  if (keeps && sequence.has(block.round + 1) && sequence.at(block.round + 1).merge != nullptr &&
      !spec.cursor.iterations.empty() && !scheduler_.lined_up().empty()) {
    for (std::size_t i = inbox.size(); i-- > 0;) {
      if (links[i].index != LinkTable::on_another_worker && !inbox[i].body.empty() &&
          inbox[i].body.size() <= 512)
        block.spent.push_back(std::move(inbox[i].body));
    }
  }
  // In this order, the answer on each link gets the buffer of what came on it.
  while (end != inbox_.data()) (--end)->body = {};
}

void Exchanger::prefetch_for_coming_turns() const {
  const std::span<LocalBlock* const> coming = scheduler_.lined_up();
  if (coming.empty() || latest_ == nullptr) return;

  const LocalBlock& next = *coming[0];
  for (const Mailbox::Place& place : next.mailbox.places(next.round)) {
    if (!place.body.empty())
      prefetch_lines(reinterpret_cast<std::uintptr_t>(place.body.data()) - 16,
                     std::min<std::size_t>(place.body.size() + 16, 512));
  }
  for (const Envelope& envelope : next.mailbox.current()) {
    prefetch(envelope.body.data(), envelope.body.size());
  }
  for (const Bytes& body : next.spent) prefetch(body.data() - 16, body.size() + 16);
  if (const void* state = next.data.state.if_in_memory()) prefetch_arrays_of(state, state_bytes_);
  static const bool partners = !getenv("T_NOPARTNERS");
  if (partners)
    for (const Link& link : latest_->links(blocks_.index_of(next))) {
      if (link.index == LinkTable::on_another_worker) continue;
      const auto theirs = blocks_.all()[link.index].mailbox.places(next.round + 1);
      if (link.place < theirs.size()) prefetch(&theirs[link.place]);
    }

  if (coming.size() < 2) return;
  const LocalBlock& second = *coming[1];
  const auto places = second.mailbox.places(second.round);
  prefetch(places.data(), places.size_bytes());
  if (!second.mailbox.current().empty()) prefetch(second.mailbox.current().data());
  if (!second.spent.empty()) prefetch(second.spent.data(), second.spent.size() * sizeof(Bytes));
  if (const void* state = second.data.state.if_in_memory()) prefetch(state, state_bytes_);
  if (partners)
    for (const Link& link : latest_->links(blocks_.index_of(second))) {
      if (link.index != LinkTable::on_another_worker) prefetch(&blocks_.all()[link.index]);
    }
  if (const RoundSequence& sequence = *execution_->sequence;
      sequence.has(second.round + 1) && sequence.at(second.round + 1).merge != nullptr &&
      second.data.partial_values.capacity() > 0) {
    prefetch(second.data.partial_values.data());
    prefetch(second.spent.data(), second.spent.capacity() * sizeof(Bytes));
  }

  if (coming.size() < 3) return;
  const LocalBlock& third = *coming[2];
  const std::span<const Link> links = latest_->links(blocks_.index_of(third));
  prefetch(&third, sizeof third);
  prefetch(links.data(), links.size_bytes());
  prefetch(latest_->targets(blocks_.index_of(third)).data());
}

}  // namespace bw
