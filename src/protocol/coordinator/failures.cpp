// A job fails when one of its own callbacks throws, or keeps crashing its workers.

#include <fmt/format.h>

#include <csignal>
#include <cstring>

#include "protocol/coordinator.hpp"

namespace bw {
namespace {

constexpr int fatal_crashes = 3;
constexpr std::size_t crashes_remembered = 32;

std::optional<std::string> find_fatal_crash(const std::vector<Crash>& crashes) {
  for (const Crash& crash : crashes) {
    // Being killed may be anyone's doing, unless it keeps happening at the same block.
    const auto is_alike = [&](const Crash& other) {
      return other.round == crash.round &&
             (other.block == crash.block || (other.signal != SIGKILL && crash.signal != SIGKILL));
    };
    if (std::ranges::count_if(crashes, is_alike) < fatal_crashes) continue;
    return fmt::format("block {} crashed in round {} ({}), where workers have now died {} times",
                       crash.block.value, crash.round.value,
                       crash.signal != 0 ? strsignal(crash.signal) : "it exited", fatal_crashes);
  }
  return std::nullopt;
}

}  // namespace

std::optional<Record> Coordinator::end_in_failure() const {
  std::optional<Failure> failure;
  if (auto crash = find_fatal_crash(record().crashes)) failure = {Verdict::failed, *crash};
  for (const auto& [machine, report] : current_reports()) {
    const std::optional<Failure>& reported = report.progress.failure;
    if (failure || !reported) continue;
    // After a replay it may stem from a callback that is not deterministic: roll back and see.
    if (!record().replayed || reported->verdict == Verdict::bad_input) failure = reported;
  }
  if (!failure) return std::nullopt;
  Record next = record();
  next.ending = Ending{failure->verdict, failure->reason};
  return next;
}

// A crash is counted once, in the epoch that evicts its life. `lost` is by machine.
void Coordinator::add_crashes(std::vector<Crash>& crashes, const std::vector<bool>& lost) const {
  for (const auto& [name, contact] : roll_.contacts()) {
    if (!contact.report || !contact.machine || !lost[contact.machine->value]) continue;
    for (const Crash& crash : contact.report->crashes) {
      if (crash.life == view().member(*contact.machine).crew.life) crashes.push_back(crash);
    }
  }
  while (crashes.size() > crashes_remembered) crashes.erase(crashes.begin());
}

}  // namespace bw
