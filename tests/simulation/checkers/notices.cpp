// A machine leaves only once others have all that it held. And notices alone cost nothing: each
// machine is let go within its grace, and no finished work is done again or left out of the last
// commit.

#include "checkers/checker.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw::sim {
namespace {

class Notices : public Checker {
 public:
  explicit Notices(const Truth& truth) : Checker(truth, "notices") {}

 private:
  void on_note(const NodeProcess& node, Event event, const std::string& /*detail*/) override {
    if (event != Event::notice) return;
    if (noticed_.empty()) finished_at_first_notice_ = finished_;
    noticed_.insert(node.info.instance);
    leaving_since_.try_emplace(&node.machine, world_.now());
    const Record* record = world_.ledger.record();
    if (record == nullptr || !record->view->started()) came_before_start_ = true;
    for (const auto& [window, machines] : unfinished_) {
      if (machines.contains(&node.machine)) open_at_notice_[&node.machine].insert(window);
    }
    if (finished_on_.contains(&node.machine)) to_keep_.merge(finished_on_.at(&node.machine));
  }

  void on_status(const CoordinatorStatus& status) override {
    finished_ = std::max(finished_, status.round);
    // Two machines that went without a verdict may have had both copies of a shard.
    expect(status.missing.empty() || !is_undisturbed() || missed_verdicts_ > 1,
           "notices have paused the job");
  }

  void on_call(const WorkerProcess& worker, const Call& call) override {
    if (!truth_.job.plan.slide) return;
    const std::int64_t window = call.block.window();
    if (call.kind == Call::Kind::conclude && call.state == nullptr) {
      finished_on_[&worker.machine].insert(window);
      finished_ = std::max(finished_, round_of_window(window));
      finished_at_.try_emplace(window, world_.now());
      unfinished_.erase(window);
    } else if (!finished_at_.contains(window)) {
      unfinished_[window].insert(&worker.machine);
      begun_at_.try_emplace(window, world_.now());
    }
    const EventCounts& events = world_.events();
    expect(call.kind != Call::Kind::load || !to_keep_.contains(window) || !is_undisturbed() ||
               missed_verdicts_ > 0 || events.contains("duplicate") ||
               events.contains("edge-differs"),
           "window {} was finished before its machine's notice, and is computed again", window);
  }

  void on_event(std::string_view event, Machine* machine) override {
    if (!event.starts_with("gone:")) return;
    is_excused_ = is_excused_ || has_run_out_of_time();
    if (event == "gone:too-soon") {
      // If others stay, a machine gives up its window, and is let go all the same.
      const Duration limit = world_.settings.timeouts.grace_for_node();
      const bool awaits_window =
          has_window_outlasted(*machine, limit) || is_first_window_open(*machine);
      expect(!is_undisturbed() || (!does_any_stay() && awaits_window),
             "{} was not let go within its grace", machine->name);
    }
    // The job takes any other end as a death.
    if (event != "gone:left") has_any_died_ = true;
    if (event == "gone:too-soon") ++missed_verdicts_;
    leaving_since_.erase(machine);
  }

  void on_record(const Record* before, const Record& after) override {
    if (before == nullptr || noticed_.empty()) return;
    bool gives_up_a_window = false;
    for (MachineId id; id.value < before->view->members.size(); id = id + 1) {
      if (!after.view->member(id).has_left || before->view->member(id).has_left) continue;
      left(id, after);
      const Machine& machine = world_.machine_named(after.view->member(id).node.name);
      if (!has_window_outlasted(machine, world_.settings.timeouts.grace_for_work())) continue;
      gives_up_a_window = true;
      // Promise 244: its uncommitted work is then done again.
      for (const std::int64_t window : finished_on_[&machine]) {
        if (!after.commit || round_of_window(window) > after.commit->round) to_keep_.erase(window);
      }
    }
    if (!after.may_stop.empty() && missed_verdicts_ > 0) is_excused_ = true;
    if (!is_undisturbed() || missed_verdicts_ > 0) return;
    expect(after.counters.recoveries == before->counters.recoveries || gives_up_a_window,
           "a notice has cost a recovery");
    if (after.may_stop.empty()) return;
    is_excused_ = true;
    expect(!world_.settings.has_lasting_place || !after.commit || after.is_commit_lasting(),
           "all stop before their commit is in the lasting place");
    const Round saved = after.commit ? after.commit->round : Round();
    expect(saved >= finished_at_first_notice_ || after.view->count_alive() < 2,
           "all stop with round {} saved, though round {} was finished before their notices",
           saved.value, finished_at_first_notice_.value);
  }

  void left(MachineId id, const Record& record) const {
    const View& view = *record.view;
    const NodeInfo& node = view.member(id).node;
    expect(noticed_.contains(node.instance), "{} leaves without a notice", node.name);
    expect(view.coordinator.instance != node.instance, "{} leaves as the coordinator", node.name);
    if (!record.commit) return;
    const auto staying = std::ranges::count_if(view.members, [&](const Member& one) {
      return one.alive && !noticed_.contains(one.node.instance);
    });
    for (const Shard& shard : truth_.shards_of(*record.commit)) {
      if (std::ranges::count(shard.holders, id) == 0) continue;
      const auto copies = std::ranges::count_if(shard.holders, [&](MachineId holder) {
        const Disk& disk = world_.machine_named(view.member(holder).node.name).disk;
        const auto kept = [&](Hash blob) { return disk.kept(blob, Time()); };
        return view.member(holder).alive && std::ranges::all_of(truth_.blobs_of(shard), kept);
      });
      expect(copies >= (are_notices_alone() && !has_any_died_ && staying > 1 ? 2 : 1),
             "{} leaves, and blocks {} have {} other replicas", node.name, describe(shard.blocks),
             copies);
    }
  }

  // A callback that lingers may use up the grace. So may fetching one piece at a time, and the wait
  // for the other machines at the start. None of them excuses anything before it has done so.
  bool has_run_out_of_time() const {
    const Scenario& scenario = truth_.scenario;
    const bool may_be_slow =
        came_before_start_ || scenario.job.lingers || scenario.settings.output_window_bytes == 1;
    return may_be_slow && std::ranges::any_of(leaving_since_, [&](const auto& entry) {
             return world_.now() >= entry.second + world_.settings.timeouts.grace_for_work();
           });
  }

  bool does_any_stay() const {
    return std::ranges::any_of(world_.machines, [&](Machine& one) {
      return one.up() && !noticed_.contains(one.node()->info.instance);
    });
  }

  // Whether a window in which the machine was at its notice was still unfinished so long after it.
  bool has_window_outlasted(const Machine& machine, Duration limit) const {
    if (!leaving_since_.contains(&machine) || !open_at_notice_.contains(&machine)) return false;
    const Time deadline = leaving_since_.at(&machine) + limit;
    return world_.now() >= deadline &&
           std::ranges::any_of(open_at_notice_.at(&machine), [&](std::int64_t window) {
             return !finished_at_.contains(window) || finished_at_.at(window) > deadline;
           });
  }

  // Whether the first window that is not committed has been under way, on any machine, since this
  // one's notice. All machines then wait for it, since no commit can be made without it.
  bool is_first_window_open(const Machine& machine) const {
    if (begun_at_.empty() || !leaving_since_.contains(&machine)) return false;
    const std::int64_t window = committed_windows(*world_.ledger.record());
    return !finished_at_.contains(window) && begun_at_.contains(window) &&
           begun_at_.at(window) <= leaving_since_.at(&machine);
  }

  bool are_notices_alone() const {
    const auto is_notice = [](const std::string& kind) { return kind.starts_with("notice"); };
    return !noticed_.empty() && truth_.scenario.job.flaw == Flaw::none &&
           std::ranges::all_of(truth_.faults.struck(), is_notice);
  }

  bool is_undisturbed() const {
    return are_notices_alone() && !is_excused_ && !has_run_out_of_time();
  }

  std::set<NodeInstanceId> noticed_;
  std::map<const Machine*, std::set<std::int64_t>> finished_on_;  // windows
  std::map<std::int64_t, Time> begun_at_;
  std::map<std::int64_t, Time> finished_at_;
  std::map<std::int64_t, std::set<const Machine*>> unfinished_;  // with those who have begun each
  std::map<const Machine*, std::set<std::int64_t>> open_at_notice_;
  std::set<std::int64_t> to_keep_;
  Round finished_;
  Round finished_at_first_notice_;
  std::map<const Machine*, Time> leaving_since_;
  bool came_before_start_ = false;
  bool is_excused_ = false;
  bool has_any_died_ = false;
  int missed_verdicts_ = 0;  // Each is a death, which costs a recovery and the unsaved work.
};

}  // namespace

std::unique_ptr<Checker> check_notices(const Truth& truth) {
  return std::make_unique<Notices>(truth);
}

}  // namespace bw::sim
