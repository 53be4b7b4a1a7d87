#pragma once

#include <set>

#include "launcher/resumption.hpp"
#include "launcher/shared_notes.hpp"

namespace bw {

// They follow its name in a refusal. Slurm's command tells this refusal from others by them.
inline constexpr std::string_view words_for_a_change =
    " has changed since the job began, and a resume would mix old and new";

// If it is 1, the user says that the job is as it was. It passes through a batch system.
// `resume --unchanged` sets it, and says why it is off by default.
inline constexpr const char* unchanged_variable = "BLOCKWORK_UNCHANGED";
bool is_said_to_be_unchanged();

// What one machine tells the others. With no `what`, it has found no change.
struct Change {
  std::string what;
  std::vector<detail::Dependency> notes{};  // empty if the others cannot compare them
};

// What a launch of the same job has left on this host.
struct EarlierLaunch {
  fs::path dependencies;
  std::string resume_command;
  std::string from_start_command;
  std::function<EarlierWork()> find_work;  // it may take seconds
  std::function<void(const Change&)> tell_others{};
  std::function<bool()> is_work_dropped{};  // that which the notes describe
  bool is_wiped = false;                    // a machine of this name took part, with another store
};

// Throws BadInput if the job has saved work, and one of its dependencies (detail/plan.hpp) has
// changed on this host or cannot be compared. Otherwise it notes those of this launch. It may fork,
// and must come before the outputs are prepared.
void check_dependencies(const PreparedJob& job);
void check_dependencies(const detail::Plan& plan, const EarlierLaunch& launch);

// The first call leaves a launch with --from-start to this one, which follows
// read_earlier_launches(). If the ledger still has saved work then, the launch becomes a plain
// resume, whose notes are dropped only if another machine has obeyed the option.
void check_dependencies_after_from_start(PreparedJob& job, const std::optional<Record>& record);

// For a job that has just become done. A file that appears from now on is not from its callbacks.
void note_end_of_callbacks(const PreparedJob& job);

// For a job on separate machines that is done. See launcher/shared_notes.hpp. `launched_at` is from
// before this launch had compared or read any of the files.
void share_dependencies(const PreparedJob& job, const Record& done,
                        std::chrono::system_clock::time_point launched_at);

// Shares this host's new notes after each commit, in case it does not live to see the job done.
class InterimNotes {
 public:
  InterimNotes(const PreparedJob& job, std::chrono::system_clock::time_point launched_at)
      : job_(job), launched_at_(launched_at) {}

  void note_first_epoch(const Record& record);
  // It asks the ledger at most once for each commit, and does not wait if that does not answer.
  void share(const Record& record);

 private:
  const PreparedJob& job_;
  const std::chrono::system_clock::time_point launched_at_;
  bool has_noted_epoch_ = false;
  std::optional<std::uint64_t> commits_;  // at the last try
  std::uint64_t shared_bytes_ = 0;        // of the host's file
  std::set<detail::Dependency> shared_;
  std::size_t known_parts_ = 0;
};

// Throws BadInput if this host sees a change to a file that another had read for the job. It must
// follow check_dependencies(). `stop` throws if there is a request to stop.
void check_shared_dependencies(const detail::Plan& plan, const EarlierLaunch& launch,
                               const NodeOptions& node, SharedNotes shared,
                               const std::function<void()>& stop);
void check_shared_dependencies(const PreparedJob& job, const Record& done);

// False if this machine finds all as the other has noted it, and as it has itself. Then only the
// other's view is at fault, as if a disk is not mounted there, and its blocks can be taken over.
// Nothing if a request to stop comes first.
std::optional<bool> is_change_here_too(const PreparedJob& job, const Change& change);

}  // namespace bw
