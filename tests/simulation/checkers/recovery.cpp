// A fault costs no more than it must: nobody is evicted without one, one death evicts one machine,
// and the fast path leaves the survivors' blocks alone.

#include "checkers/checker.hpp"
#include "protocol/launches.hpp"

namespace bw::sim {
namespace {

class Recoveries : public Checker {
 public:
  explicit Recoveries(const Truth& truth) : Checker(truth, "recovery") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    if (!started_at_ && after.view->started()) started_at_ = world_.now();
    if (before == nullptr || !before->view->started()) return;
    const View& old = *before->view;
    const View& view = *after.view;
    for (const Member& member : old.members) {
      if (member.alive && !view.find_alive(member.worker_group.incarnation)) evicted(member);
    }
    if (view.rolled_back != old.rolled_back) {
      expect(may_roll_back(*before) || lightens_busiest_worker(old, view),
             "a rollback where a replay would do");
      return;
    }
    if (view.epoch == old.epoch || truth_.job.plan.slide) return;
    for (const Placement::Range& range : old.placement.ranges) {
      if (!view.find_alive(old.member(range.worker.machine).worker_group.incarnation)) continue;
      for (BlockId block = range.blocks.first; block < range.blocks.end; block = block + 1) {
        const Placement::Range& now = view.placement.find(block);
        // A block may move, but only at a commit that it has not run past, since that costs no
        // replay.
        const bool moves_freely = now.worker != range.worker && is_new_commit(before, after) &&
                                  furthest_[{range.since, block}] <= after.commit->round;
        expect(moves_freely || (now.since == range.since && now.worker == range.worker),
               "block {} is restored although its worker lives", block.value);
      }
    }
  }

  void on_event(std::string_view event, Machine* machine) override {
    if (event == "call:throw") throwers_.insert(machine->index);
    if (event != "envelope-differs" && event != "envelope-unexpected" && event != "value-differs")
      return;
    expect(!truth_.deterministic(), "{}, though every callback is deterministic", event);
  }

  // One death is dealt with in seconds, whoever died.
  void on_second() override {
    const Record* record = world_.ledger.record();
    const std::optional<Time> since = truth_.faults.last_struck();
    if (truth_.faults.struck().size() != 1 || !only_deaths() || !started_at_ ||
        *since < *started_at_ + 1s)
      return;
    const Duration limit = 4s + extra_wait(world_.settings.timeouts);
    if (record->outcome || world_.now() < *since + limit) return;
    const Machine& victim = world_.machines[*truth_.faults.victims().begin()];
    const std::optional<MachineId> id = record->view->find(victim.name);
    if (id && is_paused_for_a_word(*record, *id)) return;
    expect(
        victim.up() || !id || !record->view->member(*id).alive || record->view->count_alive() == 1,
        "{} is still a member {} ms after its death", victim.name, limit / 1ms);
  }

  // Promise 182: if only machines of a later launch are left, the job pauses, and begins no epoch.
  bool is_paused_for_a_word(const Record& record, MachineId dead) const {
    const CoordinatorStatus& status = *world_.ledger.coordinator_status();
    return status.awaits_word && std::ranges::count(status.silent, dead) > 0 &&
           std::ranges::none_of(world_.machines, [&](Machine& one) {
             return one.up() && may_work_for(record.launch, one.node()->ticket);
           });
  }

  void evicted(const Member& member) {
    const std::vector<std::string>& struck = truth_.faults.struck();
    const bool has_one_bad_machine = struck.size() == 1 && is_defect(struck.front());
    if (callback_crashes() || !(only_deaths() || has_one_bad_machine)) return;
    expect(is_victim(member), "{} was evicted though nothing happened to it", member.node.name);
  }

  // Promise 113: a job also rolls back if that gives work to machines which have too little. It
  // then ends sooner, which checkers/pace.cpp holds it to.
  bool lightens_busiest_worker(const View& old, const View& view) const {
    const auto most_blocks = [](const View& of) {
      std::map<WorkerId, std::uint32_t> blocks;
      for (const Placement::Range& range : of.placement.ranges)
        blocks[range.worker] += range.blocks.size();
      return std::ranges::max(blocks | std::views::values);
    };
    return !truth_.job.plan.slide && !old.placement.ranges.empty() &&
           !view.placement.ranges.empty() && old.count_alive() == view.count_alive() &&
           6 * most_blocks(view) <= 5 * most_blocks(old);
  }

  bool may_roll_back(const Record& before) const {
    const View& old = *before.view;
    const Settings& settings = world_.settings;
    if (callback_crashes() || !only_deaths() ||
        truth_.faults.struck().size() + throwers_.size() > 1)
      return true;
    if (truth_.faults.struck().empty() && throwers_.empty()) return false;
    const auto survives = [&](const Placement::Range& range) {
      return !is_victim(old.member(range.worker.machine));
    };
    const auto may_go_on = [&](const Member& member) {
      return member.alive && !is_victim(member) &&
             may_work_for(before.launch, member.worker_group.ticket);
    };
    const bool replay_is_suspect = before.replayed && truth_.scenario.job.flaw != Flaw::none;
    return settings.recovery == Recovery::rollback || replay_is_suspect ||
           settings.log_budget_bytes < Settings().log_budget_bytes ||
           (truth_.job.plan.slide ? std::ranges::none_of(old.members, may_go_on)
                                  : std::ranges::none_of(old.placement.ranges, survives));
  }

  // A block runs each callback once for each time that the placement has it restored.
  void on_call(const WorkerProcess& worker, const Call& call) override {
    if (truth_.job.plan.slide) return on_call_in_window(worker, call);
    const BlockId block = call.block.id();
    const Placement::Range& range = worker.view()->placement.find(block);
    expect(worker.view()->member(range.worker.machine).worker_group.incarnation ==
                   worker.incarnation &&
               range.worker.slot == worker.slot,
           "{} runs block {}, which is not its own", worker.name, block.value);

    furthest_[{range.since, block}] = call.block.round();
    if (call.kind == Call::Kind::work) return;  // a round may have many
    const Place place{range.since, call.block.round(), call.kind};
    const auto [last, first_time] = last_call_.try_emplace({&worker, block}, place);
    expect(first_time || last->second < place, "{} runs block {} in round {} again", worker.name,
           block.value, call.block.round().value);
    last->second = place;
  }

  // A death, the coordinator's included, costs no window that another machine has finished.
  void on_call_in_window(const WorkerProcess& worker, const Call& call) {
    const std::pair key(worker.view()->rolled_back, call.block.window());
    auto& [machines, is_finished] = windows_[key];
    if (!is_finished) machines.insert(worker.machine.index);
    is_finished = is_finished || (call.kind == Call::Kind::conclude && call.state == nullptr);
    const EventCounts& events = world_.events();
    if (call.kind != Call::Kind::load || !is_finished || !only_deaths() ||
        truth_.scenario.job.flaw != Flaw::none || events.contains("duplicate") ||
        events.contains("edge-differs"))
      return;
    const auto was_struck = [&](std::size_t one) { return truth_.faults.victims().contains(one); };
    expect(std::ranges::any_of(machines, was_struck), "{} computes window {} again", worker.name,
           call.block.window());
  }

  // A machine on which a callback has thrown is evicted, to try the block on another.
  bool is_victim(const Member& member) const {
    const std::size_t index = world_.machine_named(member.node.name).index;
    return truth_.faults.victims().contains(index) || throwers_.contains(index);
  }

  bool callback_crashes() const {
    const Flaw flaw = truth_.scenario.job.flaw;
    return flaw == Flaw::crashes_always || flaw == Flaw::crashes_twice;
  }

  // Whether every fault so far was a death, a worker's crash or a request to save. None of those
  // justifies evicting a machine that it did not strike.
  bool only_deaths() const {
    return std::ranges::all_of(truth_.faults.struck(), [](const std::string& kind) {
      return is_death(kind) || kind == "worker-crash" || kind == "save-soon";
    });
  }

  std::optional<Time> started_at_;
  std::set<std::size_t> throwers_;
  // For each rollback and window: whether it has been finished, and who worked on it before that.
  std::map<std::pair<Epoch, std::int64_t>, std::pair<std::set<std::size_t>, bool>> windows_;
  std::map<std::pair<Epoch, BlockId>, Round> furthest_;  // by the epoch that restored the block
  using Place = std::tuple<Epoch, Round, Call::Kind>;
  std::map<std::pair<const WorkerProcess*, BlockId>, Place> last_call_;
};

}  // namespace

std::unique_ptr<Checker> check_recovery(const Truth& truth) {
  return std::make_unique<Recoveries>(truth);
}

}  // namespace bw::sim
