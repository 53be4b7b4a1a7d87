#include "protocol/health.hpp"

#include <fmt/format.h>

#include "base/require.hpp"
#include "protocol/timeouts.hpp"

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

Duration first_quarantine(Kind kind) {
  if (kind == Kind::lost || kind == Kind::out_of_memory) return Timeouts::quarantine_after_losses;
  return kind == Kind::hung ? Timeouts::quarantine_after_hang : Timeouts::quarantine_after_error;
}

}  // namespace

const MachineHistory& Health::of(const std::string& machine) const {
  static const MachineHistory clean;
  const auto found = machines.find(machine);
  return found == machines.end() ? clean : found->second;
}

void Health::add(Incident incident) {
  BW_REQUIRE(incident.site || incident.is_kill() || incident.kind == Kind::not_started ||
             incident.kind == Kind::cannot_spill);
  MachineHistory& history = machines[incident.machine];
  incident.detail =
      machines.size() <= max_machines_with_details ? one_short_line(incident.detail) : "";
  // A single loss leads to no quarantine, since an operator may simply have restarted the machine.
  if (++history.failures > 1 || incident.kind != Kind::lost) {
    const Duration length =
        std::clamp<Duration>(2 * std::chrono::seconds(history.quarantine_seconds),
                             first_quarantine(incident.kind), Timeouts::max_quarantine);
    history.quarantine_seconds = length / std::chrono::seconds(1);
    history.quarantined = true;
  }
  if (incident.site) incidents.push_back(incident);
  if (incidents.size() > max_incidents) incidents.erase(incidents.begin());
  history.last = std::move(incident);
}

std::string describe(const Incident& incident) {
  const std::string detail = incident.detail.empty() ? "" : " (" + incident.detail + ")";
  if (incident.kind == Kind::lost) return "it keeps losing its workers" + detail;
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
