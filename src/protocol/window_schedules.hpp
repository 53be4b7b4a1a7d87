#pragma once

#include "protocol/record.hpp"

namespace bw {

// How the merges among the blocks of a window are run, if the plan slides. No coordinator is asked,
// since each window has a team of its own. `schedule` is that of --schedule, and may be empty.
Schedules window_schedules(const detail::Plan& plan, const Schedule& schedule);

}  // namespace bw
