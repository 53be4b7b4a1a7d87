#include "protocol/health.hpp"

#include <fmt/format.h>

#include "base/require.hpp"

namespace bw {
namespace {

using Kind = Incident::Kind;

// These keep the record small, even when thousands of machines fail at once.
constexpr std::size_t max_incidents = 32;
constexpr std::size_t max_machines_with_details = 64;
constexpr std::size_t max_detail_bytes = 240;

std::string one_short_line(std::string_view text) {
  text = text.substr(0, text.find('\n'));
  if (text.size() <= max_detail_bytes) return std::string(text);
  std::size_t end = max_detail_bytes;
  while (end > 0 && (text[end] & 0xC0) == 0x80) --end;  // not inside a UTF-8 character
  return std::string(text.substr(0, end)) + "...";
}

constexpr std::uint32_t max_excused_silences = 3;

// Each is several times as long as a failure of that kind takes to repair.
constexpr Duration first_quarantine(Kind kind) {
  constexpr Duration unit = Timeouts::quarantine_after_losses;
  switch (kind) {
    case Kind::cut_off:
    case Kind::store_full:
      return unit / 2;
    case Kind::lost:
    case Kind::silent:
    case Kind::out_of_memory:
      return unit;
    case Kind::starved:
    case Kind::slow_io:
      return 6 * unit;
    case Kind::hung:
      return 10 * Timeouts::min_hang;
    default:
      return 3 * unit;
  }
}

}  // namespace

const MachineHistory& Health::of(const std::string& machine) const {
  static const MachineHistory clean;
  const auto found = machines.find(machine);
  return found == machines.end() ? clean : found->second;
}

void MachineHistory::add(const Incident& incident) {
  is_excused = incident.kind == Kind::silent && excused_silences < max_excused_silences;
  if (is_excused) {
    ++excused_silences;
    return;
  }
  last = incident;
  // A single loss leads to no quarantine, since an operator may simply have restarted the machine.
  if (++failures == 1 && incident.kind == Kind::lost) return;
  const Duration length =
      std::clamp<Duration>(back_off(std::chrono::seconds(quarantine_seconds), 1),
                           first_quarantine(incident.kind), Timeouts::max_quarantine);
  quarantine_seconds = length / 1s;
  quarantined = true;
}

void Health::add(Incident incident) {
  BW_REQUIRE(incident.kind <= Kind::silent);
  BW_REQUIRE(incident.site || incident.kind == Kind::lost || incident.kind >= Kind::not_started);
  MachineHistory& history = machines[incident.machine];
  incident.detail =
      machines.size() <= max_machines_with_details ? one_short_line(incident.detail) : "";
  history.add(incident);
  if (incident.site) incidents.push_back(std::move(incident));
  if (incidents.size() <= max_incidents) return;
  if (const Incident& oldest = incidents.front(); oldest.kind == Kind::hung) {
    float& longest = earlier_hang_seconds[oldest.site->step];
    longest = std::max(longest, oldest.seconds);
  }
  incidents.erase(incidents.begin());
}

void Health::on_admission(const std::string& machine, bool is_same_node) {
  if (!of(machine).is_excused) return;
  MachineHistory& history = machines.at(machine);
  history.is_excused = false;
  if (is_same_node) return;
  --history.excused_silences;
  add({Kind::lost, machine});
}

std::string describe(const Incident& incident) {
  const std::string detail = incident.detail.empty() ? "" : " (" + incident.detail + ")";
  if (incident.kind == Kind::lost) return "it keeps losing its workers" + detail;
  if (incident.kind == Kind::silent) return "it keeps falling silent";
  if (incident.kind == Kind::not_started) return "the program could not start there" + detail;
  if (incident.kind == Kind::out_of_memory) return "it ran out of memory" + detail;
  if (incident.kind == Kind::cannot_spill) return "it has no room for its blocks" + detail;
  const CallSite site = incident.site.value_or(CallSite());
  if (site.step == CallSite::starting) return "its workers crash as they start" + detail;
  const std::string_view verb = incident.kind == Kind::crashed ? "crashed"
                                : incident.kind == Kind::hung  ? "hung"
                                                               : "failed";
  return fmt::format("block {} {} in round {}{}", site.block.value, verb, site.round.value, detail);
}

}  // namespace bw
