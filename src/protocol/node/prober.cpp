#include "protocol/node/prober.hpp"

#include <set>

namespace bw {
namespace {

using Kind = Suspicion::Kind;

constexpr int patience_in_delays = 4;
// On each side of the ring: how many witnesses are wanted, and how far to go for them.
constexpr std::size_t witnesses_wanted = 4;
constexpr std::size_t max_reach = 16;
constexpr std::uint32_t min_answers_to_count = 25;

}  // namespace

void Prober::on_view(std::shared_ptr<const View> view, std::vector<NodeInfo> partners) {
  if (view_ && view_->coordinator.instance != view->coordinator.instance) {
    for (auto& [instance, subject] : subjects_) subject.reported = Kind::withdrawn;
  }
  view_ = std::move(view);
  partners_ = std::move(partners);
  ring_.clear();
  for (const Member& member : view_->members) {
    if (member.alive) ring_.push_back(&member.node);
  }
  const auto distance = [&](const NodeInfo* node) {
    return node->instance.value - context_.self.instance.value;  // This wraps around.
  };
  // A node that is not a live member has no place in the ring.
  if (std::erase_if(ring_, std::not_fn(distance)) == 0) ring_.clear();
  std::ranges::sort(ring_, {}, distance);
  tick(is_idle_);
}

void Prober::on_probe(const Probe& probe, bool is_datagram, Duration age) {
  const auto found = subjects_.find(probe.from);
  if (found == subjects_.end()) return;
  Subject& subject = found->second;
  const Time arrived_at = context_.now - age;
  subject.heard_at = std::max(subject.heard_at, arrived_at);
  if (!probe.is_answer) return;
  // A path's first answer may be slow for reasons that do not come again.
  if (std::exchange(subject.has_answered, true))
    measure(std::max(waited_for(subject), is_datagram ? context_.now - probe.sent_at : 0s) - age);
  if (is_datagram && subject.waiting_since) {
    ++subject.answers;
    subject.losses += probe.sent_at > *subject.waiting_since ? 1 : 0;
  }
  subject.waiting_since.reset();
  subject.answered_at = std::max(subject.answered_at, arrived_at);
  subject.is_idle = probe.is_idle;
  if (is_datagram) subject.datagram_answered_at = arrived_at;
}

Time Prober::due_at() const {
  const Duration interval = context_.timeouts().probe_interval();
  Time due = context_.now + interval;
  for (const auto& [instance, subject] : subjects_) {
    if (subject.waiting_since || subject.is_witness || !answers_datagrams(subject))
      return context_.now;
    due = std::min(due, subject.probed_at + interval);
  }
  return due;
}

void Prober::tick(bool is_idle, Duration rest) {
  is_idle_ = is_idle;
  const Duration elapsed = context_.now - std::exchange(ticked_at_, context_.now);
  longest_delay_ *= 1 - Seconds(elapsed) / Timeouts::max_rtt;
  if (!subjects_.empty()) measure(elapsed - Timeouts::tick - rest);
  count_losses(elapsed);
  choose_subjects();
  for (auto& [instance, subject] : subjects_) {
    report(subject, judge(subject));
    probe(subject);
  }
}

// A window goes on until enough probes have been answered. Losses must show in two in a row, by
// which time the other machines have reported theirs.
void Prober::count_losses(Duration elapsed) {
  if (is_idle_) idle_in_window_ += elapsed;
  window_ += elapsed;
  if (window_ < Timeouts::loss_window) return;
  std::vector<float> shares;
  for (const auto& [instance, subject] : subjects_) {
    if (subject.answers >= min_answers_to_count)
      shares.push_back(static_cast<float>(subject.losses) / static_cast<float>(subject.answers));
  }
  if (shares.size() < 2) return;
  const float before = std::exchange(loss_, std::ranges::min(shares));
  has_waited_ = before > 0 && loss_ > 0 && 3 * idle_in_window_ > window_;
  idle_in_window_ = window_ = {};
  for (auto& [instance, subject] : subjects_) subject.answers = subject.losses = 0;
}

// A delay for which a machine may be evicted in any case was a failure, and says nothing of the
// next.
void Prober::measure(Duration delay) {
  if (delay < context_.scaled_failure_timeout())
    longest_delay_ = std::max<Seconds>(longest_delay_, delay);
}

Duration Prober::patience() const {
  return std::max(context_.timeouts().min_patience(),
                  std::chrono::round<Duration>(patience_in_delays * longest_delay_));
}

// The coordinator hears of a suspect early enough to try it for itself.
Duration Prober::suspect_after() const {
  return std::min(patience(), std::min(context_.timeouts().failure, Timeouts::default_failure) / 4);
}

Duration Prober::waited_for(const Subject& subject) const {
  return context_.now - subject.waiting_since.value_or(context_.now);
}

bool Prober::answers_datagrams(const Subject& subject) const {
  return subject.datagram_answered_at &&
         subject.answered_at - *subject.datagram_answered_at < patience();
}

void Prober::choose_subjects() {
  std::set<NodeInstanceId> chosen;
  const auto choose = [&](const NodeInfo& node, bool is_witness) -> const Subject& {
    const auto [entry, is_new] =
        subjects_.try_emplace(node.instance, node, context_.now, context_.now);
    Subject& subject = entry->second;
    // No path within one host is slow to open, so even a first probe must be answered.
    if (is_new && node.address.host == context_.self.address.host) {
      subject.has_answered = true;
      subject.datagram_answered_at = context_.now;
    }
    if (chosen.insert(node.instance).second) subject.is_witness = is_witness;
    return subject;
  };
  bool needs_witnesses = false;
  const auto watch = [&](const NodeInfo& node) {
    const Subject& subject = choose(node, false);
    needs_witnesses = needs_witnesses || (subject.has_answered && is_late(subject));
  };
  for (const NodeInfo& partner : partners_) watch(partner);
  if (!ring_.empty()) {
    watch(*ring_.front());
    watch(*ring_.back());
  }
  for (const bool is_forward : {true, false}) {
    std::size_t wanted = needs_witnesses ? witnesses_wanted : 0;
    for (std::size_t step = 0; wanted > 0 && step < std::min(ring_.size(), max_reach); ++step) {
      const NodeInfo& node = *ring_[is_forward ? step : ring_.size() - 1 - step];
      if (waited_for(choose(node, true)) < suspect_after()) --wanted;
    }
  }
  for (auto& [instance, subject] : subjects_) {
    if (!chosen.contains(instance)) report(subject, Kind::withdrawn);
  }
  std::erase_if(subjects_, [&](const auto& entry) { return !chosen.contains(entry.first); });
}

void Prober::probe(Subject& subject) {
  const Duration usual = context_.timeouts().probe_interval();
  const Duration waited = waited_for(subject);
  const bool is_quick = answers_datagrams(subject);
  // Repeating a probe at once tells a lost packet from a death. Witnesses are asked often only
  // when their being idle is all that an eviction could still be waiting for.
  Duration interval = usual;
  if (subject.is_witness && is_idle_) interval = usual / 2;
  if (!subject.is_witness && is_quick && subject.waiting_since &&
      waited < Timeouts::default_failure)
    interval = Timeouts::tick;
  const auto is_due = [&](Time& last, Duration every) {
    if (context_.now - last < every - Timeouts::tick / 2) return false;
    last = context_.now;
    if (!subject.waiting_since) subject.waiting_since = context_.now;
    return true;
  };
  if (is_due(subject.probed_at, interval)) {
    context_.host.send_probe(subject.node.address,
                             {context_.self.instance, subject.node.instance, context_.now});
  }
  if ((is_late(subject) || (subject.has_answered && !is_quick)) &&
      is_due(subject.probed_by_tcp_at, usual))
    context_.probe_by_tcp(subject.node);
}

Kind Prober::judge(const Subject& subject) const {
  if (waited_for(subject) < suspect_after()) return Kind::withdrawn;
  if (!subject.has_answered) return Kind::never_answered;
  // A machine whose incoming link is full cannot answer, but its own probes still arrive. Only a
  // machine that this one always probes is sure to send any.
  const bool is_sure =
      !subject.is_witness && answers_datagrams(subject) &&
      std::min(waited_for(subject), context_.now - subject.heard_at) >= patience() &&
      context_.congestion().rtt_ms == 0;
  return is_sure && are_others_waiting() ? Kind::urgent : Kind::silent;
}

// Unless most of the machines that it probes answer, the fault may be this machine's own.
bool Prober::are_others_waiting() const {
  std::size_t answering = 1;
  for (const auto& [instance, subject] : subjects_) {
    if (!subject.has_answered || is_late(subject)) continue;
    if (!subject.is_idle) return false;
    ++answering;
  }
  return is_idle_ && 2 * answering > subjects_.size() + 1;
}

void Prober::report(Subject& subject, Kind kind) {
  const Duration interval =
      kind == Kind::urgent ? context_.timeouts().probe_interval() : context_.timeouts().failure / 2;
  if (std::exchange(subject.reported, kind) == kind &&
      (kind == Kind::withdrawn || context_.now - subject.reported_at < interval))
    return;
  subject.reported_at = context_.now;
  context_.host.send(view_->coordinator.address, Lane::control,
                     Suspicion{context_.self.instance, subject.node.name, subject.node.instance,
                               kind, context_.now - subject.answered_at});
}

Duration Prober::silence_of(NodeInstanceId node) const {
  const auto found = subjects_.find(node);
  if (found == subjects_.end() || !is_late(found->second)) return 0s;
  return context_.now - found->second.answered_at;
}

bool Prober::is_urgent(NodeInstanceId node) const {
  const auto found = subjects_.find(node);
  return found != subjects_.end() && judge(found->second) == Kind::urgent;
}

}  // namespace bw
