#pragma once

// Decides when a quarantine ends, and whether a failure is the machine's or the job's own.
// Health::add decides when a quarantine begins.

#include <span>

#include "protocol/health.hpp"
#include "protocol/timeouts.hpp"

namespace bw {

// Times the quarantines of the record. The record holds no times, since machines share no clock,
// so a new coordinator begins each quarantine again.
class QuarantineTimer {
 public:
  // Call with every new record.
  void on_health(const Health& health, Time now);

  // Releases the machines whose time is up, and forgets the failures of those that have long worked
  // well since. Returns nothing if there are neither.
  std::optional<Health> expire(const Health& health, Time now) const;

  // When the history of that machine last changed. It must have one.
  Time since(const std::string& machine) const { return since_.at(machine).time; }

 private:
  struct Since {
    std::uint32_t failures = 0;
    bool quarantined = false;
    Time time{};
  };
  std::map<std::string, Since> since_;
};

// How long the new workers of a machine must have lasted before they are admitted. Each admission
// and eviction drops the open checkpoint, so a machine that flaps fast could stop every commit
// even though it has no blocks.
Duration probation(const MachineHistory& history);

// Whether `incident`, which `health` includes, shows a fault of the job itself, so that it is no
// use to try another machine. `candidates` are all the machines that could be given blocks.
bool is_fault_of_job(const Incident& incident, const Health& health,
                     std::span<const std::string> candidates);

}  // namespace bw
