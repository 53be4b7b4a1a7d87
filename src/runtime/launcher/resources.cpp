#include <blockwork/options.hpp>

#include "runtime/launcher/job_dir.hpp"
#include "runtime/memory.hpp"

namespace bw {

Resources RunOptions::resources() const {
  const std::optional<NodeOptions> node = Handover::from_environment().node;
  const int on_this_host = node ? 1 : std::max(machines, 1);
  const int asked = node && node->processes > 0 ? node->processes : processes;
  return {.machines = node ? node->machines : on_this_host,
          .workers = asked > 0 ? asked : std::max(1, usable_cores() / on_this_host),
          .memory_bytes = memory_bytes.value_or(bw::memory_bytes() / 4 * 3 / on_this_host)};
}

}  // namespace bw
