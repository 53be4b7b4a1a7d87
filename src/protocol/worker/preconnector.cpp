#include "protocol/worker/preconnector.hpp"

#include <set>

namespace bw {
namespace {

// Some steps may never be reached, so connections that nobody has asked for yet are limited.
constexpr std::size_t max_connections = 128;

}  // namespace

void Preconnector::on_epoch() {
  waiting_.clear();
  if (env_.view->members.size() < min_machines_to_preconnect) return;
  std::set<WorkerId> listed;
  for (const detail::Step& step : env_.plan.steps) {
    const auto* exchange = std::get_if<detail::Exchange>(&step);
    if (exchange == nullptr) continue;
    for (const LocalBlock& block : blocks_.all()) {
      for (const BlockId partner : exchange->links.partners(block.id)) {
        if (blocks_.find(partner) != nullptr) continue;
        const WorkerId worker = env_.view->placement.find(partner).worker;
        if (worker.machine == env_.self.machine || !listed.insert(worker).second) continue;
        waiting_.push_back(worker);
        if (waiting_.size() == max_connections) return;
      }
    }
  }
}

std::optional<Time> Preconnector::connect() {
  if (waiting_.empty()) return std::nullopt;
  const Time now = env_.host.now();
  if (now < due_at_) return due_at_;
  const WorkerId worker = waiting_.front();
  waiting_.pop_front();
  env_.host.send(env_.view->member(worker.machine), worker.slot,
                 {env_.view->epoch, env_.self, EnvelopeBatch()});
  due_at_ = now + Timeouts::preconnect_interval;
  return waiting_.empty() ? std::nullopt : std::optional(due_at_);
}

}  // namespace bw
