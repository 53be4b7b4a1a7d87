#include "protocol/coordinator/blame.hpp"

#include <set>

#include "base/require.hpp"

namespace bw {
namespace {

using Kind = Incident::Kind;

// A process may die by chance, so it takes this many deaths to fail a job. An exception comes from
// the job's own code, so one on each machine is enough.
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

// Two machines may both be bad, so a third is tried if there is one. The block may never get there,
// if it takes longer to fail than their failures are remembered.
bool fails_wherever_it_goes(const Incident& incident, const Health& health,
                            std::size_t candidates) {
  if (incident.site->step == CallSite::starting) return false;  // no block has run
  std::ptrdiff_t count = 0;
  std::set<std::string_view> machines;
  for (const Incident& other : health.incidents) {
    if (!are_alike(incident, other) || !other.site->is_at(*incident.site)) continue;
    if (incident.kind == Kind::threw && other.is_kill()) continue;
    ++count;
    machines.insert(other.machine);
  }
  const std::size_t enough = candidates > 2 && count < 2 * max_tries_on_each_machine ? 3 : 2;
  const bool is_on_enough = machines.size() >= enough;
  return is_on_enough && (incident.kind == Kind::threw || count >= fatal_deaths);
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

// The few machines that are left would have to take the blocks of all the others to fail as well.
// One that has been released does not count, since in a long round each may be unlucky in turn.
// In a job that slides each machine is in a round of its own, so it is the step that they share.
bool fails_on_nearly_all(const Incident& incident, const Health& health,
                         std::span<const std::string> candidates, bool slides) {
  constexpr std::size_t machines_for_each_spared = 8;
  if (candidates.size() <= machines_for_each_spared) return false;
  std::size_t spared = 0;
  return std::ranges::all_of(candidates, [&](const std::string& machine) {
    const MachineHistory& history = health.of(machine);
    const Incident& last = history.last;
    const bool is_in_same_step = slides && !incident.is_kill() && last.kind == incident.kind &&
                                 last.site->step == incident.site->step;
    if (!history.quarantined || !(are_alike(incident, last) || is_in_same_step)) ++spared;
    return spared * machines_for_each_spared < candidates.size();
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
                     std::span<const std::string> candidates, bool slides) {
  BW_REQUIRE(health.of(incident.machine).failures > 0);
  if (incident.kind == Kind::out_of_memory && runs_out_of_memory_everywhere(health, candidates))
    return true;
  if (!incident.site || incident.kind == Kind::hung) return false;
  return fails_wherever_it_goes(incident, health, candidates.size()) ||
         fails_on_nearly_all(incident, health, candidates, slides) ||
         fails_on_every_machine(incident, health, candidates);
}

}  // namespace bw
