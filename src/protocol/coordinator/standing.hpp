#pragma once

// The one answer to "what may this machine be given?". The detectors only report incidents, and
// MachineHistory::add turns each into a quarantine.
//
// Most incidents are in the record. A broken link, a full store and slowness are not: they may be
// true of only one side of a partition, or only for a moment, so a new coordinator begins afresh.

#include "protocol/health.hpp"

namespace bw {

struct Standing {
  // Blocks go to the machines for which this is least. It is all zeros for one that has no penalty.
  std::tuple<std::uint32_t, std::uint32_t, std::uint32_t> demerits{};
  // How long its new workers must have lasted before they are admitted. Each admission and eviction
  // drops the open checkpoint, so a machine that flaps fast could stop every commit even though it
  // has no blocks.
  Duration probation{};
  enum class Replicas : std::uint8_t {
    welcome,
    if_too_few,  // It is slow but sure, so it is welcome unless two others are.
    if_no_other,
    none,  // Its links keep failing, so waiting for it could hold up the job for ever.
  };
  Replicas replicas = Replicas::welcome;
};

class Standings {
 public:
  // `health` is the record's, or the one that is about to replace it.
  Standing of(const std::string& machine, const Health& health, Time now) const;
  bool has_slow_io(const std::string& machine, Time now) const;  // and gets no work for that

  // Counts an incident of a kind that the record does not hold.
  void add(const Incident& incident, Time now);
  // Call it with the slowest block's round, as that is shown.
  void on_round(Round round, Time now);
  Round furthest_round() const { return furthest_round_; }  // of those, in any epoch
  // How many failures the machines whose last one was of that kind have lately had.
  std::uint32_t count(Incident::Kind kind, Time now) const;

  // Call it with every new record. The record holds no times, since machines share no clock, so a
  // new coordinator begins each quarantine again.
  void on_health(const Health& health, Time now);
  // Releases the machines whose time is up, and forgets the failures of those that have long worked
  // well since. Returns nothing if there are neither.
  std::optional<Health> expire(const Health& health, Time now) const;
  // When the recorded history of that machine last changed. It must have one.
  Time since(const std::string& machine) const { return recorded_.at(machine).since; }

 private:
  struct TimedHistory {
    MachineHistory history;
    Time since{};

    Time released_at() const;
    bool is_forgotten(Time now) const {
      return now >= released_at() + Timeouts::failures_remembered;
    }
  };

  std::map<std::string, TimedHistory> recorded_;
  std::map<std::string, TimedHistory> unrecorded_;
  Round furthest_round_{};
  Time advanced_at_{};
};

}  // namespace bw
