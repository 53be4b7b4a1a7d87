#pragma once

#include "launcher/resumption.hpp"

namespace bw {

// If it is set, the user says that the job is as it was. It passes through a batch system.
// `resume --unchanged` sets it, and says why it is off by default.
inline constexpr const char* unchanged_variable = "BLOCKWORK_UNCHANGED";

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
};

// Throws BadInput if the job has saved work, and one of its dependencies (detail/plan.hpp) has
// changed on this host or cannot be compared. Otherwise it notes those of this launch. It may fork,
// and must come before the outputs are prepared.
void check_dependencies(const PreparedJob& job);
void check_dependencies(const detail::Plan& plan, const EarlierLaunch& launch);

// A machine that was away ignores --from-start, and must not then set a stopped job going
// unchecked. So the first call leaves such a launch to this one, which follows
// read_earlier_launches().
void check_dependencies_after_from_start(const PreparedJob& job,
                                         const std::optional<Record>& record);

// False if this machine finds all as the other has noted it, and as it has itself. Then only the
// other's view is at fault, as if a disk is not mounted there, and its blocks can be taken over.
bool is_change_here_too(const PreparedJob& job, const Change& change);

}  // namespace bw
