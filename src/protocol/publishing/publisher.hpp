#pragma once

// Decides which holder of a finished job's log publishes its outputs and delivers its result.
//
// A holder begins an attempt, claims the role of publisher in the ledger, fences all other
// attempts, seals every output, publishes them, gives the program its result, and then records in
// the ledger that it is done. An attempt exists before its claim, so whoever claims later finds it
// and fences it. Only the latest claim can be recorded as done. So once the ledger says that the
// job is published, no earlier attempt can take effect any more. What an attempt may replace is for
// edition_log.hpp to say.
//
// If a staged piece is lost, the result may be declared void instead, by an entry in the same
// chain. It may be too if its holders are gone (onlooker.hpp). So a result is either published
// or computed again, and every machine learns which.

#include <blockwork/detail/piece_lost.hpp>
#include <exception>

#include "protocol/publishing/attempts.hpp"
#include "protocol/publishing/edition_log.hpp"
#include "protocol/role_lease.hpp"

namespace bw {

// What a publisher needs of its launcher. The calls block.
class PublisherHost {
 public:
  virtual ~PublisherHost() = default;

  virtual Time now() = 0;
  // Has this ticked, beside whatever else the launcher does, in place of the last.
  virtual void renew(std::optional<LeaseRenewal> renewal) = 0;

  // The first writes what is left of the log into the attempt, but for the outputs that are to be
  // kept as they are. The second seals all others, and the third gives them their names. They throw
  // JobFailed.
  virtual void write(const std::string& attempt, const std::vector<bool>& is_kept) = 0;
  virtual void seal() = 0;
  virtual void publish() = 0;
  virtual void drop_writers() = 0;
  virtual void deliver() = 0;  // gives the program its result

  // Whether the program may go on to its next job, which could read or replace the outputs.
  // deliver() makes it so in a program that has several.
  virtual bool may_have_gone_on() = 0;
};

// No holder of a stripe gives its next piece. Unlike a staged piece, that may be all that is lost.
struct StripeLost : detail::PieceLost {
  using PieceLost::PieceLost;
};

// An output's name has another file than the one that the ledger's summary describes.
struct OutputSuperseded : JobFailed {
  using JobFailed::JobFailed;
};

// The one check of a job that has been published, before the program goes past it again.
void refuse_if_superseded(const Output& output, const Bytes& summary);

class Publisher {
 public:
  struct Job {
    std::string machine;
    Epoch epoch;  // of the record that has the outcome. It differs after a new start of the job.
    bool is_first_holder = false;
    // The launcher was started after the job had ended. If that has been published too, the user
    // wants the result again here, with any output that is missing.
    bool is_late = false;
    RunId run{};
    bool may_run_again = false;  // if a piece is lost
    bool has_other_holder = false;
    EditionLog::Job editions{};
  };
  enum class Status : std::uint8_t {
    working,
    waiting,        // for another machine
    unanswered,     // by the ledger
    published,      // by this launcher
    not_needed,     // it has been published by another
    started_again,  // a later run of the job is being published
    void_result,    // it will never be published, and the job must run again
  };

  enum class Finding : std::uint8_t {
    none,
    piece_lost,
    void_result,  // for a lost piece, which the commit may cover too
    holder_lost,  // the result is void as well, but the commit is sound
  };

  struct Note {
    Epoch epoch;
    std::vector<Bytes> summaries{};  // of the outputs, once it is done
    Finding finding = Finding::none;
  };

  static Note note_of(const RoleLease::Entry& entry) { return from_bytes<Note>(entry.note); }
  // Why the result of that epoch is void, if it is.
  static std::optional<Finding> why_void(const RoleLease& lease, Epoch epoch);
  std::optional<Finding> why_void() const { return why_void(lease_, job_.epoch); }
  // Epochs begin again in each run, and registers may outlast the records beside them.
  static RoleLease::Role role_in(RunId run);

  // `process` is a random number.
  Publisher(Job job, std::uint64_t process, Attempts& attempts, Registers& registers,
            PublisherHost& host);

  // Takes one step. Call it until the status is one of the last four, and then clean up. Throws
  // JobFailed if the output cannot be written here, and the other holder then tries.
  Status step();

  // For the files that the program writes while it is given its result: whether this launcher still
  // has the role.
  RoleLease::Answer confirm_role();
  // For the program's own `finish`, within the host's deliver(). It shows no progress, and however
  // long it takes, that is not a fault. The rest of the delivery must get on, like any other work.
  void run_unhurried(const std::function<void()>& finish);

  bool is_published() const { return publication() != nullptr; }  // as far as it has read
  // The machine that has published the job, or else the last to try. Empty if none has.
  std::string machine() const;

  // The outputs' summaries in the ledger's latest publication. Nothing if it does not answer.
  // Holders with disks of their own each publish a copy, so one that describes the file here is
  // taken from any publication of the same result.
  static std::optional<std::vector<Bytes>> published_summaries(Registers& registers, RunId run,
                                                               const Outputs& outputs);

 private:
  enum class Stage : std::uint8_t {
    looking,
    claiming,
    fencing,
    recalling,
    writing,
    confirming,
    publishing,
    delivering,
    recording,
    failing,
    reporting,
  };

  const RoleLease::Entry* publication() const;  // the latest of this run, if any
  bool refresh() {
    return read_to_the_end(lease_, [&] { return host_.now(); });
  }
  static bool read_to_the_end(RoleLease& lease, const std::function<Time()>& now);

  Status look();
  bool finds_no_later_file();
  bool takes_role_back();
  Status claim();
  Status recall();
  bool limit_replacing();
  Status work();
  Status confirm();
  Status deliver();
  Status record();
  Status fail();
  Finding assess_loss() const;
  Status report();
  Status give_way();
  Status go_to(Stage stage);
  std::vector<bool> keep_what_is_published();

  const Job job_;
  Attempts& attempts_;
  PublisherHost& host_;
  RoleLease lease_;
  EditionLog editions_;
  bool has_head_start_;
  Stage stage_ = Stage::looking;
  std::optional<bool> repeats_;  // known once the ledger has answered
  std::exception_ptr failure_;
  Finding finding_ = Finding::none;  // of `failure_`
  std::optional<Time> loss_reported_at_;
  int times_fenced_ = 0;     // while it had the role
  int times_withdrawn_ = 0;  // by other jobs
};

}  // namespace bw
