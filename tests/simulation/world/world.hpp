#pragma once

#include <fmt/format.h>

#include "protocol/settings.hpp"
#include "world/lasting.hpp"
#include "world/ledger.hpp"
#include "world/machine.hpp"
#include "world/network.hpp"
#include "world/observer.hpp"

namespace bw::sim {

// The machines that a job runs on.
struct Hardware {
  std::vector<std::uint16_t> workers_by_machine;  // how many workers each machine has
  Duration latency = 1ms;                         // the most that a message usually takes
  Duration disk_latency = 2ms;
  Duration ledger_latency = 5ms;
  bool serialize = false;                 // pass every message through its bytes
  bool weigh = false;                     // count the bytes of every message
  bool fixed_ports = true;                // a restarted node has its old address
  std::uint32_t memory_short_one_in = 0;  // of the times that a worker asks; 0 for never
  std::size_t spares = 0;                 // the last so many machines do not start by themselves
  StoreSight store_sight = StoreSight::none;
  bool has_lasting_folders = false;  // The lasting place is a file system, and not a bucket.
  Costs costs{};
  std::uint32_t peers = 0;       // the first so many machines greet the others; see `--peers`
  bool stale_greetings = false;  // with any record that the ledger has ever held
  std::uint32_t datagrams_lost_percent = 0;  // 100 for a network that blocks them
  bool draws_tickets = false;  // as in a job that is not closed; otherwise all are one launch
};

struct Violation {
  std::string checker;
  std::string text;
};

using EventCounts = std::map<std::string, std::uint64_t, std::less<>>;

// How much longer than by default these timeouts wait for a machine. Checkers add it to their
// limits.
inline Duration extra_wait(const Timeouts& timeouts) {
  return std::max<Duration>(timeouts.failure - Timeouts::default_failure, 0s);
}

// All that there is in one run. The parts reach each other through it.
class World {
 public:
  World(std::uint64_t seed, Hardware hardware, Settings settings, bool tracing);

  const Hardware hardware;
  const Settings settings;
  const detail::Plan* plan = nullptr;  // set before any machine boots
  Random random;
  Timeline timeline;
  Network network;
  LedgerService ledger{*this};
  LastingService lasting{*this};
  std::deque<Machine> machines;
  WorkerProcess* running = nullptr;     // the worker whose callbacks may be called just now
  std::map<Hash, Bytes> blobs_written;  // to any disk, ever

  Time now() const { return timeline.now(); }
  Machine& machine_named(std::string_view name);

  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  void tell(auto method, auto&&... arguments) {
    for (Observer* observer : observers_) (observer->*method)(arguments...);
  }

  // Counts it, traces it, and lets faults be aimed at it.
  void event(std::string_view name, Machine* machine, std::string_view detail = {});
  const EventCounts& events() const { return events_; }

  bool tracing() const { return tracing_; }
  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (tracing_) print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Ends the run after the present event. It cannot throw: workers catch what callbacks throw.
  void fail(Violation violation);
  const std::optional<Violation>& violation() const { return violation_; }

 private:
  void print_line(const std::string& line) const;

  bool tracing_;
  std::vector<Observer*> observers_;
  EventCounts events_;
  std::optional<Violation> violation_;
};

}  // namespace bw::sim
