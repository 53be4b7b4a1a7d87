#include "protocol/coordinator/roll.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

// When most machines fall silent at once, the fault is probably here. This gives them time to
// replace the coordinator before it evicts them.
constexpr Duration grace_for_a_majority = 2s;

// A complaint counts once both sides have been heard this long after it: otherwise one just died.
constexpr Duration complaint_ripens_after = 2 * pace::heartbeat;

constexpr Duration first_shunning = 5s;
constexpr int most_doublings = 7;
constexpr int hopeless_after_offences = 3;

}  // namespace

Roll::Roll(NodeContext& context, const View& view, Deposed deposed)
    : context_(context), began_at_(context.now), last_arrival_(context.now) {
  on_view(view);
  for (auto& [name, contact] : contacts_) {
    contact.heard_at = context.now;
    if (contact.node.boot != deposed.boot) continue;
    contact.heard_at -=
        std::clamp(deposed.silent_for, pace::silence, context.longest_silence()) - pace::pulse;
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
    contact.heard_at =
        std::min(contact.heard_at, context_.now - pace::silence + pace::silence_after_break);
  }
}

Duration Roll::time_left(const Contact& contact) const {
  if (contact.node.boot == context_.self.boot) return pace::silence;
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

bool Roll::hopeless(const Contact& contact) const {
  return shunned(contact) && contact.offences >= hopeless_after_offences;
}

void Roll::shun(const std::string& name) {
  Contact& contact = contacts_.at(name);
  if (shunned(contact)) return;
  contact.shunned_until =
      context_.now + first_shunning * (1 << std::min(contact.offences++, most_doublings));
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
      quietly_silent += !contact.broken && left > -grace_for_a_majority ? 1 : 0;
    } else if (!contact.report || left < pace::heartbeat) {
      absences.settled = false;  // a rack goes in one epoch, not in sixteen
    }
  }
  if (2 * quietly_silent > view.count_alive()) absences.settled = false;
  // Everything had stopped, and machines come back one by one.
  if (unheard && !any_survivor && context_.now - began_at_ < pace::wait_for_members) {
    absences.settled = false;
  }
  return absences;
}

// Pairs of which the first cannot reach the second, though the coordinator hears both.
std::vector<Roll::Quarrel> Roll::find_quarrels(const View& view) {
  std::map<std::pair<Life, Life>, Time> standing;
  std::vector<Quarrel> quarrels;
  for (const auto& [name, contact] : contacts_) {
    if (!present(contact)) continue;
    for (const Life other : contact.report->unreachable) {
      const auto from = view.find_alive(contact.report->life);
      const auto to = view.find_alive(other);
      if (!from || !to || from == to) continue;
      const std::pair key(contact.report->life, other);
      const Time since = standing[key] =
          complaints_.contains(key) ? complaints_[key] : context_.now;
      const Contact& accused = of(view.member(*to));
      if (present(accused) && accused.report->life == other &&
          std::min(contact.heard_at, accused.heard_at) > since + complaint_ripens_after) {
        quarrels.emplace_back(*from, *to);
      }
    }
  }
  complaints_ = std::move(standing);
  return quarrels;
}

std::vector<MachineId> Roll::outcasts(const View& view) {
  std::vector<Quarrel> quarrels = find_quarrels(view);
  for (const auto& [from, to] : quarrels) {
    contacts_.at(view.member(from).node.name).cut_from.insert(to);
    contacts_.at(view.member(to).node.name).cut_from.insert(from);
  }

  // Whoever has been cut off from the most machines goes first: one with a bad link meets new peers
  // in each epoch, and must not have each of them evicted in turn. Of two, one with blocks goes
  // before one that only has copies to give, and the coordinator's machine last.
  std::vector<MachineId> outcasts;
  while (!quarrels.empty()) {
    std::map<MachineId, int> count;
    for (const auto& [from, to] : quarrels) ++count[from], ++count[to];
    const MachineId worst = std::ranges::max_element(count, {}, [&](const auto& entry) {
                              const Contact& contact = of(view.member(entry.first));
                              return std::tuple(contact.cut_from.size(), entry.second,
                                                contact.report->progress.slowest.has_value(),
                                                contact.node.boot != context_.self.boot);
                            })->first;
    outcasts.push_back(worst);
    std::erase_if(quarrels,
                  [&](auto& pair) { return pair.first == worst || pair.second == worst; });
  }
  return outcasts;
}

}  // namespace bw
