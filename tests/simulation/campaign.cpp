#include "campaign.hpp"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "base/require.hpp"
#include "pace.hpp"
#include "publishing/launcher.hpp"
#include "session/stage.hpp"

namespace bw::sim {
namespace {

constexpr std::uint64_t seeds_per_batch = 100;
constexpr unsigned longest_seed_seconds = 120;

// A child's work, in memory that it shares with its parent.
struct Batch {
  std::uint64_t next;
  std::uint64_t end;
  std::size_t result_bytes;
  std::array<char, 1 << 20> result;
};

struct Unmap {
  void operator()(Batch* batch) const { munmap(batch, sizeof *batch); }
};
using SharedBatch = std::unique_ptr<Batch, Unmap>;

SharedBatch make_batch(std::uint64_t first, std::uint64_t end) {
  void* memory =
      mmap(nullptr, sizeof(Batch), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  BW_REQUIRE(memory != MAP_FAILED);
  SharedBatch batch(static_cast<Batch*>(memory));
  batch->next = first;
  batch->end = end;
  return batch;
}

[[noreturn]] void run_batch(Batch& batch) {
  CampaignResult result;
  for (; batch.next < batch.end; ++batch.next) {
    alarm(longest_seed_seconds);
    const RunResult outcome = run_seed(batch.next, false);
    ++result.seeds_run;
    result.digest += outcome.digest;
    if (outcome.violation) result.failures[batch.next] = *outcome.violation;
    for (const auto& [event, count] : outcome.events) ++result.seeds_reaching[event];

    const Bytes bytes = to_bytes(result);
    BW_REQUIRE(bytes.size() <= batch.result.size());
    std::memcpy(batch.result.data(), bytes.data(), bytes.size());
    batch.result_bytes = bytes.size();
  }
  _exit(0);
}

void add(CampaignResult& total, const Batch& batch) {
  if (batch.result_bytes == 0) return;
  auto more = from_bytes<CampaignResult>(Bytes::copy_of({batch.result.data(), batch.result_bytes}));
  total.seeds_run += more.seeds_run;
  total.digest += more.digest;
  total.failures.merge(more.failures);
  for (const auto& [event, count] : more.seeds_reaching) total.seeds_reaching[event] += count;
}

}  // namespace

RunResult run_seed(std::uint64_t seed, bool tracing) {
  if (seed >= first_seed_of_sessions)
    return (seed % 2 == 0 ? sessions::run_pool : sessions::run_program)(seed, tracing);
  if (seed >= first_seed_with_pace) return Run(draw_paced_scenario(seed), tracing).finish();
  if (seed >= first_seed_of_publishing) return publishing::World(seed, tracing).run();
  return Run(draw_scenario(seed), tracing).finish();
}

CampaignResult run_campaign(const Campaign& campaign) {
  CampaignResult total;
  std::map<pid_t, SharedBatch> running;
  const auto start = [&](std::uint64_t first, std::uint64_t end) {
    SharedBatch batch = make_batch(first, end);
    const pid_t child = fork();
    BW_REQUIRE(child >= 0);
    if (child == 0) run_batch(*batch);
    running[child] = std::move(batch);
  };

  const std::uint64_t end = campaign.first_seed + campaign.seeds;
  const auto wanted = [&] { return !campaign.is_enough(total); };
  for (std::uint64_t next = campaign.first_seed;;) {
    for (; next < end && wanted() && running.size() < campaign.processes; next += seeds_per_batch) {
      start(next, std::min(next + seeds_per_batch, end));
    }
    if (running.empty()) return total;

    int status = 0;
    const SharedBatch batch = std::move(running.extract(wait(&status)).mapped());
    add(total, *batch);
    if (batch->next == batch->end) continue;
    ++total.seeds_run;
    total.failures[batch->next] = {"invariants",
                                   WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "exited"};
    if (wanted()) start(batch->next + 1, batch->end);
  }
}

}  // namespace bw::sim
