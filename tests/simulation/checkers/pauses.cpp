// Promise 4: a job that stays paused names the blocks that have no live replica, and no others.
// It may also pause while there is no room for its input, its blocks or its result.
// Promise 2: one failed machine is never enough for that.
// Promises 29 and 7: a job waits for a second machine before it loads input that is not
// re-readable, runs no round until two have saved that, and never waits for one afterwards.

#include "checkers/checker.hpp"
#include "protocol/launches.hpp"

namespace bw::sim {
namespace {

class Pauses : public Checker {
 public:
  explicit Pauses(const Truth& truth) : Checker(truth, "pauses") {}

 private:
  void on_record(const Record* /*before*/, const Record& after) override {
    if (!after.commit || !after.commit->replicated) unsaved_in_ = after.view->epoch;
    if (after.commit && after.commit->replicated) saved_in_.insert(after.view->rolled_back);
    if (began_in_ || !after.view->started()) return;
    began_in_ = after.view->epoch;
    expect(truth_.job.plan.rereadable || world_.settings.may_begin_alone() ||
               after.view->count_alive() > 1,
           "the job begins on one machine, with input that it cannot read again");
  }

  void on_call(const WorkerProcess& worker, const Call& call) override {
    expect(truth_.job.plan.rereadable || world_.settings.may_begin_alone() ||
               call.block.round() == Round() || saved_in_.contains(worker.view()->rolled_back),
           "block {} runs a round before its input is saved on two machines",
           call.block.id().value);
  }

  void on_status(const CoordinatorStatus& coordinator_status) override {
    if (coordinator_status.state != JobState::paused) return;
    expect(!truth_.faults.struck().empty() ||
               (coordinator_status.awaits_second_store && is_second_machine_late()),
           "the job is paused without a fault");
    if (coordinator_status.awaits_second_store) {
      expect(!truth_.job.plan.rereadable, "the job waits to save input that it can read again");
      expect(coordinator_status.epoch <= unsaved_in_,
             "the job waits for a second store after it has saved its input");
      return;
    }
    if (coordinator_status.awaits_word) {
      expect(world_.hardware.draws_tickets, "a job of one launch waits for a word");
      return;
    }
    expect(!coordinator_status.missing.empty() || !coordinator_status.no_room.empty() ||
               !coordinator_status.full_stores.empty(),
           "the job is paused and names no blocks");
    // The wait for a store that can take the lasting copy is also for one that fails or stalls.
    const bool may_lack_room_for_copy =
        !coordinator_status.missing.empty() && world_.settings.has_lasting_place &&
        (world_.events().contains("store-failing") || truth_.faults.has_struck("hung-disk") ||
         truth_.faults.has_struck("slow-disk"));
    expect(coordinator_status.no_room.empty() || truth_.faults.has_struck("full-disk") ||
               may_lack_room_for_copy,
           "the job waits for room, though no disk has been full");
    for (const MachineId machine : coordinator_status.full_stores) {
      expect(disk_of(machine).last_refusal().has_value(),
             "the job is paused for a store that has refused nothing");
    }
  }

  void on_stuck(const CoordinatorStatus& coordinator_status) override {
    const Record& record = *world_.ledger.record();
    if (coordinator_status.awaits_word) return;  // see launches.cpp
    if (coordinator_status.awaits_second_store) {
      for (Machine& one : world_.machines) {
        for (Machine& other : world_.machines) {
          expect(one.index >= other.index || !could_begin(one, other) ||
                     need_a_third(record, one, other),
                 "the job waits for a second store, though {} and {} could begin", one.name,
                 other.name);
        }
      }
      return;
    }
    if (coordinator_status.missing.empty() && !coordinator_status.no_room.empty()) {
      const auto is_full = [&](const Member& member) {
        return member.alive && world_.machine_named(member.node.name).disk.full > 0;
      };
      expect(std::ranges::any_of(record.view->members, is_full),
             "the job waits for room that it has");
      return;
    }
    if (coordinator_status.missing.empty()) {
      for (MachineId machine; machine.value < record.view->members.size(); machine = machine + 1) {
        const Member& member = record.view->member(machine);
        expect(!member.alive || !may_work_for(record.launch, member.worker_group.ticket) ||
                   disk_of(machine).full > 0,
               "the job stays paused for want of room, though a member has some");
      }
      return;
    }
    if (!expect(record.commit != nullptr, "the job is paused with no commit to wait for")) return;
    expect(truth_.faults.struck().size() > 1 || is_on_stopped_machines(*record.commit) ||
               truth_.faults.has_struck("burst") ||
               truth_.faults.struck()[0].find("partition") != std::string::npos ||
               truth_.faults.struck()[0].ends_with("turnover") || !record.commit->replicated,
           "one fault has lost committed blocks");

    if (may_be_out_of_reach()) return;

    // The protocol keeps track of shards, so one block with no replica holds up all of its shard.
    std::vector<BlockRange> gone;
    std::vector<BlockRange> not_whole;
    for (const Shard& shard : truth_.shards_of(*record.commit)) {
      for (const ManifestEntry& entry : truth_.manifest(shard)) {
        if (!seems_to_have_replica(entry.state) && !world_.lasting.seems_to_have(record, shard))
          gone.push_back({entry.block, entry.block + 1});
      }
      if (!std::ranges::all_of(truth_.blobs_of(shard),
                               [&](Hash blob) { return holder_has(record, shard, blob); })) {
        not_whole.insert(not_whole.end(), shard.blocks.begin(), shard.blocks.end());
      }
    }
    const BlockRanges least = intersection(normalized(gone), every_block());
    const BlockRanges named = intersection(coordinator_status.missing, every_block());
    expect(intersection(least, named) == least,
           "the pause names blocks {}, but {} have no live replica", describe(named),
           describe(least));
    // Without the plan state, whose id follows the last block's, no block can go on.
    BlockRanges most = normalized(not_whole);
    if (!most.empty() && most.back().end > every_block().back().end) most = every_block();
    expect(intersection(most, coordinator_status.missing) == coordinator_status.missing,
           "the pause names blocks {}, but only {} lack a live replica",
           describe(coordinator_status.missing), describe(most));
  }

  // A machine that starts after all members have stopped waits for them. They have lost nothing.
  bool is_on_stopped_machines(const Commit& commit) const {
    const auto is_kept = [&](Hash blob) {
      return std::ranges::any_of(world_.machines,
                                 [&](const Machine& one) { return one.disk.keeps(blob); });
    };
    return world_.events().contains("gone:stopped") &&
           std::ranges::all_of(truth_.shards_of(commit), [&](const Shard& shard) {
             return std::ranges::all_of(truth_.blobs_of(shard), is_kept);
           });
  }

  // A late start is no fault. A node needs up to about 170 ms to read the ledger and be heard.
  bool is_second_machine_late() const {
    return std::ranges::count_if(world_.machines, [&](Machine& machine) {
             return machine.up() && world_.now() > machine.node()->booted + 500ms;
           }) < 2;
  }

  static bool could_save_input(Machine& machine) {
    const Disk& disk = machine.disk;
    return machine.up() && !machine.node()->held() && machine.partition_from_ledger == 0 &&
           machine.cannot_write_ledger == 0 && disk.full == 0 && disk.nearly_full == 0 &&
           disk.hung == 0 && disk.unreadable == 0;
  }

  // A fault excuses the wait only if it comes between these two.
  bool could_begin(Machine& one, Machine& other) const {
    return could_save_input(one) && could_save_input(other) &&
           world_.network.passes(*one.node(), other, other.node()) &&
           world_.network.passes(*other.node(), one, one.node());
  }

  // Two machines cannot do without input that a third has saved, since it cannot be loaded again.
  // If no machine keeps some shard of it, there is nothing to wait for.
  bool need_a_third(const Record& record, const Machine& one, const Machine& other) const {
    if (!record.commit) return false;
    bool lack_a_shard = false;
    for (const Shard& shard : truth_.shards_of(*record.commit)) {
      const auto keeps_it = [&](const Machine& machine) {
        return std::ranges::all_of(truth_.blobs_of(shard),
                                   [&](Hash blob) { return machine.disk.keeps(blob); });
      };
      if (std::ranges::none_of(world_.machines, keeps_it)) return false;
      if (!keeps_it(one) && !keeps_it(other)) lack_a_shard = true;
    }
    return lack_a_shard;
  }

  // A replica may be live and still out of reach, but not because a disk is full.
  bool may_be_out_of_reach() const {
    const auto hides_no_replica = [](const std::string& fault) {
      return fault.starts_with("fail-") || fault == "full-disk" || fault == "slow-disk" ||
             fault == "empty-disk" || fault == "corrupt-disk" || fault == "old-disk" ||
             fault == "disk-rot" || fault == "wiped-store";
    };
    return truth_.faults.hindered() &&
           !std::ranges::all_of(truth_.faults.struck(), hides_no_replica);
  }

  const Disk& disk_of(MachineId machine) const {
    return world_.machine_named(world_.ledger.record()->view->member(machine).node.name).disk;
  }

  // Damage that has come about under a running node may not have been seen yet.
  bool seems_to_have_replica(Hash blob) const {
    return std::ranges::any_of(world_.machines, [&](Machine& machine) {
      return machine.up() &&
             (machine.disk.readable(blob) || machine.disk.kept(blob, machine.node()->booted));
    });
  }

  bool holder_has(const Record& record, const Shard& shard, Hash blob) const {
    return std::ranges::any_of(shard.holders, [&](MachineId holder) {
      const Machine& machine = world_.machine_named(record.view->member(holder).node.name);
      return machine.up() && machine.disk.readable(blob);
    });
  }

  BlockRanges every_block() const {
    return {{BlockId(0), BlockId(truth_.job.plan.decomposition.block_count())}};
  }

  std::optional<Epoch> began_in_;
  Epoch unsaved_in_;          // the last in which there was no commit with two replicas
  std::set<Epoch> saved_in_;  // the rollbacks after which there has been one
};

}  // namespace

std::unique_ptr<Checker> check_pauses(const Truth& truth) {
  return std::make_unique<Pauses>(truth);
}

}  // namespace bw::sim
