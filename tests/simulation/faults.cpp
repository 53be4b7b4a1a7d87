#include "faults.hpp"

#include "base/require.hpp"
#include "fault_kinds.hpp"

namespace bw::sim {
namespace {

// Each run draws its faults from only some of the kinds, so that rare pairs of them meet often.
std::vector<const FaultKind*> draw_urn(Random& random) {
  const std::uint32_t one_in = random.pick({1, 3, 6});
  std::vector<const FaultKind*> urn;
  while (urn.empty()) {
    for (const FaultKind& kind : all_fault_kinds()) {
      if (kind.weight > 0 && random.one_in(one_in)) urn.insert(urn.end(), kind.weight, &kind);
    }
  }
  return urn;
}

// Recoveries and commits are brief, and a fault at a random time would seldom land inside one.
void draw_trigger(Random& random, Fault& fault) {
  fault.trigger = random.pick<const char*>({"", "", "ledger:", "ledger:cas-sent", "disk:synced",
                                            "call:restore", "call:again", "record:epoch", "move"});
  if (random.one_in(5)) fault.round = Round(random.between(1, 15));
  fault.skip = random.pick({0, 0, 1, 2, 4, 9});
  fault.delay = random.between(0s, random.pick<Duration>({0s, 1ms, 30ms}));
  fault.wait += 3s;
}

}  // namespace

bool is_death(std::string_view kind) {
  return kind == "fail-stop" || kind == "fail-silent" || kind == "empty-disk" ||
         kind == "corrupt-disk";
}

bool is_defect(std::string_view kind) {
  return kind.ends_with("-machine") || kind == "unreadable-input";
}

FaultPlan draw_faults(Random& random, Duration job_time) {
  const std::vector<const FaultKind*> urn = draw_urn(random);
  FaultPlan plan(random.pick({0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 6, 10}));
  for (Fault& fault : plan) {
    const FaultKind& kind = *random.pick(urn);
    fault.kind = kind.name;
    fault.wait = random.between(0s, job_time / plan.size() + random.pick<Duration>({50ms, 500ms}));
    if (random.one_in(2)) draw_trigger(random, fault);
    fault.aim = random.pick({Aim::anyone, Aim::coordinator, Aim::actor, Aim::holder});
    if (kind.may_last && random.one_in(is_death(kind.name) ? 3 : 8)) continue;
    fault.lasts = random.between(0s, random.pick<Duration>({100ms, 1s, 3s, 3s, 12s}));
  }
  return plan;
}

Faults::Faults(World& world, FaultPlan plan) : world_(world), plan_(std::move(plan)) {
  world.add_observer(*this);
}

void Faults::arm() {
  if (next_ == plan_.size()) return;
  armed_ = true;
  matches_ = 0;
  world_.timeline.after(plan_[next_].wait, [this, number = next_] {
    if (number == next_ && std::exchange(armed_, false)) strike(nullptr);
  });
}

void Faults::on_event(std::string_view event, Machine* machine) {
  // A notice has its effect long after it has struck.
  if (event == "notice" || event.starts_with("gone:")) last_change_ = world_.now();
  if (!armed_) return;
  const Fault& fault = plan_[next_];
  if (fault.trigger && event.starts_with(*fault.trigger)) triggered(machine);
}

void Faults::on_envelope(const Envelope& envelope, Machine& to) {
  if (armed_ && plan_[next_].round == envelope.round) triggered(&to);
}

// The trigger "call:again" is a callback of a block that had been further, before a recovery.
void Faults::on_call(const WorkerProcess& worker, const Call& call) {
  Round& furthest = furthest_[call.block.id()];
  furthest = std::max(furthest, call.block.round());
  if (armed_ && plan_[next_].trigger == "call:again" && call.block.round() < furthest) {
    triggered(&worker.machine);
  }
}

void Faults::triggered(Machine* actor) {
  if (matches_++ < plan_[next_].skip) return;
  armed_ = false;
  world_.timeline.after(plan_[next_].delay, [=, this] { strike(actor); });
}

void Faults::strike(Machine* actor) {
  const Fault& fault = plan_[next_++];
  const auto kind = std::ranges::find(all_fault_kinds(), fault.kind, &FaultKind::name);
  BW_REQUIRE(kind != all_fault_kinds().end());
  Machine& victim = choose_victim(fault, actor);
  // Blocked datagrams excuse nothing, so the checkers are not told of them.
  const bool is_harmless = fault.kind == "datagram-filter";
  if (!is_harmless) {
    struck_.push_back(fault.kind);
    victims_.insert(victim.index);
    last_struck_ = world_.now();
  }
  last_change_ = world_.now();
  world_.event("fault:" + fault.kind, &victim);

  Action undo = kind->inflict(world_, victim);
  if (fault.lasts) {
    ++healing_;
    world_.timeline.after(*fault.lasts, [this, undo, &fault, &victim] {
      world_.trace("{} {} is over", victim.name, fault.kind);
      --healing_;
      last_change_ = world_.now();
      undo();
    });
  } else if (!is_harmless) {
    repairs_.push_back(std::move(undo));
    hindered_ = hindered_ || !(is_death(fault.kind) || fault.kind.starts_with("notice"));
  }
  arm();
}

Machine& Faults::choose_victim(const Fault& fault, Machine* actor) {
  const Record* record = world_.ledger.record();
  if (fault.machine) return world_.machines.at(*fault.machine);
  if (fault.aim == Aim::actor && actor != nullptr) return *actor;
  if (fault.aim == Aim::coordinator && record != nullptr) {
    return world_.machine_named(record->view->coordinator.name);
  }
  if (fault.aim == Aim::holder && record != nullptr && record->commit) {
    const auto& holders = record->commit->shards.front().holders;
    if (!holders.empty()) {
      return world_.machine_named(record->view->member(world_.random.pick(holders)).node.name);
    }
  }
  return world_.machines[world_.random.below(world_.machines.size())];
}

std::optional<Time> Faults::calm_since() const {
  return next_ == plan_.size() && healing_ == 0 ? std::optional(last_change_) : std::nullopt;
}

bool Faults::repair() {
  if (repairs_.empty()) return false;
  world_.trace("every fault is repaired");
  hindered_ = false;
  last_change_ = world_.now();
  for (const Action& undo : std::exchange(repairs_, {})) undo();
  return true;
}

}  // namespace bw::sim
