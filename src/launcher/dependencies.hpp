#pragma once

#include "launcher/resumption.hpp"

namespace bw {

// If it is set, the user says that the job is as it was. It passes through a batch system.
// `resume --unchanged` sets it, and says why it is off by default.
inline constexpr const char* unchanged_variable = "BLOCKWORK_UNCHANGED";

// What a launch of the same job has left on this host.
struct EarlierLaunch {
  fs::path dependencies;
  std::string resume_command;
  std::string from_start_command;
  std::function<EarlierWork()> find_work;  // it may take seconds
  std::function<void(const std::string& change)> tell_others{};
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

}  // namespace bw
