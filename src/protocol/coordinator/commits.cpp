// A commit: ask how far the blocks have come, announce the cut, see that every part gets two
// holders, and only then swap the ledger.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr double share_of_run_for_commits = 0.02;
constexpr Duration least_commit_cost = 20ms;
constexpr Duration commit_cost_for_each_machine = 1ms;
constexpr std::uint64_t least_bytes_to_time = 4 << 20;
constexpr Duration between_holder_updates = 500ms;

}  // namespace

// None if no commit can be made. A job that never had a second machine keeps a copy to resume from,
// but one that has lost all but one must not replace a commit that has two copies.
std::size_t Coordinator::copies_needed(std::size_t keepers) const {
  if (keepers >= 2) return 2;
  return view().members.size() == 1 && context_.settings.machines == 1 ? keepers : 0;
}

std::optional<Record> Coordinator::commit(Copies& copies, const std::optional<Progress>& total) {
  if (!total) return std::nullopt;
  if (cut_.stage != Cut::Stage::saving) {
    agree_on_cut(copies, *total);
    return std::nullopt;
  }
  const std::size_t needed = copies_needed(copies.keepers());
  if (needed == 0) return std::nullopt;
  // A cut of `--commit N` is announced up to N rounds ahead. Only a new generation can drop it.
  if (context_.settings.commit_every > 1 && !cut_.urgent && total->slowest < cut_.round &&
      !total->finished && is_asked_to_save()) {
    context_.host.note("cut-dropped", "for an earlier one, since the job is about to be stopped");
    Record next = record();
    next.generation = next.generation + 1;
    return next;
  }

  std::optional<Commit> commit = secure_cut(copies, needed);
  if (!commit) return std::nullopt;

  // Until the last block reached the cut the job was simply running, so only the copying is timed.
  // Writing the first copy took about as long.
  if (const std::uint64_t bytes = largest_state_bytes(); bytes >= least_bytes_to_time) {
    save_seconds_per_byte_ =
        2 * Seconds(context_.now - *copying_since_).count() / static_cast<double>(bytes);
  }
  context_.host.note("commit", fmt::format("round {}", cut_.round.value));
  Record next = record();
  next.generation = next.generation + 1;
  next.commit = std::make_shared<Commit>(std::move(*commit));
  next.replayed = false;
  ++next.tally.commits;
  if (cut_.hold) move_blocks(next);
  return next;
}

// Takes at most one step toward announcing a cut.
void Coordinator::agree_on_cut(const Copies& copies, const Progress& total) {
  using Stage = Cut::Stage;
  if (cut_.stage == Stage::asking) {
    if (!total.limit) return;
    cut_.stage = Stage::saving;
    cut_.round = *total.limit;
    return context_.host.note("cut", fmt::format("after round {}", cut_.round.value));
  }
  if (!roll_.absences(view()).silent.empty()) return;
  const bool can_save = copies_needed(copies.keepers()) > 0;
  cut_.stage = can_save ? Stage::none : Stage::never;
  cut_.hold = can_save && move_pays(total);
  if (cut_.hold || (can_save && commit_is_due(copies, total))) cut_.stage = Stage::asking;
  cut_.urgent = cut_.stage == Stage::asking && is_asked_to_save();
}

// The announced cut, once every part has enough holders. Until then it sends for copies.
std::optional<Commit> Coordinator::secure_cut(Copies& copies, std::size_t needed) {
  Commit commit{record().generation, cut_.round, needed > 1, {}};
  bool all_saved = true;
  bool all_secure = true;
  for (const auto& [machine, report] : current_reports()) {
    all_saved = all_saved && report.parts;
    for (std::size_t index = 0; report.parts && index < report.parts->size(); ++index) {
      Part& part = commit.parts.emplace_back((*report.parts)[index]);
      all_secure =
          copies.secure(part, needed, machine, {index, report.parts->size()}) && all_secure;
    }
  }
  if (all_saved && !copying_since_) copying_since_ = context_.now;
  return all_saved && all_secure ? std::optional(std::move(commit)) : std::nullopt;
}

bool Coordinator::is_asked_to_save() const {
  for (const auto& [name, contact] : roll_.contacts()) {
    if (roll_.present(contact) && contact.report->save_soon &&
        contact.report->version == record().version) {
      return true;
    }
  }
  return false;
}

bool Coordinator::commit_is_due(const Copies& copies, const Progress& total) const {
  const auto& commit = record().commit;
  if (total.finished) return false;
  if (context_.settings.commit_every > 0 || (!commit && !context_.plan.rereadable)) return true;
  if (is_asked_to_save()) return true;
  if (total.recovering || total.slowest <= (commit ? commit->round : Round())) return false;
  if (commit && std::ranges::any_of(commit->parts, [&](const Part& part) {
        return copies.holders(part.manifest).empty();
      })) {
    return true;  // some blocks live only in memory
  }
  return context_.now - saved_at_ >=
         std::min<Seconds>(commit_cost() / share_of_run_for_commits, pace::longest_without_commit);
}

Coordinator::Seconds Coordinator::commit_cost() const {
  return least_commit_cost + commit_cost_for_each_machine * view().count_alive() +
         Seconds(save_seconds_per_byte_ * static_cast<double>(largest_state_bytes()));
}

std::uint64_t Coordinator::largest_state_bytes() const {
  std::uint64_t largest = 0;
  for (const auto& [machine, report] : current_reports()) {
    largest = std::max(largest, report.progress.state_bytes);
  }
  return largest;
}

std::optional<Record> Coordinator::repair(Copies& copies) {
  if (!record().commit) return std::nullopt;
  // A machine that is still checking its disk may yet turn up a copy that seems to be missing.
  const bool any_is_checking = std::ranges::any_of(view().members, [&](const Member& member) {
    const Contact& contact = roll_.of(member);
    return member.alive && roll_.present(contact) && contact.report->checking;
  });
  if (!any_is_checking && roll_.absences(view()).settled) {
    for (const Part& part : record().commit->parts) copies.repair(part);
  }

  if (context_.now - holders_updated_at_ < between_holder_updates) return std::nullopt;
  std::shared_ptr<const Commit> updated = with_holders(record().commit, copies);
  if (updated == record().commit) return std::nullopt;
  holders_updated_at_ = context_.now;
  context_.host.note("repair", "more machines hold copies of the last commit");
  Record next = record();
  next.commit = std::move(updated);
  return next;
}

std::shared_ptr<const Commit> with_holders(const std::shared_ptr<const Commit>& commit,
                                           const Copies& copies) {
  std::shared_ptr<Commit> updated;
  for (std::size_t i = 0; commit && i < commit->parts.size(); ++i) {
    const Part& part = commit->parts[i];
    const std::vector<MachineId>& holders = copies.holders(part.manifest);
    if (std::ranges::includes(part.holders, holders)) continue;
    if (!updated) updated = std::make_shared<Commit>(*commit);
    // Those that are away stay listed, since they may come back with their copies.
    updated->parts[i].holders.clear();
    std::ranges::set_union(part.holders, holders, std::back_inserter(updated->parts[i].holders));
  }
  return updated ? updated : commit;
}

}  // namespace bw
