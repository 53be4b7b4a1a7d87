#include "protocol/coordinator/roll.hpp"

namespace bw {
Roll::Roll(NodeContext& context, const View& view, Deposed deposed)
    : context_(context),
      began_at_(context.now),
      last_arrival_(context.now),
      links_(2 * context.timeouts().heartbeat()) {
  on_view(view);
  for (auto& [name, contact] : contacts_) {
    contact.heard_at = context.now;
    if (contact.node.boot != deposed.boot) continue;
    contact.heard_at -=
        std::clamp(deposed.silent_for, context_.timeouts().failure, context.longest_silence()) -
        pace::pulse;
  }
}

void Roll::on_view(const View& view) {
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const NodeInfo& node = view.members[i].node;
    contacts_.try_emplace(node.name, Contact{.node = node}).first->second.machine = MachineId(i);
  }
}

void Roll::on_report(Report report) {
  Contact& contact = contacts_[report.node.name];
  if (contact.report && contact.node.boot == report.node.boot) {
    if (report.serial <= contact.report->serial) return;
  } else if (present(contact) && contact.node.address != report.node.address) {
    return;  // two nodes go by one name, and the first keeps it
  } else {
    contact.told = {};
    // Not after a restart, or a node that keeps restarting could put off the start for ever.
    if (!contact.report) last_arrival_ = context_.now;
  }
  if (!contact.report || contact.report->life != report.life) contact.life_began_at = context_.now;
  contact.node = report.node;
  contact.spoke_at = context_.now;
  if (!report.deaf) {
    contact.heard_at = context_.now;
    contact.broken = false;
  }
  contact.report = std::move(report);
}

void Roll::on_broken(const Address& node) {
  for (auto& [name, contact] : contacts_) {
    if (contact.node.address != node || contact.broken) continue;
    contact.broken = true;
    // A node that is alive is heard again within a heartbeat.
    contact.heard_at = std::min(contact.heard_at, context_.now - context_.timeouts().failure +
                                                      context_.timeouts().after_break());
  }
}

Duration Roll::time_left(const Contact& contact) const {
  if (contact.node.boot == context_.self.boot) return context_.timeouts().failure;
  return contact.heard_at + context_.longest_silence() - context_.now;
}

bool Roll::present(const Contact& contact) const {
  return contact.report && time_left(contact) > Duration::zero();
}

Crowding Roll::worst_crowding() const {
  Crowding worst;
  for (const auto& [name, contact] : contacts_) {
    if (present(contact)) worst = worse(worst, contact.report->crowding);
  }
  return worst;
}

Roll::Absences Roll::absences(const View& view) const {
  Absences absences;
  bool unheard = false;
  bool any_survivor = false;
  std::size_t quietly_silent = 0;
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const Member& member = view.members[i];
    if (!member.alive) continue;
    const Contact& contact = of(member);
    const Duration left = time_left(contact);
    unheard = unheard || !contact.report;
    any_survivor = any_survivor || (contact.report && contact.node.boot == member.node.boot);
    if (left <= Duration::zero()) {
      absences.silent.emplace_back(i);
      quietly_silent += !contact.broken && left > -context_.timeouts().grace_for_majority() ? 1 : 0;
    } else if (!contact.report || left < context_.timeouts().heartbeat()) {
      absences.settled = false;  // a rack goes in one epoch, not in sixteen
    }
  }
  if (2 * quietly_silent > view.count_alive()) absences.settled = false;
  // Everything had stopped, and machines come back one by one.
  if (unheard && !any_survivor &&
      context_.now - began_at_ < context_.timeouts().wait_for_members()) {
    absences.settled = false;
  }
  return absences;
}

std::vector<MachineId> Roll::outcasts(const View& view) {
  std::vector<LinkMonitor::Sample> samples;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    const Member& member = view.member(machine);
    if (!member.alive) continue;
    const Contact& contact = of(member);
    const bool is_heard = present(contact) && contact.report->life == member.crew.life;
    samples.push_back({.machine = machine,
                       .life = member.crew.life,
                       .unreachable = is_heard ? &contact.report->unreachable : nullptr,
                       .heard_at = contact.heard_at,
                       .has_blocks = is_heard && contact.report->progress.slowest,
                       .is_coordinator = contact.node.boot == context_.self.boot});
  }
  return links_.machines_to_evict(samples, context_.now);
}

}  // namespace bw
