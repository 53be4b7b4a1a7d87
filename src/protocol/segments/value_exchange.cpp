#include "protocol/segments/value_exchange.hpp"

namespace bw {
namespace {

constexpr std::uint64_t slowest_bytes_per_second = 4 << 20;
constexpr std::uint32_t max_times_as_patient = 4;
constexpr int repeats_missed_before_forgetting = 3;

}  // namespace

void ValueExchange::on_view(std::shared_ptr<const View> view) {
  if (view_ && view_->rolled_back != view->rolled_back) {
    wanted_.clear();
    asked_at_.clear();
  }
  view_ = std::move(view);
}

Duration ValueExchange::repeat_interval() const {
  return context_.congestion().scaled_for_congestion(Timeouts::min_transfer_timeout);
}

void ValueExchange::want(const std::vector<ValueSource>& sources) {
  auto was_wanted = std::exchange(wanted_, {});
  const auto was_asked_at = std::exchange(asked_at_, {});
  std::map<std::pair<MachineId, bool>, std::vector<ValueName>> to_ask;
  for (const ValueSource& source : sources) {
    wanted_.insert(was_wanted.extract(source.name));
    if (wanted_[source.name] || asked_at_.contains(source)) continue;
    const auto asked = was_asked_at.find(source);
    const bool is_repeated = asked != was_asked_at.end();
    const bool is_due = !is_repeated || context_.now - asked->second >= repeat_interval();
    asked_at_[source] = is_due ? context_.now : asked->second;
    if (is_due) to_ask[{source.machine, is_repeated}].push_back(source.name);
  }
  for (auto& [key, names] : to_ask) {
    const auto [machine, is_repeated] = key;
    context_.host.send(view_->member(machine).node.address, Lane::bulk,
                       ValuesWanted{context_.self.address, std::move(names), is_repeated});
  }
}

void ValueExchange::on_given(const ValuesGiven& given) {
  if (!view_ || given.rolled_back != view_->rolled_back) return;
  for (const auto& [name, value] : given.values) {
    const auto wanted = wanted_.find(name);
    if (wanted != wanted_.end()) wanted->second = value;
  }
  for (const ValueName& name : given.sent_before)  // The next request for it is then a new one.
    std::erase_if(asked_at_, [&](const auto& entry) { return entry.first.name == name; });
}

const SlideValue* ValueExchange::fetched(const ValueName& name) const {
  const auto wanted = wanted_.find(name);
  return wanted != wanted_.end() && wanted->second ? &*wanted->second : nullptr;
}

void ValueExchange::on_wanted(const ValuesWanted& wanted) {
  if (!view_) return;
  for (const ValueName& name : wanted.names) {
    Request& request = requests_[{name, wanted.reply_to}];
    if (!wanted.is_repeated) request = {};
    request.asked_at = context_.now;
  }
  if (!wanted.is_repeated && view_->members.size() >= min_machines_to_preconnect)
    context_.host.send(wanted.reply_to, Lane::bulk, ValuesGiven{});
  serve();
}

// An answer that is overdue may only be queued on a slow link, which a second would clog further.
void ValueExchange::serve() {
  const Time forgotten = context_.now - repeats_missed_before_forgetting * repeat_interval();
  std::erase_if(requests_, [&](const auto& entry) { return entry.second.asked_at < forgotten; });
  for (auto& [key, request] : requests_) {
    const auto& [name, node] = key;
    const SlideValue* value = request.asked_at >= request.due_at ? find_(name) : nullptr;
    if (value == nullptr) continue;
    const Duration on_its_way =
        repeat_interval() + std::chrono::seconds(value->bytes.size() / slowest_bytes_per_second);
    request.due_at = context_.now + on_its_way * std::min(++request.answers, max_times_as_patient);
    context_.host.send(node, Lane::bulk,
                       request.answers == 1 ? ValuesGiven{view_->rolled_back, {{name, *value}}}
                                            : ValuesGiven{view_->rolled_back, {}, {name}});
  }
}

}  // namespace bw
