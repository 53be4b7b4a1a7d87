// A job gives up its commit only if the operator asks for that; or if it may redo, has been paused
// for long enough, and no holder of what it lacks can write to the ledger. It then goes back no
// further than it must, with every block, and what it gave up stays until that has been overtaken.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

bool is_same(const std::shared_ptr<const Commit>& one, const std::shared_ptr<const Commit>& other) {
  return one && other && one->generation == other->generation;
}

class Lineages : public Checker {
 public:
  explicit Lineages(const Truth& truth) : Checker(truth, "lineages") {}

 private:
  using Replicas = std::multimap<const Machine*, std::vector<Hash>>;

  void on_note(const NodeProcess& node, Event event, const std::string& /*detail*/) override {
    if (event == Event::pause) paused_at_.try_emplace(node.info.instance, world_.now());
    if (event == Event::unpause) paused_at_.erase(node.info.instance);
  }

  void on_status(const CoordinatorStatus& status) override {
    status_at_ = status.written_at;
    expect(!status.redo_in || may_redo(), "a job that must wait says that it will redo");
    // pauses.cpp checks that a job which says so has reason to.
    const bool awaits_room_for_copy = status.no_room.starts_with("no store can take the lasting");
    expect(status.missing.empty() || status.redo_in || !may_redo() || awaits_room_for_copy,
           "a job that may redo says that it waits for any time");
  }

  void on_record(const Record* before, const Record& after) override {
    for (const Member& member : after.view->members) {
      if (!member.alive) absent_at_[member.node.name] = world_.now();
    }
    if (is_new_commit(before, after) && before->commit)
      replaced_at_[before->commit->generation] = world_.now();
    if (before == nullptr) return;
    if (before->view->coordinator.instance != after.view->coordinator.instance)
      deserted_at_ = status_at_;
    if (before->holder_signs != after.holder_signs) signed_at_ = world_.now();
    if (is_new_lineage(before, after)) check_origin(*before, after);
    if (before->counters.commits != after.counters.commits) deserted_at_.reset();
    for (const auto& kept : before->set_aside.commits) {
      if (after.set_aside.find(kept->generation)) continue;
      replicas_.erase(kept->generation);
      expect(truth_.drops_saved_work(*before, after) || after.is_done() ||
                 (after.commit && after.commit->round >= kept->round),
             "the commit that was set aside is let go before it is overtaken");
    }
  }

  void check_origin(const Record& before, const Record& after) {
    expect(after.view->epoch > before.view->epoch && after.view->rolled_back == after.view->epoch,
           "a lineage begins, and some blocks keep their work of the last");
    const bool is_from_copy = is_same(after.commit, after.lasting) &&
                              before.set_aside.find_lasting(after.lasting->generation);
    if (is_from_copy || (after.commit && before.set_aside.find(after.commit->generation))) {
      expect(!before.start_over, "the operator asked for a new start, and got an old commit");
      if (!is_from_copy) check_is_whole(*after.commit);  // lasting.cpp checks a copy
    } else if (!before.start_over) {
      check_redo(before, after);
    } else if (!truth_.drops_saved_work(before, after)) {
      check_is_set_aside(before, after);
    }
    paused_at_.clear();
    could_sign_since_.clear();
  }

  void check_is_whole(const Commit& commit) const {
    for (const Shard& shard : truth_.shards_of(commit)) {
      for (const Hash blob : truth_.blobs_of(shard)) {
        const auto had_it = [&](const Machine& one) {
          return one.disk.kept(blob, set_aside_at_.at(commit.generation));
        };
        expect(std::ranges::any_of(world_.machines, had_it),
               "a commit is taken up again, though blob {} was gone", describe(blob));
      }
    }
  }

  void check_is_set_aside(const Record& before, const Record& after) {
    const std::shared_ptr<const Commit> kept = after.set_aside.find(before.commit->generation);
    expect(kept || (after.commit && after.commit->round == before.commit->round),
           "the commit that was given up is not set aside");
    if (kept) remember_replicas(*kept, *after.view);
  }

  void check_redo(const Record& before, const Record& after) {
    expect(may_redo(), "a job that must wait has given up its commit");
    expect(truth_.faults.struck().size() > 1 || !is_of_one_machine(truth_.faults.struck().at(0)) ||
               !before.commit->replicated,
           "one machine's failure has cost a commit");
    const bool can_use_copy = before.lasting && !is_same(before.lasting, before.commit);
    expect(can_use_copy ? is_same(after.commit, before.lasting) : !after.commit,
           "the job goes back to other than the newest commit that is wholly there");
    check_is_set_aside(before, after);

    // A node takes up to 200 ms of a jump of its clock for time that has passed.
    const Duration least_wait =
        20s - 200ms * std::ranges::count(truth_.faults.struck(), "clock-jump");
    const Time decided_at = world_.ledger.record_sent_at();
    const auto pause = paused_at_.find(after.view->coordinator.instance);
    if (!expect(pause != paused_at_.end(), "the job goes back without having paused")) return;
    expect(decided_at - pause->second >= least_wait ||
               (can_use_copy && deserted_at_ && decided_at - *deserted_at_ >= least_wait &&
                world_.machine_named(after.view->coordinator.name).node()->booted > *deserted_at_),
           "the job goes back after a pause of {} ms", (decided_at - pause->second) / 1ms);
    expect(!signed_at_ || decided_at - *signed_at_ >= least_wait,
           "the job goes back though a holder has just written to the ledger");
    for (const auto& [machine, since] : could_sign_since_) {
      expect(decided_at - since < least_wait - 5s,
             "the job goes back though m{} holds what it lacks, and reaches the ledger", machine);
    }
  }

  static bool is_of_one_machine(const std::string& fault) {
    return fault != "burst" && fault != "blackout" && !fault.ends_with("turnover") &&
           fault.find("partition") == std::string::npos;
  }

  bool may_redo() const { return truth_.may_redo(); }

  void on_second() override {
    forget_damaged_replicas();
    for (Machine& machine : world_.machines) {
      if (could_sign(machine)) {
        could_sign_since_.try_emplace(machine.index, world_.now());
      } else {
        could_sign_since_.erase(machine.index);
      }
    }
  }

  // A node that has just started has yet to look at its disk.
  bool could_sign(Machine& machine) const {
    const Record* record = world_.ledger.record();
    const std::optional<CoordinatorStatus>& status = world_.ledger.coordinator_status();
    if (!status || !status->redo_in || !record->commit || !machine.up()) return false;
    const Disk& disk = machine.disk;
    if (machine.node()->held() || world_.now() - machine.node()->booted < 2s ||
        world_.ledger.down + world_.ledger.flaky + machine.partition_from_ledger +
                machine.cannot_write_ledger + disk.hung + disk.unreadable + disk.slow + disk.full +
                disk.nearly_full >
            0)
      return false;
    const std::optional<MachineId> id = record->view->find(machine.name);
    return std::ranges::any_of(missing_parts(*status, *record->commit), [&](const Shard* part) {
      return std::ranges::count(part->holders, id) > 0 &&
             std::ranges::all_of(truth_.blobs_of(*part),
                                 [&](Hash blob) { return disk.readable(blob); });
    });
  }

  // A later lineage may happen to make the same blobs, and is free to delete its own.
  void remember_replicas(const Commit& commit, const View& view) {
    set_aside_at_[commit.generation] = world_.now();
    for (const Shard& shard : truth_.shards_of(commit)) {
      for (const MachineId holder : shard.holders) {
        const Machine& machine = world_.machine_named(view.member(holder).node.name);
        replicas_[commit.generation].emplace(&machine, truth_.blobs_of(shard));
      }
    }
    forget_damaged_replicas();
  }

  void forget_damaged_replicas() {
    const auto is_damaged = [](const auto& entry) {
      const Disk& disk = entry.first->disk;
      return disk.unreadable > 0 ||
             !std::ranges::all_of(entry.second, [&](Hash blob) { return disk.keeps(blob); });
    };
    for (auto& [generation, replicas] : replicas_) std::erase_if(replicas, is_damaged);
  }

  void on_discard(const Machine& machine, Hash blob) override {
    for (const auto& [generation, replicas] : replicas_) {
      if (!is_left_over(generation, machine, blob)) check_discard(replicas, machine, blob);
    }
  }

  // A commit that a later one had replaced may come back from its lasting copy. Its old blobs are
  // garbage until a machine that was away has learned of that, and has looked at them again.
  bool is_left_over(Generation commit, const Machine& machine, Hash blob) const {
    const auto replaced = replaced_at_.find(commit);
    const auto absent = absent_at_.find(machine.name);
    return replaced != replaced_at_.end() && absent != absent_at_.end() &&
           absent->second >= replaced->second &&
           machine.disk.contents().at(blob).used_at <= replaced->second;
  }

  void check_discard(const Replicas& replicas, const Machine& machine, Hash blob) const {
    for (auto [replica, end] = replicas.equal_range(&machine); replica != end; ++replica) {
      const auto was_there = [&](Hash one) { return one == blob || machine.disk.keeps(one); };
      expect(std::ranges::count(replica->second, blob) == 0 || machine.disk.unreadable > 0 ||
                 !std::ranges::all_of(replica->second, was_there),
             "{} discarded blob {} of the commit that is set aside", machine.name, describe(blob));
    }
  }

  std::map<Generation, Replicas> replicas_;   // of each commit that is set aside
  std::map<NodeInstanceId, Time> paused_at_;  // by coordinator
  std::map<std::size_t, Time> could_sign_since_;
  std::optional<Time> signed_at_;
  std::map<Generation, Time> set_aside_at_;
  std::map<std::string, Time> absent_at_;   // the last record that had it evicted
  std::map<Generation, Time> replaced_at_;  // by a later commit
  Time status_at_{};
  std::optional<Time> deserted_at_;  // the last status before a takeover, unless a commit followed
};

}  // namespace

std::unique_ptr<Checker> check_lineages(const Truth& truth) {
  return std::make_unique<Lineages>(truth);
}

}  // namespace bw::sim
