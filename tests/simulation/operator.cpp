#include "operator.hpp"

#include "protocol/launches.hpp"

namespace bw::sim {

namespace {

bool can_finish(Machine& machine) {
  return machine.up() && !machine.node()->held() && machine.partition_from_ledger == 0 &&
         machine.disk.full == 0 && machine.defect == Defect::none;
}

// Whether a partition has left the job with no sound member. Without a partition, the job must find
// a sound machine by itself.
bool has_only_bad_machines(World& world) {
  const Record* record = world.ledger.record();
  const auto is_bad = [](const Machine& machine) { return machine.defect != Defect::none; };
  const auto is_of_use = [&](const Member& member) {
    return member.alive && can_finish(world.machine_named(member.node.name));
  };
  return record != nullptr && record->view->started() && world.network.count_partitions() > 0 &&
         std::ranges::any_of(world.machines, is_bad) &&
         std::ranges::none_of(record->view->members, is_of_use);
}

// Whether a partition has left the job with only full disks, so that it cannot write its answer.
// Without a partition, it must find a machine with room by itself.
bool is_out_of_space(World& world) {
  const Record* record = world.ledger.record();
  const auto is_full = [&](const Member& member) {
    return !member.alive || world.machine_named(member.node.name).disk.full > 0;
  };
  return record != nullptr && record->view->started() && world.network.count_partitions() > 0 &&
         std::ranges::all_of(record->view->members, is_full);
}

bool is_cut_off_from_a_member(World& world, Machine& machine) {
  return std::ranges::any_of(world.ledger.record()->view->members, [&](const Member& member) {
    Machine& other = world.machine_named(member.node.name);
    return member.alive && other.up() &&
           !(world.network.passes(*machine.node(), other, other.node()) &&
             world.network.passes(*other.node(), machine, machine.node()));
  });
}

// A sound machine that only holds replicas, if one that may work is bad, and the others are
// bad too, have a full disk, or are kept out by a partition.
Machine* find_stand_in(World& world) {
  const Record* record = world.ledger.record();
  if (record == nullptr) return nullptr;
  Machine* sound = nullptr;
  bool is_any_bad = false;
  for (Machine& machine : world.machines) {
    if (!machine.up() || machine.node()->held()) continue;
    const bool may_work = may_work_for(record->launch, machine.node()->ticket);
    const std::optional<MachineId> id = record->view->find(machine.name);
    const bool is_member = id && record->view->member(*id).alive;
    if (may_work && machine.defect == Defect::none && !is_member &&
        is_cut_off_from_a_member(world, machine))
      continue;
    if (may_work && machine.defect == Defect::none && machine.disk.full == 0) return nullptr;
    is_any_bad |= may_work && machine.defect != Defect::none;
    if (can_finish(machine)) sound = &machine;
  }
  return is_any_bad ? sound : nullptr;
}

}  // namespace

std::optional<Time> Operator::calm_since() const {
  const std::optional<Time> calm = faults_.calm_since();
  return calm ? std::max({calm, started_over_, gave_word_}) : std::nullopt;
}

void Operator::on_status(const CoordinatorStatus& coordinator_status) {
  if (coordinator_status.state != JobState::paused) {
    paused_since_.reset();
  } else if (!paused_since_) {
    paused_since_ = world_.now();
  }
}

// A job that says that it will redo is left to do so. But holders that are cut off may keep it from
// that for as long as the partition lasts.
bool Operator::leaves_it_to_the_job() const {
  if (!world_.ledger.coordinator_status()->redo_in) return false;
  return world_.network.count_partitions() == 0 ||
         world_.now() < std::max(*calm_since(), *paused_since_) + timeout() + Timeouts::before_redo;
}

void Operator::on_event(std::string_view event, Machine* machine) {
  if (event == "fault:worker-deadlock") deadlocked_at_[machine->name] = world_.now();
}

// A worker that deadlocks while its disk has no room for spilled blocks cannot say that there is
// room again. So a pause that names its machine counts only from when its node must have noticed.
Time Operator::pause_counts_from() const {
  const std::string& reason = world_.ledger.coordinator_status()->no_room;
  const auto deadlock = deadlocked_at_.find(reason.substr(0, reason.find(' ')));
  if (deadlock == deadlocked_at_.end()) return *paused_since_;
  return std::max(*paused_since_, deadlock->second + world_.settings.timeouts.blocked_worker());
}

void Operator::on_second() {
  const std::optional<Time> calm = calm_since();
  if (!calm) return;
  const Record* record = world_.ledger.record();
  // A machine that is cut off or stopped can learn of the outcome only once it is repaired.
  const bool ended = record != nullptr && record->outcome;
  if (ended || std::ranges::none_of(world_.machines, can_finish) || is_out_of_space(world_) ||
      has_only_bad_machines(world_)) {
    faults_.repair();
  } else if (Machine* stand_in = find_stand_in(world_);
             stand_in && world_.now() > *calm + timeout()) {
    give_word(*stand_in);
  } else if (paused_since_ && world_.now() > std::max(*calm, pause_counts_from()) + timeout()) {
    if (leaves_it_to_the_job()) return;
    world_.tell(&Observer::on_stuck, *world_.ledger.coordinator_status());
    if (faults_.repair()) return;
    if (world_.ledger.coordinator_status()->awaits_word)
      return give_word(world_.machines[world_.random.below(world_.machines.size())]);
    // The first time, the job may have gone back to a lasting copy that is damaged.
    if (!started_over_ || (went_back_to_copy_ && record->is_commit_lasting())) start_over();
  }
}

// Stops the machine, and resumes it with --unchanged.
void Operator::give_word(Machine& machine) {
  gave_word_ = world_.now();
  world_.event("operator:unchanged", &machine);
  machine.kill();
  machine.is_given_word = true;
  machine.boot();
}

void Operator::start_over() {
  started_over_ = world_.now();
  world_.event("operator:start-over", nullptr);
  Record record = *world_.ledger.record();
  went_back_to_copy_ = record.lasting && !record.is_commit_lasting();
  record.start_over = StartOver::on_machines_left;
  const std::uint64_t expected_version = record.version++;
  world_.ledger.compare_and_swap(expected_version, to_bytes(record), world_.now());
}

}  // namespace bw::sim
