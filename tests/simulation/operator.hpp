#pragma once

#include "faults.hpp"

namespace bw::sim {

// Does what a person would once the faults are over and the job has not ended: brings dead machines
// back if it is paused, and starts it over if it stays paused even then. If no sound machine may
// work on a job that is not closed, one is resumed with --unchanged.
class Operator : public Observer {
 public:
  Operator(World& world, Faults& faults) : world_(world), faults_(faults) {
    world.add_observer(*this);
  }

  // Longer than the protocol waits for anything.
  Duration timeout() const {
    const Timeouts& timeouts = world_.settings.timeouts;
    return timeouts.wait_for_members() + extra_wait(timeouts) + 8s;
  }

  // Since when there has been neither a fault nor a remedy.
  std::optional<Time> calm_since() const;

 private:
  void on_status(const CoordinatorStatus& coordinator_status) override;
  void on_event(std::string_view event, Machine* machine) override;
  void on_second() override;
  void start_over();
  void give_word(Machine& machine);
  Time pause_counts_from() const;
  bool leaves_it_to_the_job() const;

  World& world_;
  Faults& faults_;
  std::map<std::string, Time> deadlocked_at_;  // by machine
  std::optional<Time> paused_since_;
  std::optional<Time> started_over_;
  bool went_back_to_copy_ = false;
  std::optional<Time> gave_word_;
};

}  // namespace bw::sim
