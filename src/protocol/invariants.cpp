#include "protocol/invariants.hpp"

#include <algorithm>
#include <set>

#include "base/require.hpp"
#include "protocol/launches.hpp"

namespace bw {
namespace {

bool is_new_lineage(const Record& before, const Record& next) {
  return next.lineage.number != before.lineage.number;
}

bool is_same(const std::shared_ptr<const Commit>& one, const std::shared_ptr<const Commit>& other) {
  return one && other && one->generation == other->generation;
}

bool is_new_commit(const Record& before, const Record& next) {
  if (is_new_lineage(before, next)) return false;
  return next.commit && (!before.commit || before.commit->generation != next.commit->generation);
}

std::size_t count_holders(const Shard& shard) {
  return std::set(shard.holders.begin(), shard.holders.end()).size();
}

bool committed_round_never_falls(const Record& before, const Record& next) {
  if (!before.commit || is_new_lineage(before, next)) return true;
  return next.commit && next.commit->round >= before.commit->round;
}

// No block keeps what it has computed in the old lineage.
bool begins_lineage_from_one_commit(const Record& before, const Record& next) {
  return next.view != before.view && next.view->rolled_back == next.view->epoch &&
         (!next.commit || is_same(next.commit, before.lasting) ||
          before.set_aside.find(next.commit->generation) ||
          before.set_aside.find_lasting(next.commit->generation));
}

bool sets_aside_only_what_is_ahead(const Record& before, const Record& next) {
  const auto is_ahead = [&](const std::shared_ptr<const Commit>& aside) {
    return !next.commit || next.commit->round < aside->round;
  };
  if (next.set_aside.empty()) return next.set_aside.lasting.empty();
  return next.launch == before.launch && std::ranges::all_of(next.set_aside.commits, is_ahead) &&
         std::ranges::is_sorted(next.set_aside.commits, std::greater(), &Commit::round) &&
         std::ranges::all_of(next.set_aside.lasting, is_ahead);
}

// The plan state counts as one more block.
bool covers_each_block_once(const Commit& commit, std::uint32_t block_count) {
  std::vector<BlockRange> ranges;
  for (const Shard& shard : commit.shards)
    ranges.insert(ranges.end(), shard.blocks.begin(), shard.blocks.end());
  std::ranges::sort(ranges);
  BlockId covered;
  for (const BlockRange& range : ranges) {
    if (std::exchange(covered, range.end) != range.first) return false;
  }
  return covered == BlockId(block_count + 1);
}

// A lone survivor may save the input, which replaces no other commit.
bool has_enough_holders(const Commit& commit, const Record& before) {
  const bool is_lone_input = !commit.replicated && !before.commit && commit.round == Round();
  const std::size_t needed = before.view->members.size() > 1 && !is_lone_input ? 2 : 1;
  const auto is_replicated = [&](const Shard& shard) { return count_holders(shard) >= needed; };
  return std::ranges::all_of(commit.shards, is_replicated) &&
         (commit.output.manifest == Hash() || is_replicated(commit.output)) &&
         std::ranges::all_of(commit.stripes, is_replicated, &Stripes::value_type::second);
}

bool lasting_commit_is_of_this_history(const Record& record) {
  return !record.lasting ||
         (record.commit && record.lasting->generation <= record.commit->generation &&
          record.lasting->round <= record.commit->round);
}

// The sweeper relies on this: see lasting/sweeper.hpp.
bool copies_follow_each_other(const Record& before, const Record& next) {
  if (!next.lasting || next.lasting == before.lasting) return true;
  if (next.lasting == before.set_aside.find_lasting(next.lasting->generation))
    return is_same(next.commit, next.lasting);
  const LastingCopy& copy = next.lasting->copy;
  const auto is_copied = [&](const Shard* part) { return copy.indexes.contains(part->manifest); };
  return std::ranges::all_of(next.lasting->parts(), is_copied) && copy.began_in <= before.version &&
         (!before.lasting || (before.lasting->copy.began_in < copy.began_in &&
                              before.lasting->generation <= next.lasting->generation));
}

// So no copy is ever replaced by one in other storage, such as a disk beneath a missing mount.
bool keeps_the_folder_of_its_copies(const Record& before, const Record& next) {
  return next.lasting_folder == before.lasting_folder ||
         (!before.names_a_copy() && !next.names_a_copy());
}

bool counters_rise_with_each_change(const Record& before, const Record& next) {
  const bool is_new_view = next.view != before.view;
  if (next.view->epoch != before.view->epoch + (is_new_view ? 1 : 0)) return false;
  if (is_new_view || is_new_commit(before, next)) return next.generation == before.generation + 1;
  return next.generation >= before.generation;
}

bool admits_an_incarnation_once(const View& before, const View& next) {
  const auto may_follow = [](const Member& was, const Member& is) {
    const bool is_same = was.worker_group.incarnation == is.worker_group.incarnation;
    return was.node.name == is.node.name && (was.alive || !is.alive || !is_same);
  };
  return std::ranges::mismatch(before.members, next.members, may_follow).in1 ==
         before.members.end();
}

// A machine leaves only if each part of the commit that lists it also lists a live member.
bool leaves_no_last_replica(const Record& before, const Record& next) {
  const auto leaves = [&](MachineId one) {
    return next.view->member(one).has_left && !before.view->member(one).has_left;
  };
  const auto is_alive = [&](MachineId one) { return next.view->member(one).alive; };
  const auto is_safe = [&](const Shard* shard) {
    return std::ranges::none_of(shard->holders, leaves) ||
           std::ranges::any_of(shard->holders, is_alive);
  };
  return !next.commit || (std::ranges::all_of(next.commit->logs(), is_safe) &&
                          std::ranges::all_of(next.commit->shards,
                                              [&](const Shard& one) { return is_safe(&one); }));
}

bool places_each_block_on_a_live_worker(const View& view, std::uint32_t block_count) {
  BlockId covered;
  for (const Placement::Range& range : view.placement.ranges) {
    const Member& member = view.members.at(range.worker.machine.value);
    if (std::exchange(covered, range.blocks.end) != range.blocks.first || !member.alive ||
        range.worker.slot >= member.worker_group.ports.size())
      return false;
  }
  return view.placement.ranges.empty() || covered == BlockId(block_count);
}

// A block that changes its worker, or whose worker is replaced, is marked to be restored.
bool restores_each_block_that_moves(const View& before, const View& next) {
  return std::ranges::all_of(next.placement.ranges, [&](const Placement::Range& range) {
    if (range.since == next.epoch) return true;
    const MachineId machine = range.worker.machine;
    if (!before.started() || before.member(machine).worker_group.incarnation !=
                                 next.member(machine).worker_group.incarnation)
      return false;
    for (BlockId block = range.blocks.first; block < range.blocks.end;) {
      const Placement::Range& was = before.placement.find(block);
      if (was.worker != range.worker || was.since != range.since) return false;
      block = was.blocks.end;
    }
    return true;
  });
}

bool places_blocks_only_in_the_launch(const Record& record) {
  return std::ranges::all_of(record.view->placement.ranges, [&](const Placement::Range& range) {
    return may_work_for(record.launch,
                        record.view->member(range.worker.machine).worker_group.ticket);
  });
}

bool waits_only_if_none_may_work(const Record& record) {
  return !record.view->awaits_word() || !record.has_saved_work() || record.start_over ||
         count_able_to_work(record, *record.view) == 0;
}

bool keeps_no_work_of_another_launch(const Record& before, const Record& next) {
  return next.launch == before.launch ||
         (!next.commit && next.view != before.view && next.view->rolled_back == next.view->epoch);
}

bool keeps_every_schedule(const Record& before, const Record& next) {
  return std::ranges::all_of(before.schedules, [&](const auto& entry) {
    const auto kept = next.schedules.find(entry.first);
    return kept != next.schedules.end() && to_bytes(kept->second) == to_bytes(entry.second);
  });
}

}  // namespace

void require_valid_successor(const Record& before, const Record& next, std::uint32_t block_count,
                             bool slides) {
  if (!before.view) return;
  BW_REQUIRE(!before.outcome && next.run == before.run);
  BW_REQUIRE(committed_round_never_falls(before, next));
  if (is_new_lineage(before, next)) BW_REQUIRE(begins_lineage_from_one_commit(before, next));
  BW_REQUIRE(sets_aside_only_what_is_ahead(before, next));
  BW_REQUIRE(counters_rise_with_each_change(before, next));
  BW_REQUIRE(lasting_commit_is_of_this_history(next));
  BW_REQUIRE(copies_follow_each_other(before, next));
  BW_REQUIRE(keeps_the_folder_of_its_copies(before, next));
  BW_REQUIRE(keeps_every_schedule(before, next));
  BW_REQUIRE(keeps_no_work_of_another_launch(before, next));
  if (is_new_commit(before, next)) {
    BW_REQUIRE(next.commit->generation == before.generation);
    BW_REQUIRE(covers_each_block_once(*next.commit, block_count));
    BW_REQUIRE(has_enough_holders(*next.commit, before));
  }
  if (next.view != before.view) {
    BW_REQUIRE(admits_an_incarnation_once(*before.view, *next.view));
    BW_REQUIRE(leaves_no_last_replica(before, next));
    BW_REQUIRE(places_each_block_on_a_live_worker(*next.view, block_count));
    BW_REQUIRE(places_blocks_only_in_the_launch(next));
    BW_REQUIRE(waits_only_if_none_may_work(next));
    BW_REQUIRE(restores_each_block_that_moves(*before.view, *next.view) || slides);
  }
}

}  // namespace bw
