#include "io/cache/chunk_fetcher.hpp"

#include <cmath>

#include "base/require.hpp"

namespace bw::io {
namespace {

using State = ChunkFetcher::Fetch::State;

std::int64_t bytes_of(const ChunkPart& part) {
  return part.box.cells() * part.chunk.array->encoding().cell_bytes();
}

// Comparing boxes is not enough. The two parts may come from different views of one array, in which
// the same box means other cells.
bool contains(const ChunkPart& outer, const ChunkPart& inner) {
  if (outer.strides != inner.strides || outer.box.intersect(inner.box) != inner.box) return false;
  std::int64_t offset = outer.offset;
  for (int axis = 0; axis < outer.strides.size(); ++axis) {
    offset += (inner.box.lower[axis] - outer.box.lower[axis]) * outer.strides[axis];
  }
  return offset == inner.offset;
}

}  // namespace

ChunkView ChunkFetcher::Fetch::view(const Box& box) const {
  const Box& all = order.part.box;
  BW_REQUIRE(state == State::arrived && all.intersect(box) == box);
  ChunkPart part{.chunk = order.part.chunk, .box = box, .strides = all.shape()};
  std::int64_t stride = part.chunk.array->encoding().cell_bytes();
  for (int axis = all.lower.size() - 1; axis >= 0; --axis) {
    part.offset += (box.lower[axis] - all.lower[axis]) * stride;
    stride *= std::exchange(part.strides[axis], std::int64_t{stride});
  }
  return part.view({std::make_shared<const Bytes>(cells), cells.data() + part.offset},
                   part.chunk.array->encoding_of(part.chunk.index));
}

bool ChunkFetcher::is_worth_asking(std::uint16_t machine) {
  const auto now = std::chrono::steady_clock::now();
  policy_.on_epoch(worker_.epoch(), now);
  return policy_.pays(now) && !policy_.is_silent(machine);
}

bool ChunkFetcher::has_room_for(const ChunkPart& part) const {
  return bytes_ + bytes_of(part) <= max_bytes_;
}

std::shared_ptr<const ChunkFetcher::Fetch> ChunkFetcher::find(const ChunkPart& part) const {
  for (auto [at, end] = serials_.equal_range(key_of(part.chunk)); at != end; ++at) {
    const std::shared_ptr<Fetch>& fetch = kept_.at(at->second);
    if (fetch->state == State::abandoned && fetch->epoch != worker_.epoch()) continue;
    if (contains(fetch->order.part, part)) return fetch;
  }
  return nullptr;
}

std::shared_ptr<const ChunkFetcher::Fetch> ChunkFetcher::ask(Order order) {
  while (!kept_.empty() && !has_room_for(order.part)) forget(kept_.begin());
  CellsWanted& wanted = order.wanted;
  wanted.serial = next_serial_++;
  wanted.chunk = key_of(order.part.chunk);
  wanted.offset = order.part.offset;
  wanted.strides = order.part.strides;
  wanted.shape = order.part.box.shape();

  const auto fetch = std::make_shared<Fetch>(Fetch{.order = order, .epoch = worker_.epoch()});
  kept_[wanted.serial] = unsent_[wanted.serial] = fetch;
  serials_.emplace(wanted.chunk, wanted.serial);
  bytes_ += bytes_of(order.part);
  send_what_may_go();
  return fetch;
}

void ChunkFetcher::hurry(const Fetch& fetch) {
  const std::uint64_t serial = fetch.order.wanted.serial;
  kept_.at(serial)->order.wanted.is_awaited = true;
  if (const auto found = unsent_.find(serial); found != unsent_.end()) send(found);
}

void ChunkFetcher::send(Fetches::iterator unsent) {
  Fetch& fetch = *unsent->second;
  unanswered_.insert(unsent_.extract(unsent));
  unanswered_bytes_ += bytes_of(fetch.order.part);
  fetch.sent_at = std::chrono::steady_clock::now();
  worker_.send(worker_.peer_on(fetch.order.machine), to_bytes(ChunkMessage(fetch.order.wanted)),
               {});
}

// What has been sent cannot be called off, but the rest can.
void ChunkFetcher::send_what_may_go() {
  if (!policy_.pays(std::chrono::steady_clock::now())) {
    policy_.start_slowly();
    for (const auto& [serial, fetch] : std::exchange(unsent_, {})) {
      abandon(*fetch);
      on_called_off_(fetch->order);
    }
  }
  while (!unsent_.empty() && unanswered_bytes_ < policy_.max_unanswered_bytes())
    send(unsent_.begin());
}

// Blocks go through their cells in order, so one that has released the last cell needs no others.
bool ChunkFetcher::release(BlockId block, const ChunkPart& part) {
  bool was_fetched = false;
  for (auto [at, end] = serials_.equal_range(key_of(part.chunk)); at != end;) {
    const auto fetch = kept_.find(at++->second);
    const Order& order = fetch->second->order;
    if (order.block != block || order.part.box.upper.size() != part.box.upper.size()) continue;
    const Box common = order.part.box.intersect(part.box);
    if (common.cells() == 0) continue;
    was_fetched = was_fetched || fetch->second->state != State::abandoned;
    if (common.upper == order.part.box.upper) forget(fetch);
  }
  return was_fetched;
}

void ChunkFetcher::decline(std::uint16_t machine, const CellsDeclined& declined) {
  if (policy_.is_silent(machine)) return;
  worker_.send(worker_.peer_on(machine), to_bytes(ChunkMessage(declined)), {});
}

void ChunkFetcher::forget_windows_before(std::int64_t window) {
  while (!kept_.empty() && kept_.begin()->second->order.wanted.lifetime.last_window < window) {
    forget(kept_.begin());
  }
}

void ChunkFetcher::forget(Fetches::iterator fetch) {
  const Order& order = fetch->second->order;
  auto serial = serials_.lower_bound(order.wanted.chunk);
  while (serial->second != fetch->first) ++serial;
  serials_.erase(serial);
  bytes_ -= bytes_of(order.part);
  kept_.erase(fetch);
  BW_REQUIRE(serials_.size() == kept_.size() && (bytes_ == 0 || !kept_.empty()));
}

void ChunkFetcher::on_cells(detail::Peer from, const CellsGiven& given, const Bytes& cells) {
  const auto found = unanswered_.find(given.serial);
  if (found == unanswered_.end() || found->second->order.machine != from.machine) return;
  Fetch& fetch = *found->second;
  if (std::ssize(cells) == bytes_of(fetch.order.part)) {
    detail::input_counters().bytes_fetched += std::ssize(cells);
    const Duration saved(std::llround(fetch.order.share * static_cast<double>(given.cost_ns)));
    const Duration taken = std::chrono::steady_clock::now() - fetch.sent_at;
    policy_.on_cells(std::ssize(cells), saved, taken - std::min(taken, Duration(given.held_ns)));
    fetch.cells = cells;
    fetch.state = State::arrived;
  } else {
    abandon(fetch);
  }
  unanswered_bytes_ -= bytes_of(fetch.order.part);
  unanswered_.erase(found);
  send_what_may_go();
}

// A prefetch is forgotten, so that the block asks anew when it needs the cells.
void ChunkFetcher::on_deferred(detail::Peer from, const CellsDeferred& deferred) {
  const auto found = unanswered_.find(deferred.serial);
  if (found == unanswered_.end() || found->second->order.machine != from.machine) return;
  unanswered_bytes_ -= bytes_of(found->second->order.part);
  if (found->second->order.wanted.is_awaited) {
    return send(unsent_.insert(unanswered_.extract(found)).position);
  }
  unanswered_.erase(found);
  if (const auto kept = kept_.find(deferred.serial); kept != kept_.end()) forget(kept);
  send_what_may_go();
}

void ChunkFetcher::on_lost(std::uint16_t machine) {
  policy_.on_lost(machine);
  const auto is_abandoned = [&](const auto& entry) {
    if (entry.second->order.machine == machine) abandon(*entry.second);
    return entry.second->state == State::abandoned;
  };
  std::erase_if(unanswered_, is_abandoned);
  std::erase_if(unsent_, is_abandoned);
  unanswered_bytes_ = 0;
  for (const auto& [serial, fetch] : unanswered_) unanswered_bytes_ += bytes_of(fetch->order.part);
  send_what_may_go();
}

void ChunkFetcher::on_waited(Duration time) {
  std::set<std::uint16_t> machines;
  for (const auto& [serial, fetch] : unanswered_) machines.insert(fetch->order.machine);
  policy_.on_waited(time, machines);
  for (const std::uint16_t machine : machines) {
    if (policy_.is_silent(machine)) on_lost(machine);
  }
}

void ChunkFetcher::abandon(Fetch& fetch) {
  fetch.state = State::abandoned;
  ++detail::input_counters().fetches_abandoned;
}

}  // namespace bw::io
