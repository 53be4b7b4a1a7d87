// In a job that is not closed, all work comes from processes that were started together, or that
// have the analyst's word. This goes by when they were really started, and not by their tickets.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

class Launches : public Checker {
 public:
  explicit Launches(const Truth& truth) : Checker(truth, "launches") {}

 private:
  void on_record(const Record* before, const Record& after) override {
    const View& view = *after.view;
    if (before != nullptr && before->view->coordinator.instance != view.coordinator.instance)
      heard_.erase(view.coordinator.instance);
    if (!world_.hardware.draws_tickets || !view.started()) return;
    if (before != nullptr && before->view->epoch == view.epoch) return;
    if (!first_began_at_) first_began_at_ = world_.now();
    if (before != nullptr &&
        !std::ranges::equal(before->view->members, view.members, {}, instance_of, instance_of))
      went_on_at_.insert(world_.now());
    const bool begins_anew = !after.commit && view.rolled_back == view.epoch;
    if (begins_anew) {
      began_at_ = world_.now();
      is_of_first_launch_.reset();
      start_of_late_launch_.reset();
    }
    for (const Placement::Range& range : view.placement.ranges) {
      may_work(process_of(view.member(range.worker.machine)));
    }
    is_first_since_[world_.now()] = is_of_first_launch_.value_or(true);
  }

  static NodeInstanceId instance_of(const Member& member) { return member.node.instance; }

  void on_status(const CoordinatorStatus& status) override {
    const Record* const record = world_.ledger.record();
    if (!world_.hardware.draws_tickets || record == nullptr || status.epoch != record->view->epoch)
      return;
    // A coordinator that is no member, and hears none, may only be the first machine of a resume.
    if (status.state == JobState::paused ||
        (status.state == JobState::running &&
         (is_led_by_member(*record->view) || had_heard_a_member(*record, status.written_at))))
      went_on_at_.insert(world_.now());
  }

  static bool is_led_by_member(const View& view) {
    return std::ranges::count(view.members, view.coordinator.instance, instance_of) > 0;
  }

  void on_heartbeat(const NodeProcess& to, const Heartbeat& heartbeat) override {
    if (!world_.hardware.draws_tickets || !to.record().view) return;
    const View& view = *to.record().view;
    if (view.coordinator.instance == to.info.instance && !is_led_by_member(view))
      heard_[to.info.instance][heartbeat.node.name].push_back({world_.now(), heartbeat});
  }

  // A status reaches the ledger late, so only the heartbeats up to its writing count.
  bool had_heard_a_member(const Record& record, Duration written_at) {
    return std::ranges::any_of(record.view->members, [&](const Member& member) {
      const Heartbeat* last = nullptr;
      for (const auto& [at, one] : heard_[record.view->coordinator.instance][member.node.name]) {
        const bool is_overtaken = last != nullptr && last->node.instance == one.node.instance &&
                                  last->serial >= one.serial;
        if (at <= written_at && !is_overtaken) last = &one;
      }
      return member.alive && last != nullptr &&
             last->incarnation == member.worker_group.incarnation &&
             last->progress.generation == record.generation;
    });
  }

  // The placement of a job that slides does not say who works.
  void on_call(const WorkerProcess& worker, const Call& /*call*/) override {
    if (world_.hardware.draws_tickets && truth_.job.plan.slide &&
        worker.view()->rolled_back == world_.ledger.record()->view->rolled_back)
      may_work(*worker.machine.node());
  }

  void may_work(const NodeProcess& node) {
    expect(node.has_word || node.booted <= began_at_,
           "{} has blocks, but was started after their work began", node.name);
    const bool is_first = is_of_first_launch(node);
    expect(std::exchange(is_of_first_launch_, is_first).value_or(is_first) == is_first,
           "{} shares the work with a process of another launch", node.name);
    if (is_first || node.has_word) return;
    if (!start_of_late_launch_) start_of_late_launch_ = node.booted;
    const auto between = went_on_at_.upper_bound(std::min(*start_of_late_launch_, node.booted));
    expect(
        between == went_on_at_.end() || *between >= std::max(*start_of_late_launch_, node.booted),
        "{} shares the work with a process that was started at another stage of the job",
        node.name);
  }

  // A process with the word is like those whose work there was when it started.
  bool is_of_first_launch(const NodeProcess& node) const {
    if (node.booted <= *first_began_at_) return true;
    return node.has_word && std::prev(is_first_since_.upper_bound(node.booted))->second;
  }

  void on_stuck(const CoordinatorStatus& status) override {
    if (!status.awaits_word) return;
    expect(world_.ledger.record()->has_saved_work(), "the job waits for a word, with no commit");
    if (truth_.faults.hindered()) return;
    for (Machine& machine : world_.machines) {
      if (!machine.up()) continue;
      const NodeProcess& node = *machine.node();
      const bool is_of_the_launch = is_of_first_launch_ == true && is_of_first_launch(node);
      const bool has_word_for_it = node.has_word && node.booted > began_at_;
      expect(!has_word_for_it && !is_of_the_launch,
             "the job waits for a word, though {} could go on", machine.name);
    }
  }

  const NodeProcess& process_of(const Member& member) const {
    return *std::ranges::find(world_.machine_named(member.node.name).nodes(), member.node.instance,
                              [](const NodeProcess& node) { return node.info.instance; });
  }

  struct Heard {
    Time at;
    Heartbeat heartbeat;
  };

  // What each coordinator heard from each machine while it was no member.
  std::map<NodeInstanceId, std::map<std::string, std::vector<Heard>>> heard_;
  std::optional<Time> first_began_at_;
  Time began_at_{};  // when the input was last loaded for all blocks
  std::optional<bool> is_of_first_launch_;
  std::optional<Time> start_of_late_launch_;  // of one of its processes, if it has the work
  std::set<Time> went_on_at_;                 // when the job admitted a process, ran, or was paused
  std::map<Time, bool> is_first_since_;       // whose the work was, from each epoch on
};

}  // namespace

std::unique_ptr<Checker> check_launches(const Truth& truth) {
  return std::make_unique<Launches>(truth);
}

}  // namespace bw::sim
