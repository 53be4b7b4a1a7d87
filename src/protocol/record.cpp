#include "protocol/record.hpp"

#include <algorithm>

namespace bw {

bool can_follow(const Record& record, const Record& seen) {
  if (record.version < seen.version || !record.lineage.extends(seen.lineage)) return false;
  // The operator may have dropped the last save since, but cannot have brought it back.
  return record.lineage.saves > seen.lineage.saves || !record.commit || seen.commit != nullptr;
}

std::optional<MachineId> View::find(std::string_view name) const {
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i].node.name == name) return MachineId(i);
  }
  return std::nullopt;
}

std::optional<MachineId> View::find_alive(IncarnationId incarnation) const {
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i].alive && members[i].worker_group.incarnation == incarnation) return MachineId(i);
  }
  return std::nullopt;
}

std::vector<const Member*> View::sample() const {
  constexpr std::size_t max_size = 16;
  std::vector<const Member*> sample(std::min(members.size(), max_size));
  for (std::size_t i = 0; i < sample.size(); ++i)
    sample[i] = &members[i * members.size() / sample.size()];
  return sample;
}

std::size_t View::count_alive() const { return std::ranges::count(members, true, &Member::alive); }

bool View::has_left(NodeInstanceId node) const {
  return std::ranges::any_of(
      members, [&](const Member& one) { return one.has_left && one.node.instance == node; });
}

const Shard& Commit::log(LogId id) const {
  static const Shard empty;
  if (id == main_log) return output;
  return stripes.contains(id) ? stripes.at(id) : empty;
}

std::vector<const Shard*> Commit::logs() const {
  std::vector<const Shard*> all;
  if (output.manifest != Hash()) all.push_back(&output);
  for (const auto& [id, stripe] : stripes) all.push_back(&stripe);
  return all;
}

std::vector<const Shard*> Commit::parts() const {
  std::vector<const Shard*> all = logs();
  for (const Shard& shard : shards) all.push_back(&shard);
  return all;
}

std::vector<const Shard*> SetAside::parts() const {
  std::vector<const Shard*> all;
  for (const auto& commit : commits) std::ranges::copy(commit->parts(), std::back_inserter(all));
  return all;
}

std::shared_ptr<const Commit> SetAside::find(Generation generation) const {
  const auto found = std::ranges::find(commits, generation, &Commit::generation);
  return found != commits.end() ? *found : nullptr;
}

std::shared_ptr<const Commit> SetAside::find_lasting(Generation generation) const {
  return SetAside{lasting}.find(generation);
}

void validate(const Record& record) {
  const auto check = [](bool holds) {
    if (!holds) throw Malformed("the ledger's record contradicts itself");
  };
  check(record.view != nullptr && record.start_over <= as_new_job);
  const View& view = *record.view;
  check(!view.awaits_word() || view.placement.ranges.empty());
  BlockId covered;
  for (const Placement::Range& run : view.placement.ranges) {
    check(run.blocks.first == covered && run.blocks.end > covered && run.since <= view.epoch);
    check(run.worker.machine.value < view.members.size());
    const Member& member = view.member(run.worker.machine);
    check(member.alive && run.worker.slot < member.worker_group.ports.size());
    covered = run.blocks.end;
  }
  const auto check_shard = [&](const Shard& shard) {
    for (const MachineId holder : shard.holders) check(holder.value < view.members.size());
    for (const BlockRange& range : shard.blocks) {
      check(range.first < range.end && (range.end - 1 <= covered || view.awaits_word()));
    }
  };
  if (record.commit) std::ranges::for_each(record.commit->shards, check_shard);
  if (record.commit) check_shard(record.commit->output);
  if (record.outcome) check_shard(record.outcome->log);
  for (const auto& commit : record.set_aside.commits) check(commit != nullptr);
  for (const Shard* part : record.set_aside.parts()) check_shard(*part);
  const auto check_stripes = [&](const Stripes& stripes) {
    check(!stripes.contains(main_log));
    for (const auto& [id, stripe] : stripes) check_shard(stripe);
  };
  if (record.commit) check_stripes(record.commit->stripes);
  if (record.outcome) check_stripes(record.outcome->stripes);
  check((!record.lasting || record.commit) &&
        (record.set_aside.lasting.empty() || !record.set_aside.empty()));
  std::vector copies = record.set_aside.lasting;
  if (record.lasting) copies.push_back(record.lasting);
  for (const auto& lasting : copies) {
    check(lasting != nullptr);
    for (const Shard* part : lasting->parts()) {
      check_shard(*part);
      check(lasting->copy.indexes.contains(part->manifest));
    }
  }
  for (const Incident& incident : record.health.incidents) check(incident.site.has_value());
  for (const auto& [machine, history] : record.health.machines) {
    check(history.last.site || history.last.kind != Incident::Kind::hung);
  }
}

Record decode_record(const Bytes& bytes) {
  auto record = from_bytes<Record>(bytes);
  validate(record);
  return record;
}

std::vector<const Shard*> missing_parts(const CoordinatorStatus& status, const Commit& commit) {
  std::vector<const Shard*> parts = commit.parts();
  std::erase_if(
      parts, [&](const Shard* part) { return !status.missing_manifests.contains(part->manifest); });
  return parts;
}

}  // namespace bw
