#include "io/fetching/chunk_fetcher.hpp"

#include <cmath>
#include <set>

#include "base/require.hpp"

namespace bw::io {
namespace {

using State = ChunkFetcher::Fetch::State;

// Comparing boxes is not enough. The two parts may come from different views of one array, in which
// the same box means other cells.
bool contains(const ChunkCells& outer, const ChunkCells& inner) {
  if (outer.strides != inner.strides || outer.box.intersect(inner.box) != inner.box) return false;
  std::int64_t offset = outer.offset;
  for (int axis = 0; axis < outer.strides.size(); ++axis) {
    offset += (inner.box.lower[axis] - outer.box.lower[axis]) * outer.strides[axis];
  }
  return offset == inner.offset;
}

}  // namespace

ChunkCells ChunkFetcher::Fetch::locate(const Box& box) const {
  const Box& all = order.part.box;
  BW_REQUIRE(state == State::arrived && all.intersect(box) == box);
  ChunkCells part{order.part.chunk, box, 0, all.shape(), order.part.cell_bytes};
  std::int64_t stride = part.cell_bytes;
  for (int axis = all.lower.size() - 1; axis >= 0; --axis) {
    part.offset += (box.lower[axis] - all.lower[axis]) * stride;
    stride *= std::exchange(part.strides[axis], std::int64_t{stride});
  }
  return part;
}

ChunkFetcher::Source ChunkFetcher::request(const ChunkCells& part, bool is_awaited,
                                           const std::function<std::optional<Order>()>& plan) {
  std::shared_ptr<Fetch> fetch = find(part);
  if (!fetch) {
    std::optional<Order> order = plan();
    if (!order || !is_worth_asking(order->machine)) return {};
    if (!is_awaited && !has_room_for(order->part)) return {.is_peer = true};
    order->wanted.is_awaited = is_awaited;
    fetch = ask(std::move(*order));
  }
  if (fetch->state == State::abandoned) return {};
  if (is_awaited) hurry(*fetch);
  return {true, fetch};
}

bool ChunkFetcher::is_worth_asking(std::uint16_t machine) {
  const auto now = host_.now();
  policy_.on_epoch(host_.epoch(), now);
  return policy_.pays(now) && !policy_.is_silent(machine);
}

// An earlier fetch that takes in these cells, or null. One that was abandoned does not count in a
// later epoch, which may have given the chunk another reader.
std::shared_ptr<ChunkFetcher::Fetch> ChunkFetcher::find(const ChunkCells& part) const {
  for (auto [at, end] = serials_.equal_range(part.chunk); at != end; ++at) {
    const std::shared_ptr<Fetch>& fetch = kept_.at(at->second);
    if (fetch->state == State::abandoned && fetch->epoch != host_.epoch()) continue;
    if (contains(fetch->order.part, part)) return fetch;
  }
  return nullptr;
}

// Forgets the oldest fetches if that is needed to make room.
std::shared_ptr<ChunkFetcher::Fetch> ChunkFetcher::ask(Order order) {
  while (!kept_.empty() && !has_room_for(order.part)) forget(kept_.begin());
  CellsWanted& wanted = order.wanted;
  wanted.serial = next_serial_++;
  wanted.chunk = order.part.chunk;
  wanted.offset = order.part.offset;
  wanted.strides = order.part.strides;
  wanted.shape = order.part.box.shape();

  auto fetch = std::make_shared<Fetch>(Fetch{.order = order, .epoch = host_.epoch()});
  kept_[wanted.serial] = unsent_[wanted.serial] = fetch;
  serials_.emplace(wanted.chunk, wanted.serial);
  bytes_ += order.part.bytes();
  send_what_may_go();
  return fetch;
}

void ChunkFetcher::hurry(Fetch& fetch) {
  fetch.order.wanted.is_awaited = true;
  if (const auto found = unsent_.find(fetch.order.wanted.serial); found != unsent_.end())
    send(found);
}

void ChunkFetcher::send(Fetches::iterator unsent) {
  Fetch& fetch = *unsent->second;
  unanswered_.insert(unsent_.extract(unsent));
  unanswered_bytes_ += fetch.order.part.bytes();
  fetch.sent_at = host_.now();
  host_.send(host_.peer_on(fetch.order.machine), fetch.order.wanted, {});
}

// What has been sent cannot be called off, but the rest can.
void ChunkFetcher::send_what_may_go() {
  if (!policy_.pays(host_.now())) {
    policy_.start_slowly();
    for (const auto& [serial, fetch] : std::exchange(unsent_, {})) {
      abandon(*fetch);
      host_.on_called_off(fetch->order.part.chunk, fetch->order.wanted.lifetime);
    }
  }
  while (!unsent_.empty() && unanswered_bytes_ < policy_.max_unanswered_bytes())
    send(unsent_.begin());
}

// Blocks go through their cells in order, so one that has released the last cell needs no others.
bool ChunkFetcher::release(BlockId block, const ChunkCells& part) {
  bool was_fetched = false;
  for (auto [at, end] = serials_.equal_range(part.chunk); at != end;) {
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
  host_.send(host_.peer_on(machine), declined, {});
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
  bytes_ -= order.part.bytes();
  kept_.erase(fetch);
  BW_REQUIRE(serials_.size() == kept_.size() && (bytes_ == 0 || !kept_.empty()));
}

void ChunkFetcher::on_answer(detail::Peer from, const ChunkMessage& message, const Bytes& cells) {
  policy_.on_heard(from.machine);
  if (const auto* given = std::get_if<CellsGiven>(&message)) on_cells(from, *given, cells);
  if (const auto* deferred = std::get_if<CellsDeferred>(&message)) on_deferred(from, *deferred);
}

void ChunkFetcher::on_cells(detail::Peer from, const CellsGiven& given, const Bytes& cells) {
  const auto found = unanswered_.find(given.serial);
  if (found == unanswered_.end() || found->second->order.machine != from.machine) return;
  Fetch& fetch = *found->second;
  if (std::ssize(cells) == fetch.order.part.bytes()) {
    host_.counters().bytes_fetched += std::ssize(cells);
    const Duration saved(std::llround(fetch.order.share * static_cast<double>(given.cost_ns)));
    const Duration taken = host_.now() - fetch.sent_at;
    policy_.on_cells(std::ssize(cells), saved, taken - std::min(taken, Duration(given.held_ns)));
    fetch.cells = cells;
    fetch.state = State::arrived;
  } else {
    abandon(fetch);
  }
  unanswered_bytes_ -= fetch.order.part.bytes();
  unanswered_.erase(found);
  send_what_may_go();
}

// A prefetch is forgotten, so that the block asks anew when it needs the cells.
void ChunkFetcher::on_deferred(detail::Peer from, const CellsDeferred& deferred) {
  const auto found = unanswered_.find(deferred.serial);
  if (found == unanswered_.end() || found->second->order.machine != from.machine) return;
  unanswered_bytes_ -= found->second->order.part.bytes();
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
  for (const auto& [serial, fetch] : unanswered_) unanswered_bytes_ += fetch->order.part.bytes();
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
  ++host_.counters().fetches_abandoned;
}

}  // namespace bw::io
