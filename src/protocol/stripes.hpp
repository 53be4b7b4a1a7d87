#pragma once

// In a large job the machines form groups, about as many as each has members. The pieces that a
// group makes go to a log of its own, which is called a stripe (output_log.hpp). Consecutive
// machines make consecutive pieces, so they are in different groups, and the writer draws on many
// stripes at once.

#include <blockwork/detail/plan.hpp>
#include <cmath>

#include "protocol/settings.hpp"

namespace bw {

class Striping {
 public:
  Striping(const detail::Plan& plan, const Settings& settings, const View& view) {
    const std::size_t machines = std::max<std::size_t>(settings.machines, view.members.size());
    if (machines < settings.min_machines_for_stripes || (plan.outputs.empty() && !plan.gather))
      return;
    last_ = LogId(std::lround(std::sqrt(machines)));
  }

  // The stripes are numbered from 1 to this. In a small job it is the main log.
  LogId last() const { return last_; }
  // The log whose replicas fetch this machine's pieces.
  LogId log_of(MachineId maker) const {
    return last_ == main_log ? main_log : LogId(maker.value % last_.value + 1);
  }

 private:
  LogId last_ = main_log;
};

}  // namespace bw
