#include "status/health_news.hpp"

#include "protocol/timeouts.hpp"

namespace bw {
namespace {

constexpr Clock::duration wait_for_retry = 3s;
constexpr std::size_t max_quarantines_named_at_once = 8;

}  // namespace

bool HealthNews::is_awaiting_retry(const Status& status, Clock::time_point now) {
  if (!status.record || status.record->outcome) return false;
  if (std::ranges::count(status.record->health.incidents, Incident::Kind::threw, &Incident::kind) ==
      0)
    return false;
  if (!first_exception_at_) first_exception_at_ = now;
  return now < *first_exception_at_ + wait_for_retry;
}

std::vector<std::string> HealthNews::take(const Status& status) {
  std::vector<std::string> lines;
  const auto before = std::exchange(quarantined_, {});
  for (const Status::Quarantine& one : status.quarantines) {
    quarantined_[one.machine] = one.failures;
    if (!before.contains(one.machine) || before.at(one.machine) != one.failures)
      lines.push_back(describe(one));
  }
  if (const std::size_t count = lines.size(); count > max_quarantines_named_at_once) {
    lines.resize(max_quarantines_named_at_once);
    lines.push_back(std::to_string(count - lines.size()) +
                    " more machines are quarantined; blockwork status names them");
  }
  for (const auto& [machine, failures] : before) {
    if (status.state >= JobState::done || quarantined_.contains(machine)) continue;
    lines.push_back(machine + " is out of quarantine");
  }

  if (const bool lags = !status.lasting_trouble.empty(); !std::exchange(copy_lags_, lags) && lags)
    lines.push_back("warning: the job goes on, but its lasting copy lags: " +
                    status.lasting_trouble);

  const auto announced = std::exchange(long_callbacks_, {});
  for (const LongCallback& one : status.long_callbacks) {
    if (!one.is_outlier || std::chrono::duration<float>(one.seconds) < Timeouts::min_hang / 3)
      continue;
    const std::tuple key(one.machine, one.block, one.round);
    long_callbacks_.insert(key);
    if (!announced.contains(key)) lines.push_back(describe(one, status));
  }
  return lines;
}

}  // namespace bw
