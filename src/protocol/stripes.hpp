#pragma once

// In a large job the machines form groups of consecutive ids, about as many as each has members.
// The pieces that a group makes go to a log of its own, which is called a stripe (output_log.hpp).

#include <blockwork/detail/plan.hpp>

#include "protocol/settings.hpp"

namespace bw {

class Striping {
 public:
  Striping(const detail::Plan& plan, const Settings& settings, const View& view) {
    const std::size_t machines = std::max<std::size_t>(settings.machines, view.members.size());
    if (machines < settings.min_machines_for_stripes || (plan.outputs.empty() && !plan.gather))
      return;
    group_size_ = static_cast<std::uint32_t>(std::ceil(std::sqrt(machines)));
    last_ = LogId((machines - 1) / group_size_ + 1);
  }

  // The stripes are numbered from 1 to this. In a small job it is the main log.
  LogId last() const { return last_; }
  // The log whose replicas fetch this machine's pieces.
  LogId log_of(MachineId maker) const {
    return last_ == main_log ? main_log : LogId(maker.value / group_size_ + 1);
  }
  std::size_t first_machine_of(LogId stripe) const {
    return std::size_t{stripe.value - 1} * group_size_;
  }

 private:
  std::uint32_t group_size_ = 1;
  LogId last_ = main_log;
};

}  // namespace bw
