#include "fetching/world.hpp"

#include <fmt/format.h>

#include "fetching/reader.hpp"

namespace bw::sim::fetching {

World::World(std::uint64_t seed, bool tracing)
    : random(seed),
      machines(random.between(2, 4)),
      workers_each(random.between(1, 2)),
      cell_bytes(random.pick<std::int64_t>({2, 4, 8, 8, max_cell_bytes})),
      failure_timeout(random.pick<Duration>({1500ms, 1500ms, 500ms, 4s})),
      has_faults(!random.one_in(4)),
      tracing_(tracing),
      members_(machines) {}

World::~World() = default;

RunResult World::run() {
  for (std::uint16_t machine = 0; machine < machines; ++machine) boot(machine);
  begin_epoch();
  for (std::uint32_t left = has_faults ? random.between(1, 8) : 0; left > 0; --left) {
    timeline.after(random.between(0s, random.pick<Duration>({200ms, 3s})),
                   [this] { inject_fault(); });
  }
  while (!result_.violation && !is_finished()) {
    timeline.run_next();
    if (timeline.now() > Time(1h))
      expect(false, "liveness", "the blocks have not ended in an hour");
  }
  expect(has_faults || counters.fetches_abandoned == 0, "economy",
         "a healthy machine was given up on");
  result_.digest = timeline.digest();
  result_.took = timeline.now();
  return result_;
}

bool World::is_finished() const {
  return std::ranges::all_of(readers_, [](const Reader& reader) {
    return !reader.host.thread.alive() || reader.is_finished();
  });
}

void World::boot(std::uint16_t machine) {
  Host& host = hosts_.emplace_back(Host{machine, ModelCache(timeline, random, cell_bytes)});
  for (std::uint16_t slot = 0; slot < workers_each; ++slot) {
    host.workers.push_back(&readers_.emplace_back(*this, host, slot));
  }
  members_[machine] = &host;
}

// Each machine hears of it in its own time, and may skip it for a later one.
void World::begin_epoch() {
  ++epoch_;
  for (Host* host : members_) {
    if (host == nullptr) continue;
    timeline.after(random.between(0ms, 50ms), host->thread,
                   [this, host, epoch = epoch_, view = members_] { learn(*host, epoch, view); });
  }
}

// This and deliver() do what InputHost does in a real worker.
void World::learn(Host& host, std::uint32_t epoch, const std::vector<Host*>& view) {
  if (epoch < host.epoch) return;
  host.epoch = epoch;
  const std::vector<Host*> before = std::exchange(host.view, view);
  for (Reader* worker : host.workers) {
    if (before.empty()) worker->start();
    for (std::size_t machine = 0; machine < before.size(); ++machine) {
      if (before[machine] != nullptr && before[machine] != view[machine]) worker->on_lost(machine);
    }
  }
  for (const Action& message : std::exchange(host.early, {})) message();
}

void World::send(const Reader& from, detail::Peer to, const io::ChunkMessage& message,
                 Bytes cells) {
  Host* host = from.host.view[to.machine];
  if (host == nullptr) return;
  if (loses_one_in_ > 0 && random.one_in(loses_one_in_)) return event("message-lost");
  if (std::holds_alternative<io::StillReading>(message)) event("still-reading");
  if (std::holds_alternative<io::CellsDeferred>(message)) event("deferred");
  if (std::holds_alternative<io::CellsGiven>(message) && cells.size() == 0) event("refused");
  Reader* receiver = host->workers[to.slot];
  const Time due =
      links_[{&from, receiver}].no_sooner_than(timeline.now() + random.between(50us, max_delay_));
  timeline.at(due, &host->thread,
              [=, this, &from, epoch = from.host.epoch, cells = std::move(cells)] {
                deliver(from, epoch, *receiver, message, cells);
              });
}

void World::deliver(const Reader& from, std::uint32_t epoch, Reader& to,
                    const io::ChunkMessage& message, const Bytes& cells) {
  if (epoch > to.host.epoch) {
    to.host.early.emplace_back([=, this, &from, &to] { deliver(from, epoch, to, message, cells); });
  } else if (to.host.view[from.host.machine] == &from.host) {
    to.on_message({from.host.machine, from.slot}, message, cells);
  }
}

void World::inject_fault() {
  const std::uint16_t machine = random.below(machines);
  Host* host = members_[machine];
  if (host == nullptr || !host->thread.alive() || host->view.empty()) return;
  const Duration time = random.between(0s, random.pick<Duration>({100ms, 2 * failure_timeout}));
  switch (random.below(8)) {
    case 0:
    case 1:
      event("fault:death");
      host->thread.die();
      return timeline.after(time, [this, machine] {
        members_[machine] = nullptr;
        begin_epoch();
        timeline.after(random.between(0ms, 100ms), [this, machine] {
          boot(machine);
          begin_epoch();
        });
      });
    case 2:
      event("fault:pause");
      host->thread.hold();
      return timeline.after(time, [host] { host->thread.release(); });
    case 3:
      event("fault:broken-connection");
      return host->thread.run(
          [host, other = random.below(machines)] { host->workers[0]->on_lost(other); });
    case 4:
      event("fault:loss");
      loses_one_in_ = random.pick<std::uint32_t>({1, 3, 20});
      return timeline.after(time, [this] { loses_one_in_ = 0; });
    case 5:
      event("fault:slow-network");
      max_delay_ = random.between(1ms, failure_timeout);
      return;
    case 6:
      event("fault:storage-hangs");
      return host->cache.hang_until(timeline.now() + 2 * time);
    default:
      event("fault:unreadable");
      host->cache.is_faulty = true;
  }
}

void World::event(const std::string& name, const std::string& detail) {
  ++result_.events[name];
  if (tracing_) fmt::print("{:10.3f} * {} {}\n", Seconds(timeline.now()).count(), name, detail);
}

void World::expect(bool holds, std::string checker, std::string text) {
  if (holds || result_.violation) return;
  event("VIOLATION", text);
  result_.violation = {std::move(checker), std::move(text)};
}

}  // namespace bw::sim::fetching
