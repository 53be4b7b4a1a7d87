#include "launcher/memory_budget.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/resources.hpp"
#include "protocol/segments/lanes.hpp"
#include "runtime/memory.hpp"
#include "runtime/words.hpp"

namespace bw {
namespace {

constexpr std::uint64_t copies_of_block = 3;  // while it is read back and saved

// Spilling cannot help with the processes themselves, nor with the block that each worker is
// running. Returns what the processes leave of the `limit`, unless that is too little for those.
std::uint64_t room_for_blocks(std::uint64_t limit, const detail::Plan& plan, const JobFile& file) {
  constexpr std::uint64_t bytes_per_process = 3 << 20;
  const std::uint64_t machines = file.machines;
  const std::uint64_t program = resident_size("/proc/self").bytes() / (file.node ? 1 : machines);
  const std::uint64_t busy_workers = std::min<std::uint64_t>(
      file.processes, (plan.decomposition.block_count() + machines - 1) / machines);
  // In a job that slides, each worker may have a window of its own.
  const std::uint64_t readers =
      (plan.slide ? file.processes : busy_workers) * plan.reader_memory_bytes;
  const std::uint64_t base = program + bytes_per_process * (file.processes + 1) + readers;
  const std::uint64_t blocks = busy_workers * copies_of_block * plan.block_memory_bytes;
  if (base + blocks <= limit) return limit - base;
  // The program's own size varies a little from run to run, so there is a margin: the figure in the
  // message must be enough for the next run.
  const std::uint64_t needed = base + blocks + (program + readers) / 16;
  throw BadInput(fmt::format(
      "this job needs --memory {} or more on each machine, but has {}: {} for the program and its "
      "{} workers{}{}",
      format_size(needed), format_size(limit), format_size(base), file.processes,
      readers > 0 ? ", each with its own reader of remote input" : "",
      blocks > 0 ? fmt::format(", and {} for the blocks that they run", format_size(blocks)) : ""));
}

void lower(std::uint64_t& limit, std::uint64_t share, std::uint64_t least = 0) {
  limit = std::min(limit, std::max(share, least));
}

}  // namespace

void fit_in_memory(Settings& settings, const detail::Plan& plan, const RunOptions& options,
                   const JobFile& file) {
  const std::uint64_t memory = own_resources(options, file.node).memory_bytes;
  const std::uint64_t room = room_for_blocks(memory, plan, file);
  lower(settings.restore_window_bytes, memory / file.processes / 32, 2 << 20);
  lower(settings.max_unwritten_bytes, memory / file.processes / 32, 2 << 20);
  lower(settings.output_window_bytes, memory / 32, 2 << 20);
  lower(settings.lasting_object_bytes, memory / 128, 1 << 20);
  lower(settings.max_group_bytes, memory / file.processes / 16, 1 << 20);
  if (!plan.slide) return;
  // A task's input and its results are copied on their way between the node and a worker.
  const std::uint64_t per_worker = (copies_of_block + 1) * plan.block_memory_bytes;
  // Each worker may have a window of its own, however few blocks a window has.
  std::uint64_t busy_workers = file.processes;
  if (busy_workers * per_worker > room)
    settings.max_busy_workers = busy_workers = std::max<std::uint64_t>(room / per_worker, 1);
  const std::uint64_t spare = room - std::min(room, busy_workers * per_worker);
  // Together these two fit in the fifth of the memory that the census leaves unplanned.
  const std::uint64_t for_waiting = std::clamp(spare / 3, memory / 32, memory / 8);
  const std::int64_t lanes = count_lanes(plan, static_cast<std::int64_t>(busy_workers));
  lower(settings.max_waiting_bytes, for_waiting / lanes);
  lower(settings.log_budget_bytes, for_waiting / 2);
}

}  // namespace bw
