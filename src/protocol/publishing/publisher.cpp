#include "protocol/publishing/publisher.hpp"

#include <fmt/format.h>

#include <blockwork/detail/draft_withdrawn.hpp>
#include <ranges>

namespace bw {

using Answer = RoleLease::Answer;

void refuse_if_superseded(const Output& output, const Bytes& summary) {
  if (output.is_published(summary) || !output.is_occupied()) return;
  throw OutputSuperseded(
      output.path() +
      " is no longer what this call wrote; move it away and resume. Or, to compute all "
      "jobs again and replace it: blockwork resume --from-start. Give each job a path of its own");
}

RoleLease::Role Publisher::role_in(RunId run) {
  return {fmt::format("publisher-{:016x}", run.value)};
}

std::optional<Publisher::Finding> Publisher::why_void(const RoleLease& lease, Epoch epoch) {
  for (const RoleLease::Entry& entry : lease.entries()) {
    const Note note = note_of(entry);
    if (note.epoch == epoch && note.finding >= Finding::void_result) return note.finding;
  }
  return std::nullopt;
}

Publisher::Publisher(Job job, std::uint64_t process, Attempts& attempts, Registers& registers,
                     PublisherHost& host)
    : job_(std::move(job)),
      attempts_(attempts),
      host_(host),
      lease_(registers, role_in(job_.run), job_.machine, process),
      editions_(registers, job_.editions),
      has_head_start_(job_.is_first_holder && !attempts.own().empty()) {}

Publisher::Status Publisher::step() {
  switch (stage_) {
    case Stage::looking:
      return look();
    case Stage::claiming:
      return claim();
    case Stage::recalling:
      return recall();
    case Stage::confirming:
      return confirm();
    case Stage::recording:
      return record();
    case Stage::failing:
      return fail();
    case Stage::reporting:
      return report();
    case Stage::delivering:
      return deliver();
    default:
      return work();
  }
}

Publisher::Status Publisher::look() {
  if (!refresh()) return Status::unanswered;
  const Epoch latest = lease_.entries().empty() ? Epoch() : note_of(lease_.entries().back()).epoch;
  if (latest > job_.epoch) return Status::started_again;
  if (why_void()) return Status::void_result;
  if (loss_reported_at_ && lease_.is_held() &&
      host_.now() - *loss_reported_at_ < Timeouts::holders_timeout)
    return Status::waiting;

  const bool is_published = publication() != nullptr;
  if (!repeats_) repeats_ = job_.is_late && is_published;
  if (is_published && !*repeats_) return Status::not_needed;
  // The claim below fails if anybody has published since this was asked. And the answer counts only
  // if nobody has claimed the role meanwhile, since that launcher may not have finished.
  if (is_published && lease_.is_done() && host_.may_have_gone_on()) {
    return lease_.refresh(host_.now()) == Answer::no ? Status::not_needed : Status::waiting;
  }
  const bool is_free = latest < job_.epoch ? job_.is_first_holder : lease_.is_done();
  if (!is_free && !lease_.has_lapsed(host_.now()) && !takes_role_back()) return Status::waiting;
  if (is_published && !limit_replacing()) return Status::unanswered;
  if (is_published && !finds_no_later_file()) return Status::waiting;
  attempts_.begin(job_.epoch);
  return go_to(Stage::claiming);
}

// The writer would refuse such a file too, but its pieces may be gone by now. A refusal counts only
// if nobody has claimed the role meanwhile, and so perhaps published a draft that is news here.
bool Publisher::finds_no_later_file() try {
  const std::vector<Bytes> summaries = note_of(*publication()).summaries;
  for (std::size_t i = 0; i < summaries.size(); ++i) {
    const Output& output = *attempts_.outputs().at(i);
    if (!output.may_take_name()) refuse_if_superseded(output, summaries[i]);
  }
  return true;
} catch (const JobFailed&) {
  if (lease_.refresh(host_.now()) == Answer::no) throw;
  return false;
}

// A writer that followed the log has little left to do, whereas its successor begins with nothing.
// So if it was only slow, and has not been fenced, it takes the role back, but only once.
bool Publisher::takes_role_back() {
  if (!std::exchange(has_head_start_, false)) return false;
  if (!attempts_.is_own_fenced()) return true;
  give_way();
  return false;
}

// No other attempt may be begun until this is answered, since the claim may have been made.
Publisher::Status Publisher::claim() {
  const Answer answer = lease_.try_take(host_.now(), to_bytes(Note{job_.epoch}));
  if (answer == Answer::unanswered) return Status::unanswered;
  if (answer == Answer::no) return go_to(Stage::looking);
  host_.renew(lease_.renewal());
  return go_to(Stage::fencing);
}

// The other attempts are fenced by now, so the log has every draft that can have taken a name.
Publisher::Status Publisher::recall() {
  return limit_replacing() ? go_to(Stage::writing) : Status::unanswered;
}

bool Publisher::limit_replacing() {
  const Outputs& outputs = attempts_.outputs();
  const std::vector<Edition> found = editions_found(outputs);
  if (!outputs.empty() && !editions_.note(found)) return false;
  for (std::size_t i = 0; i < outputs.size(); ++i) {
    Replaceable replaceable = editions_.replaceable_at(found[i], is_published());
    if (is_published()) replaceable.summary = note_of(*publication()).summaries.at(i);
    outputs[i]->allow(replaceable);
  }
  return true;
}

Publisher::Status Publisher::work() {
  try {
    if (stage_ == Stage::fencing) {
      attempts_.fence_others(job_.epoch);
      return go_to(Stage::recalling);
    }
    if (stage_ == Stage::writing) {
      host_.write(attempts_.own(), keep_what_is_published());
      host_.seal();
      return go_to(Stage::confirming);
    }
    host_.publish();
    return go_to(Stage::delivering);
  } catch (const detail::PieceLost& loss) {
    failure_ = std::current_exception();
    finding_ = assess_loss();
    // The wait for a stripe outlasts a claim, so the other holder has had its turn. It is for the
    // coordinator to tell whether the commit needs that stripe too.
    if (finding_ != Finding::none && dynamic_cast<const StripeLost*>(&loss) != nullptr)
      finding_ = Finding::holder_lost;
    return go_to(Stage::failing);
  } catch (const detail::DraftWithdrawn&) {
    // Two jobs may each have withdrawn the other's draft. The next try fails if the other has won.
    constexpr int max_times_withdrawn = 8;
    if (++times_withdrawn_ <= max_times_withdrawn) return give_way();
    failure_ = std::current_exception();
    return go_to(Stage::failing);
  } catch (const JobFailed&) {
    failure_ = std::current_exception();
    return go_to(Stage::failing);
  }
}

// Only the ledger says whether this run has been published. A file under the output's name may be
// an earlier run's. One to which `finish` has added is written again, since that is to run again.
std::vector<bool> Publisher::keep_what_is_published() {
  const Outputs& outputs = attempts_.outputs();
  std::vector<bool> is_kept(outputs.size());
  const RoleLease::Entry* done = publication();
  if (done == nullptr) return is_kept;
  const std::vector<Bytes> summaries = note_of(*done).summaries;
  for (std::size_t i = 0; i < outputs.size(); ++i) {
    is_kept[i] =
        outputs[i]->is_published(summaries.at(i)) && !outputs[i]->was_amended(summaries[i]);
    if (is_kept[i]) outputs[i]->set_summary(summaries[i]);
  }
  return is_kept;
}

// Safety does not rest on the look at the role. It spares a second copy where the successor has
// another disk, and so cannot fence this launcher.
Publisher::Status Publisher::confirm() {
  std::vector<Edition> drafts;
  for (const auto& output : attempts_.outputs())
    std::ranges::move(output->drafts(), std::back_inserter(drafts));
  if (!drafts.empty() && !editions_.note({}, drafts)) return Status::unanswered;
  if (!refresh()) return Status::unanswered;
  if (lease_.is_held()) return go_to(Stage::publishing);
  return has_head_start_ ? go_to(Stage::looking) : give_way();
}

// The program may add to the outputs, so this follows every publication, also a second one by the
// same launcher.
Publisher::Status Publisher::deliver() {
  try {
    host_.deliver();
    return go_to(Stage::recording);
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    return go_to(Stage::failing);
  }
}

void Publisher::run_unhurried(const std::function<void()>& finish) {
  if (lease_.is_held()) host_.renew(lease_.renewal().while_alive());
  std::exception_ptr failure;
  try {
    finish();
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  if (lease_.is_held()) host_.renew(lease_.renewal());
  if (failure) std::rethrow_exception(failure);
}

Answer Publisher::confirm_role() {
  if (!refresh()) return Answer::unanswered;
  return lease_.is_held() ? Answer::yes : Answer::no;
}

Publisher::Status Publisher::record() {
  Note note{job_.epoch};
  for (const auto& output : attempts_.outputs()) note.summaries.push_back(output->summary());
  const Answer answer = lease_.try_finish(host_.now(), to_bytes(note));
  if (answer == Answer::unanswered) return Status::unanswered;
  return answer == Answer::yes ? Status::published : give_way();
}

// A launcher that has been replaced, or whose attempt a stalled one has fenced, is not to blame.
Publisher::Status Publisher::fail() {
  if (!refresh()) return Status::unanswered;
  if (lease_.is_held() && !attempts_.is_own_fenced()) {
    if (finding_ == Finding::none) std::rethrow_exception(failure_);
    return go_to(Stage::reporting);
  }
  // A stalled launcher fences once. But a run with another ledger does so at each of its own tries.
  // Each try doubles the time for which the other holder then waits.
  constexpr int max_times_fenced = 4;
  if (lease_.is_held() && ++times_fenced_ > max_times_fenced) {
    throw JobFailed(
        "another run keeps removing this one's draft of the output: another append, a copy of the "
        "job's directory, "
        "or machines with the same secret and another ledger. Stop that one, and resume this");
  }
  return give_way();
}

// The piece may only be out of this machine's sight, so the other holder gets its turn first. After
// a publication all pieces are gone, and the program may have moved on.
Publisher::Finding Publisher::assess_loss() const {
  if (!job_.may_run_again || publication() != nullptr) return Finding::none;
  const bool is_confirmed =
      std::ranges::any_of(lease_.entries(), [&](const RoleLease::Entry& entry) {
        const Note note = note_of(entry);
        return note.epoch == job_.epoch && note.finding == Finding::piece_lost &&
               (entry.machine != job_.machine || loss_reported_at_);
      });
  return is_confirmed || !job_.has_other_holder ? Finding::void_result : Finding::piece_lost;
}

// The entry follows this launcher's own claim, or is not made at all.
Publisher::Status Publisher::report() {
  const Answer answer = lease_.try_take(host_.now(), to_bytes(Note{job_.epoch, {}, finding_}));
  if (answer == Answer::unanswered) return Status::unanswered;
  if (answer == Answer::yes) loss_reported_at_ = host_.now();
  return give_way();
}

Publisher::Status Publisher::give_way() {
  finding_ = Finding::none;
  has_head_start_ = false;
  host_.renew(std::nullopt);
  host_.drop_writers();
  attempts_.drop_own();
  return go_to(Stage::looking);
}

Publisher::Status Publisher::go_to(Stage stage) {
  stage_ = stage;
  return Status::working;
}

bool Publisher::read_to_the_end(RoleLease& lease, const std::function<Time()>& now) {
  Answer answer = lease.refresh(now());
  while (answer == Answer::yes && lease.is_done()) answer = lease.refresh(now());
  return answer != Answer::unanswered;
}

std::optional<std::vector<Bytes>> Publisher::published_summaries(Registers& registers, RunId run,
                                                                 const Outputs& outputs) {
  RoleLease lease(registers, role_in(run), "", 0);
  if (!read_to_the_end(lease, [] { return Time(); })) return std::nullopt;
  std::vector<Bytes> summaries;
  Epoch epoch;
  for (const RoleLease::Entry& entry : lease.entries()) {
    if (!entry.is_done) continue;
    Note note = note_of(entry);
    if (std::exchange(epoch, note.epoch) != note.epoch) summaries.clear();
    for (std::size_t i = 0; i < std::min(outputs.size(), summaries.size()); ++i) {
      if (outputs[i]->is_published(summaries[i])) note.summaries.at(i) = summaries[i];
    }
    summaries = std::move(note.summaries);
  }
  return summaries;
}

const RoleLease::Entry* Publisher::publication() const {
  for (const RoleLease::Entry& entry : lease_.entries() | std::views::reverse) {
    if (entry.is_done && note_of(entry).epoch == job_.epoch) return &entry;
  }
  return nullptr;
}

std::string Publisher::machine() const {
  if (const RoleLease::Entry* done = publication()) return done->machine;
  return lease_.entries().empty() ? "" : lease_.entries().back().machine;
}

}  // namespace bw
