#include "protocol/node/succession.hpp"

#include <bit>

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr Duration founder_head_start = 2s;
// In a job no larger than this, the founder writes the first record without reading the ledger.
constexpr std::uint32_t most_machines_to_found_unread = 16;
constexpr int uneasy_after_heartbeats = 3;
constexpr Duration stalled_after = 4 * pace::pulse;
// The first in line may take over at once, the next a turn later, then two more, then four.
constexpr Duration turn = 200ms;
constexpr int support_lasts_heartbeats = 4;
constexpr std::size_t challengers = 5;

}  // namespace

void Succession::on_coordinator_heard(bool powerless) {
  heard_at_ = context_.now;
  if (!powerless) effective_at_ = context_.now;
  broken_ = false;
  supporters_.clear();
}

void Succession::on_support(const Support& support) {
  const auto& view = ledger_.record().view;
  if (!view || support.against != view->coordinator.boot) return;
  supporters_[support.from] = context_.now;
  if (support.is_missed && support.against != context_.self.boot &&
      silence() < uneasy_after_heartbeats * context_.timeouts().heartbeat()) {
    step_in();
  }
}

// This node hears both the coordinator and a holder that the coordinator cannot reach, so it takes
// over to end the pause. It may be cut off from other holders, so it does that only once for each
// coordinator and commit.
void Succession::step_in() {
  const Record& record = ledger_.record();
  if (!record.commit || record.health.of(context_.self.name).is_flapping()) return;
  if (!ledger_.can_propose()) return ledger_.refresh(pace::pulse);
  if (std::exchange(stepped_in_at_, record.commit->generation) != record.commit->generation) {
    stepped_in_for_.clear();
  }
  if (stepped_in_for_.insert(record.view->coordinator.boot).second) {
    take_over("it cannot reach copies that this machine can");
  }
}

// Whether the job is paused for blocks of which this machine is listed as a holder.
bool Succession::is_missed() const {
  const Record& record = ledger_.record();
  const std::optional<MachineId> self = record.view->find(context_.self.name);
  return self && record.commit && std::ranges::any_of(record.commit->parts, [&](const Part& part) {
           return std::ranges::count(part.holders, *self) > 0 &&
                  !intersection(part.blocks, ledger_.pulse().missing).empty();
         });
}

void Succession::tick() {
  const auto& view = ledger_.record().view;
  if (!view) return found();
  if (view->coordinator.boot == context_.self.boot) return;
  // A node that keeps restarting must let the role go. While the job is paused, no epoch records
  // that it does, and there is no hurry either.
  const bool may_be_flapping = ledger_.record().health.of(context_.self.name).is_flapping() ||
                               ledger_.pulse().state == JobState::paused;
  if (view->coordinator.name == context_.self.name &&
      view->coordinator.address == context_.self.address && !may_be_flapping) {
    return take_over("it was this machine, before it restarted");
  }
  // One that is cut off from the ledger can decide nothing, however well it is heard.
  const Duration absence = context_.now - effective_at_;
  if (!broken_ && absence < uneasy_after_heartbeats * context_.timeouts().heartbeat()) return;

  // Thousands may be watching, so those far down the line look less often.
  const Duration wait = turn * std::bit_width(rank());
  ledger_.refresh(pace::pulse / 2 + wait / 4);
  if (silence() >
      context_.longest_silence() - uneasy_after_heartbeats * context_.timeouts().heartbeat())
    give_support();
  if (absence < context_.crowding().stretched(broken_ ? context_.timeouts().after_break()
                                                      : context_.timeouts().failure) +
                    wait)
    return;

  std::erase_if(supporters_, [&](auto& one) {
    return context_.now - one.second > support_lasts_heartbeats * context_.timeouts().heartbeat();
  });
  if (ledger_.pulse_stalled_for() >= stalled_after + wait) {
    take_over("its pulse has stopped");
  } else if (ledger_.pulse().reached > 0 && supporters_.size() + 1 > ledger_.pulse().reached) {
    take_over("this side of a cut is the larger");
  }
}

// Its place in line: live members that do not flap, by their order, and then everyone else.
std::size_t Succession::rank() const {
  const View& view = *ledger_.record().view;
  // Even before there are members, a node that flaps lets the others go first.
  std::size_t ahead = ledger_.record().health.of(context_.self.name).is_flapping() ? 8 : 0;
  for (const Member& member : view.members) {
    if (!member.alive || member.node.boot == view.coordinator.boot) continue;
    if (ledger_.record().health.of(member.node.name).is_flapping()) continue;
    if (member.node.name == context_.self.name) break;
    ++ahead;
  }
  return ahead;
}

// Makes the job's first record, if there is none.
void Succession::found() {
  ledger_.refresh(std::min<Duration>(context_.now / 8, context_.timeouts().heartbeat()));
  if (!ledger_.can_propose()) return;
  if (!founder_ && context_.now < founder_head_start) return;
  // Even a swap that loses is a write to etcd, and hundreds at once stall it for seconds.
  if (!ledger_.was_read() &&
      (!founder_ || context_.settings.machines > most_machines_to_found_unread))
    return;

  Record first;
  first.fingerprint = context_.settings.fingerprint;
  first.generation = Generation(1);
  first.view = std::make_shared<View>(View{Epoch(1), Epoch(), context_.self, {}, {}});
  ledger_.propose(std::move(first));
}

void Succession::take_over(std::string_view why) {
  if (!ledger_.can_propose()) return ledger_.refresh(pace::pulse);
  Record next = ledger_.record();
  context_.host.note(supporters_.empty() ? "takeover" : "takeover-with-support",
                     "from " + next.view->coordinator.name + ": " + std::string(why));
  // An eviction counts a restart of this node, unless it lasted too briefly even to be admitted.
  const NodeInfo& last = next.view->coordinator;
  const auto is_last = [&](const Member& member) { return member.node.boot == last.boot; };
  if (last.name == context_.self.name && std::ranges::none_of(next.view->members, is_last)) {
    next.health.add({Incident::Kind::lost, last.name});
  }
  View view = *next.view;
  view.epoch = view.epoch + 1;
  view.coordinator = context_.self;
  next.view = std::make_shared<View>(std::move(view));
  next.generation = next.generation + 1;
  ledger_.propose(std::move(next));
}

// To a few machines spread over the roster, so that a cut is unlikely to leave out all of them.
void Succession::give_support() {
  if (context_.now - supported_at_ < context_.timeouts().heartbeat()) return;
  supported_at_ = context_.now;
  const View& view = *ledger_.record().view;
  std::vector<const NodeInfo*> others;
  for (const Member& member : view.members) {
    if (member.node.name != view.coordinator.name) others.push_back(&member.node);
  }
  const std::size_t count = std::min(challengers, others.size());
  for (std::size_t i = 0; i < count; ++i) {
    const NodeInfo& challenger = *others[i * others.size() / count];
    if (challenger.name == context_.self.name) continue;
    context_.host.send(challenger.address, Lane::control,
                       Support{context_.self.boot, view.coordinator.boot, is_missed()});
  }
}

}  // namespace bw
