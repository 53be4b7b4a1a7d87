#include "launcher/job_sequence.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>

#include "launcher/ledger_client.hpp"
#include "launcher/printing.hpp"
#include "protocol/timeouts.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

using Fate = SequenceDir::Fate;

// If the program itself is what kills its leaders, it must not be tried on every machine in turn.
constexpr int max_takeovers = 2;

// For as long as it lives, the launcher and the programs that it starts are told of another job.
class HandoverInForce {
 public:
  HandoverInForce(const Handover& handover, Handover afterwards)
      : afterwards_(std::move(afterwards)) {
    handover.put_in_environment();
  }
  HandoverInForce(const HandoverInForce&) = delete;
  ~HandoverInForce() { afterwards_.put_in_environment(); }

 private:
  Handover afterwards_;
};

std::optional<int> machines_alive(const LedgerPlace& place) {
  LedgerClient ledger(place);
  if (!ledger.refresh() || !ledger.latest().record) return std::nullopt;
  return static_cast<int>(ledger.latest().record->view->count_alive());
}

}  // namespace

JobSequence* JobSequence::of_this_process() {
  static const std::unique_ptr<JobSequence> sequence = [] {
    Handover handover = Handover::from_environment();
    const bool has_one = handover.node && !handover.sequence_dir.empty();
    return has_one ? std::make_unique<JobSequence>(std::move(handover)) : nullptr;
  }();
  return sequence.get();
}

JobSequence::JobSequence(Handover handover)
    : first_(std::move(handover)),
      dir_(first_.sequence_dir),
      process_(getpid()),
      machines_(first_.node->machines) {}

JobSequence::~JobSequence() {
  if (!heartbeats_.joinable()) return;
  if (getpid() != process_) {  // a child that the program forked has no such thread to wait for
    std::construct_at(&heartbeats_);
    return;
  }
  try {
    dir_.set(job_, Fate::ended);
  } catch (const std::exception& error) {
    say(error.what());
  }
}

std::optional<Bytes> JobSequence::take_turn(Hash identity, const detail::RunTurn& run) {
  if (std::exchange(has_failed_, true)) {
    throw BadInput("on separate machines, no job can follow one that has failed");
  }
  if (heartbeats_.joinable()) continue_to_next_job();
  ++job_;

  // Writing the outputs again would change the input of later jobs, unless there are none.
  if (!dir_.has_result(job_) || dir_.has(job_, Fate::ended)) {
    const Handover handover = handover_for(job_);
    const HandoverInForce in_force(handover, first_);
    run([&](Bytes result) {
      lead();
      machines_ = machines_alive(handover.node->ledger).value_or(machines_);
      unsaved_ = SavedResult{identity, machines_, std::move(result)};
      try {
        save(*unsaved_);
        unsaved_.reset();
      } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch): it may never be needed
      }
    });
  }
  std::optional<Bytes> saved;
  if (!heartbeats_.joinable()) {
    wait_for_leader();
    if (!has_ended_) saved = read_result(identity);
  }
  has_failed_ = false;
  return saved;
}

// The key keeps a late machine of one job from being heard in the next.
Handover JobSequence::handover_for(int job) const {
  Handover handover = first_;
  handover.sequence_dir.clear();
  if (job == 1) return handover;

  NodeOptions& node = *handover.node;
  const JobDir shared(dir_.of_job(job));
  node.dir = SequenceDir(node.dir).of_job(job);
  if (node.ledger.endpoints.empty()) node.ledger.dir = shared.ledger();
  node.ledger.key += fmt::format("-{}", job);
  node.machines = machines_;
  for (const fs::path& own : {fs::path(node.dir), shared.ledger(), shared.logs()}) {
    storage::claim_directory(own, node.share_with);
  }
  std::error_code ignored;  // as `blockwork node` does for the first job
  fs::create_directory_symlink(shared.logs(), JobDir(node.dir).logs(), ignored);
  const bool resumes = !handover.resume_dir.empty() && JobDir(node.dir).holds_job();
  handover.resume_dir = resumes ? node.dir : "";
  return handover;
}

void JobSequence::lead() {
  dir_.clear(job_, Fate::ended);
  dir_.send_heartbeat(job_, first_.node->name, 0);
  heartbeats_ = std::jthread([this, job = job_](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any woken;
    const auto is_stopped = [&] { return stop.stop_requested(); };
    for (std::uint64_t count = 1;
         !woken.wait_for(lock, stop, Timeouts::leader_heartbeat, is_stopped); ++count) {
      dir_.send_heartbeat(job, first_.node->name, count);
    }
  });
}

void JobSequence::continue_to_next_job() {
  if (const std::optional<SavedResult> saved = std::exchange(unsaved_, std::nullopt)) save(*saved);
  storage::claim_directory(dir_.of_job(job_ + 1), first_.node->share_with);
  dir_.set(job_, Fate::continued);
  heartbeats_ = {};
}

// Until the program has gone on or has ended, or this machine has become the leader.
void JobSequence::wait_for_leader() {
  std::pair<std::string, int> heard;  // the last heartbeat, and the takeovers so far
  Clock::time_point heard_at = Clock::now();
  while (!dir_.has(job_, Fate::continued)) {
    has_ended_ = dir_.has(job_, Fate::ended);
    if (has_ended_) return;
    const bool has_result = dir_.has_result(job_);  // first, since a leader saves it last
    const std::pair now(dir_.last_heartbeat(job_), dir_.takeovers(job_));
    if (std::exchange(heard, now) != now) heard_at = Clock::now();
    const bool is_vacant = heard.first.empty() && heard.second == 0;  // as after a resume
    if ((is_vacant || Clock::now() - heard_at > Timeouts::leader_takeover) && has_result &&
        dir_.claim_takeover(job_, heard.second + 1)) {
      say(fmt::format("the program goes on here after job {}, since no other machine runs it",
                      job_));
      lead();
      if (heard.second < max_takeovers) return;
      throw JobFailed(fmt::format("the program was killed on {} machines in turn after job {}",
                                  max_takeovers + 1, job_));
    }
    std::this_thread::sleep_for(Timeouts::next_job_poll(machines_));
  }
}

void JobSequence::save(const SavedResult& saved) const {
  const Bytes bytes = to_bytes(saved);
  replace_file(dir_.result_of(job_), to_bytes(hash_of(bytes), bytes).text(), Durable::yes);
}

Bytes JobSequence::read_result(Hash identity) {
  const fs::path path = dir_.result_of(job_);
  std::pair<Hash, Bytes> checked;
  try {
    checked = from_bytes<decltype(checked)>(Bytes::copy_of(read_file(path).value_or("")));
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): the hash does not match either
  }
  if (hash_of(checked.second) != checked.first) {
    throw JobFailed(
        fmt::format("{} is damaged; to compute it again: blockwork resume --from-start {}",
                    path.string(), dir_.path().string()));
  }
  auto saved = from_bytes<SavedResult>(checked.second);
  if (saved.identity != identity) {
    throw BadInput(fmt::format(
        "job {} in {} had another program, plan, arguments or input; restore them, or start again "
        "in another directory",
        job_, dir_.path().string()));
  }
  machines_ = saved.machines;
  return std::move(saved.result);
}

}  // namespace bw
