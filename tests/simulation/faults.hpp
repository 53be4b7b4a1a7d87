#pragma once

#include "world/world.hpp"

namespace bw::sim {

// Whom a fault hits.
enum class Aim : std::uint8_t {
  anyone,
  coordinator,
  actor,   // the machine whose event set it off
  holder,  // of a shard of the last commit
};

struct Fault {
  std::string kind;  // from the table in fault_kinds.cpp
  // Counted from the fault before: it strikes when `trigger` has matched `skip` + 1 events, or
  // after `wait` if that is sooner. A trigger matches the events that begin with it.
  Duration wait{};
  std::optional<std::string> trigger{};
  std::uint32_t skip = 0;
  std::optional<Round> round{};  // its envelopes trigger it too, with their receivers as actors
  Duration delay{};              // after the trigger
  Aim aim = Aim::anyone;
  std::optional<std::size_t> machine{};  // overrides the aim
  std::optional<Duration> lasts{};       // or else until the operator has to repair it
};
using FaultPlan = std::vector<Fault>;

FaultPlan draw_faults(Random& random, Duration job_time);

// The machine is down until the fault is undone.
bool is_death(std::string_view kind);
// The machine runs, but is bad for the job.
bool is_defect(std::string_view kind);

// Carries out a plan, and remembers what it did so that checkers know what to allow.
class Faults : public Observer {
 public:
  Faults(World& world, FaultPlan plan);

  void start() { arm(); }

  // When the last fault that heals by itself had healed. Nothing while there is more to come.
  std::optional<Time> calm_since() const;
  const std::vector<std::string>& struck() const { return struck_; }  // kinds
  std::optional<Time> last_struck() const { return last_struck_; }
  bool has_struck(std::string_view kind) const { return std::ranges::count(struck_, kind) > 0; }
  const std::set<std::size_t>& victims() const { return victims_; }

  // A fault that does not heal by itself keeps some machine that is up from doing its part.
  bool hindered() const { return hindered_; }

  // Undoes the faults that do not heal by themselves. False if there were none.
  bool repair();

 private:
  void on_event(std::string_view event, Machine* machine) override;
  void on_envelope(const Envelope& envelope, Machine& to) override;
  void on_call(const WorkerProcess& worker, const Call& call) override;
  void arm();
  void triggered(Machine* actor);
  void strike(Machine* actor);
  Machine& choose_victim(const Fault& fault, Machine* actor);

  World& world_;
  const FaultPlan plan_;
  std::size_t next_ = 0;
  bool armed_ = false;
  std::uint32_t matches_ = 0;
  int healing_ = 0;
  bool hindered_ = false;
  Time last_change_{};
  std::optional<Time> last_struck_;
  std::vector<Action> repairs_;
  std::vector<std::string> struck_;
  std::set<std::size_t> victims_;
  std::map<BlockId, Round> furthest_;
};

}  // namespace bw::sim
