#include "protocol/worker/exchanger.hpp"

#include <algorithm>

namespace bw {

using Link = LinkTable::Link;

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
  if (!scheduler_.lined_up().empty() && !spec.cursor.iterations.empty() && precedes_merge(block)) {
    keep_buffers(block, links);
  }
  // In this order, the answer on each link gets the buffer of what came on it.
  while (end != inbox_.data()) (--end)->body = {};
}

bool Exchanger::precedes_merge(const LocalBlock& block) const {
  const RoundSequence& sequence = *execution_->sequence;
  return sequence.has(block.round + 1) && sequence.at(block.round + 1).merge != nullptr;
}

// By the end of a merge, all spare buffers have left the cache. Those that stay with their block
// until it sends again can be prefetched with it.
void Exchanger::keep_buffers(LocalBlock& block, std::span<const Link> links) {
  constexpr std::size_t max_kept_bytes = 512;
  for (std::size_t link = links.size(); link-- > 0;) {
    Bytes& body = inbox_[link].body;
    // A body from another worker would keep its whole frame alive.
    if (links[link].index == LinkTable::on_another_worker) continue;
    if (!body.empty() && body.size() <= max_kept_bytes) block.spent.push_back(std::move(body));
  }
}

}  // namespace bw
