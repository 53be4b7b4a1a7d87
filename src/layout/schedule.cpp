#include "layout/schedule.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/errors.hpp>

namespace bw {
namespace {

// Groups near 8, which was best for most value sizes, that multiply to exactly `block_count`.
Schedule factor(std::uint32_t block_count) {
  Schedule schedule;
  for (std::uint32_t rest = block_count; rest > 1; rest /= schedule.back()) {
    std::uint32_t size = std::min(rest, 8U);
    while (size > 1 && rest % size != 0) --size;
    if (size == 1) {
      for (size = 9; rest % size != 0;) ++size;
    }
    schedule.push_back(size);
  }
  if (schedule.empty()) schedule.push_back(1);
  return schedule;
}

// No block deals with more than this many others while an array is put together or spread.
constexpr std::uint64_t widest_closing_round = 64;

std::vector<Stage> closing_stages(Stage last, MergeKind kind, std::uint32_t block_count) {
  std::vector<Stage> stages;
  while (kind == MergeKind::array && !last.is_whole()) {
    last.stride *= widest_closing_round;
    if (last.stride >= block_count) last.stride = last.span;
    stages.push_back(last);
  }
  while (kind == MergeKind::scatter && last.stride > 1) {
    last.stride = (last.stride - 1) / widest_closing_round + 1;
    stages.push_back(last);
  }
  return stages;
}

}  // namespace

void check_schedule(const Schedule& schedule, std::uint32_t block_count) {
  if (schedule.empty()) return;
  double product = 1;  // exact wherever it could equal the count, and cannot wrap
  for (const std::uint32_t size : schedule) product *= size;
  if (product == block_count) return;
  throw BadInput(fmt::format(
      "--schedule {} multiplies to {:.0f}, but there are {} blocks: try {} or auto",
      fmt::join(schedule, ","), product, block_count, fmt::join(factor(block_count), ",")));
}

Schedule fit_schedule(Schedule schedule, std::uint32_t block_count) {
  if (schedule.empty() || count_absent(schedule, block_count) == 0) return schedule;
  std::size_t levels = 0;
  for (std::uint32_t groups = block_count; levels == 0 || groups > 1; ++levels) {
    schedule[levels] = std::min(schedule[levels], groups);
    groups = (groups - 1) / schedule[levels] + 1;
  }
  schedule.resize(levels);
  return schedule;
}

std::uint64_t count_absent(const Schedule& schedule, std::uint32_t block_count) {
  std::uint64_t product = 1;
  for (const std::uint32_t size : schedule) product *= size;
  return product - block_count;
}

std::uint64_t result_stride(const MergeChoice& choice) {
  std::uint64_t stride = 1;
  for (std::size_t level = 0; level + choice.swap_levels < choice.schedule.size(); ++level) {
    stride *= choice.schedule[level];
  }
  return stride;
}

std::string describe(const Schedule& schedule, std::uint32_t split_levels,
                     std::uint32_t swap_levels) {
  std::string sizes = schedule.empty() ? "1" : fmt::to_string(fmt::join(schedule, ","));
  const std::uint32_t levels = std::max(split_levels, swap_levels);
  const char* how = split_levels > 0 ? "split" : "swapped";
  if (levels == 0) return sizes;
  if (levels == schedule.size()) return fmt::format("{} {}", sizes, how);
  return fmt::format("{} with the last {} {}", sizes, levels, how);
}

Stage after_level(Stage stage, std::uint32_t size, bool split) {
  return {stage.span * size, split ? stage.stride : stage.span * size};
}

std::vector<Stage> stages_of(const MergeChoice& choice, MergeKind kind, std::uint32_t block_count) {
  std::vector<Stage> stages{Stage()};
  for (std::size_t level = 0; level < choice.schedule.size(); ++level) {
    const bool split = level + choice.split_levels >= choice.schedule.size();
    stages.push_back(after_level(stages.back(), choice.schedule[level], split));
  }
  for (const Stage stage : closing_stages(stages.back(), kind, block_count))
    stages.push_back(stage);
  return stages;
}

}  // namespace bw
