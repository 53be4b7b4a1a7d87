// Blocks that stay hot, or sit on a slow machine, or could go to an idle one, are moved by the same
// operation as a recovery: they wait at a cut, and the epoch that comes with its commit restores
// them elsewhere. That takes a whole commit, so it is done only when it will be repaid.

#include <fmt/format.h>

#include "layout/balance.hpp"
#include "protocol/coordinator.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

// Equal work can cost this much more on one worker than on the average, as when two share a core
// for a while. A greater gap counts only once it has lasted, since first laps touch fresh pages.
constexpr double noise = 1.4;
constexpr double noise_with_an_idle_machine = 1.04;
constexpr Duration lasting = 2s;

// The job stands still for the commit, and then for the restoring. Asking for more than that leaves
// room for the letters that a move sends across more machines.
constexpr double commits_to_repay = 3;
constexpr int most_doublings = 10;

}  // namespace

bool Coordinator::move_pays(const Progress& total) {
  if (!total.load || total.recovering) {
    even_at_ = context_.now;
    return false;
  }
  double workers = 0;
  bool has_idle_machine = false;
  for (const Capacity capacity : capacities(view(), record().health)) {
    workers += capacity.workers;
    has_idle_machine |= !current_report(view().member(capacity.machine))->progress.slowest;
  }
  const Load& load = *total.load;
  const double at_best = std::max(load.total_seconds / workers, load.heaviest_block_seconds);
  const double within_reach = at_best * (has_idle_machine ? noise_with_an_idle_machine : noise);
  if (load.busiest_seconds <= within_reach) even_at_ = context_.now;
  if (!has_idle_machine && context_.now - even_at_ < lasting) return false;

  const Seconds gain((load.busiest_seconds - within_reach) * load.laps_left);
  // Each try raises the bar, so that a cause which moving cannot cure costs little.
  const Seconds commit_cost = checkpoints_.policy().cost(
      checkpoints_.expected_size(checkpoint_size(), context_.plan.has_windows()));
  return gain > commit_cost * commits_to_repay * (1 << std::min(moves_tried_, most_doublings));
}

// Adds an epoch to the record of a commit at which every block is waiting.
void Coordinator::move_blocks(Record& next) {
  ++moves_tried_;
  std::vector<float> costs(context_.block_count());
  for (const auto& [machine, report] : current_reports()) {
    for (const auto [block, seconds] : report.costs) costs.at(block.value) = seconds;
  }
  View moved = view();
  moved.epoch = moved.epoch + 1;
  moved.placement = balance(view().placement, costs, capacities(moved, next.health), moved.epoch);
  const std::uint32_t count = count_moved(view().placement, moved.placement);
  if (count == 0) return context_.host.note("move-useless", "no move would even out the load");
  context_.host.note("move", fmt::format("{} blocks, to even out the load", count));
  next.tally.blocks_moved += count;
  next.view = std::make_shared<View>(std::move(moved));
}

}  // namespace bw
