// A commit: ask how far the blocks have come, announce the cut, see that every part gets two
// holders, and only then swap the ledger.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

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
  if (cut().stage != Cut::Stage::saving) {
    agree_on_cut(copies, *total);
    return std::nullopt;
  }
  const std::size_t needed = copies_needed(copies.keepers());
  if (needed == 0) return std::nullopt;
  // A cut of `--commit N` is announced up to N rounds ahead, and one between windows up to a window
  // ahead. Only a new generation can drop it.
  const bool is_too_far_to_stop = context_.settings.commit_every > 1 && !cut().urgent &&
                                  total->slowest < cut().round && !total->finished &&
                                  is_asked_to_save();
  if (is_too_far_to_stop ||
      (cut().between_windows && checkpoints_.is_overtaken(checkpoint_situation(copies), *total))) {
    context_.host.note("cut-dropped",
                       is_asked_to_save()
                           ? "for an earlier one, since the job is about to be stopped"
                           : "for an earlier one, since the window is too long");
    Record next = record();
    next.generation = next.generation + 1;
    return next;
  }
  // Blocks cannot be told to wait at a checkpoint that some may be passing. On a slow machine, the
  // end of the next window is far off.
  if (cut().between_windows && !cut().hold && move_pays() && !total->window_end) {
    context_.host.note("cut-dropped", "for one at which blocks can move");
    Record next = record();
    next.generation = next.generation + 1;
    return next;
  }
  if (!cut().urgent && is_asked_to_save()) checkpoints_.hurry();

  std::optional<Commit> commit = secure_cut(copies, needed, *total);
  if (!commit) return std::nullopt;

  context_.host.note("commit", fmt::format("round {}", cut().round.value));
  Record next = record();
  next.generation = next.generation + 1;
  next.commit = std::make_shared<Commit>(std::move(*commit));
  next.replayed = false;
  ++next.tally.commits;
  if (cut().hold) move_blocks(next);
  return next;
}

// Takes at most one step toward announcing a cut.
void Coordinator::agree_on_cut(const Copies& copies, const Progress& total) {
  if (cut().stage == Cut::Stage::asking) {
    if (!total.limit) return;
    checkpoints_.on_answers(*total.limit);
    return context_.host.note("cut", fmt::format("after round {}", cut().round.value));
  }
  if (!roll_.absences(view()).silent.empty()) return;
  CheckpointDriver::Situation situation = checkpoint_situation(copies);
  situation.to_move = situation.can_save && move_pays();
  checkpoints_.consider(situation, total);
}

CheckpointDriver::Situation Coordinator::checkpoint_situation(const Copies& copies) const {
  const auto& commit = record().commit;
  const auto has_no_replica = [&](const Part& part) {
    return copies.holders(part.manifest).empty();
  };
  return {.can_save = copies_needed(copies.keepers()) > 0,
          .required = context_.settings.commit_every > 0 || (!commit && !context_.plan.rereadable),
          .urgent = is_asked_to_save(),
          .at_risk = commit && std::ranges::any_of(commit->parts, has_no_replica),
          .has_windows = context_.plan.has_windows(),
          .committed = commit ? commit->round : Round(),
          .size = checkpoint_size()};
}

// The announced cut, once every part has enough holders. Until then it sends for copies.
std::optional<Commit> Coordinator::secure_cut(Copies& copies, std::size_t needed,
                                              const Progress& total) {
  Commit commit{.generation = record().generation, .replicated = needed > 1};
  bool all_saved = total.window_end || !cut().between_windows;
  bool all_secure = true;
  std::uint64_t saved_bytes = 0;
  for (const auto& [machine, report] : current_reports()) {
    all_saved = all_saved && report.parts;
    saved_bytes = std::max(saved_bytes, report.saved_bytes);
    for (std::size_t index = 0; report.parts && index < report.parts->size(); ++index) {
      Part& part = commit.parts.emplace_back((*report.parts)[index]);
      all_secure =
          copies.secure(part, needed, machine, {index, report.parts->size()}) && all_secure;
    }
  }
  checkpoints_.on_progress(total, all_saved ? std::optional(saved_bytes) : std::nullopt);
  commit.round = cut().round;
  if (has_outputs()) {
    commit.output = output_.synced_through(commit.round, current_reports());
    std::ranges::sort(commit.output.holders);
    all_secure = all_secure && commit.output.holders.size() >= needed;
  }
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

CheckpointPolicy::Size Coordinator::checkpoint_size() const {
  std::uint64_t largest = 0;
  for (const auto& [machine, report] : current_reports()) {
    largest = std::max(largest, report.progress.state_bytes);
  }
  return {largest, view().count_alive()};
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
  if (!commit) return commit;
  const auto has_grown = [&](const Part& part) {
    return !std::ranges::includes(part.holders, copies.holders(part.manifest));
  };
  if (std::ranges::none_of(commit->parts, has_grown) && !has_grown(commit->output)) return commit;

  // Those that are away stay listed, since they may come back with their copies.
  const auto add_holders = [&](Part& part) {
    const std::vector<MachineId> listed = std::exchange(part.holders, {});
    std::ranges::set_union(listed, copies.holders(part.manifest), std::back_inserter(part.holders));
  };
  auto updated = std::make_shared<Commit>(*commit);
  std::ranges::for_each(updated->parts, add_holders);
  add_holders(updated->output);
  return updated;
}

}  // namespace bw
