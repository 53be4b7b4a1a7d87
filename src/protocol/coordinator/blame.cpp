#include "protocol/coordinator/blame.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

using Kind = Incident::Kind;

// A process may die by chance, so it takes this many deaths to fail a job. An exception comes from
// the job's own code, so two of those are enough.
constexpr std::ptrdiff_t fatal_deaths = 3;
// A job must end even if it fails at a different block each time, or its other machines only flap.
constexpr std::uint32_t max_tries_on_each_machine = 4;

// A worker may be killed for reasons outside the job, so kills are alike only at the very same
// block.
bool are_alike(const Incident& one, const Incident& other) {
  if (!one.site || !other.site || one.kind == Kind::hung || other.kind == Kind::hung) return false;
  const bool is_either_killed = one.is_kill() || other.is_kill();
  return is_either_killed ? one.site->is_at(*other.site) : one.site->round == other.site->round;
}

bool fails_on_two_machines(const Incident& incident, const Health& health) {
  if (incident.site->step == CallSite::starting) return false;  // no block has run
  std::ptrdiff_t count = 0;
  bool is_on_another = false;
  for (const Incident& other : health.incidents) {
    if (!are_alike(incident, other) || !other.site->is_at(*incident.site)) continue;
    if (incident.kind == Kind::threw && other.is_kill()) continue;
    ++count;
    is_on_another = is_on_another || other.machine != incident.machine;
  }
  return is_on_another && (incident.kind == Kind::threw || count >= fatal_deaths);
}

bool fails_on_every_machine(const Incident& incident, const Health& health,
                            std::span<const std::string> candidates) {
  const auto is_alike = [&](const Incident& other) { return are_alike(incident, other); };
  if (incident.kind != Kind::threw &&
      std::ranges::count_if(health.incidents, is_alike) < fatal_deaths) {
    return false;
  }
  return std::ranges::all_of(candidates, [&](const std::string& machine) {
    const MachineHistory& history = health.of(machine);
    // Each try on a machine that hangs would cost another 30 s.
    const bool is_of_no_use =
        history.last.kind == Kind::hung || history.failures >= max_tries_on_each_machine;
    return history.quarantined && (is_alike(history.last) || is_of_no_use);
  });
}

// Each such kill lowers that machine's memory limit, so that it spills more. This tells whether
// that has failed to help on every machine.
bool runs_out_of_memory_everywhere(const Health& health, std::span<const std::string> candidates) {
  return std::ranges::all_of(candidates, [&](const std::string& machine) {
    const MachineHistory& history = health.of(machine);
    return history.last.kind == Kind::out_of_memory && history.failures >= fatal_deaths;
  });
}

}  // namespace

bool is_fault_of_job(const Incident& incident, const Health& health,
                     std::span<const std::string> candidates) {
  BW_REQUIRE(health.of(incident.machine).failures > 0);
  if (incident.kind == Kind::out_of_memory && runs_out_of_memory_everywhere(health, candidates))
    return true;
  if (!incident.site || incident.kind == Kind::hung) return false;
  return fails_on_two_machines(incident, health) ||
         fails_on_every_machine(incident, health, candidates);
}

}  // namespace bw
