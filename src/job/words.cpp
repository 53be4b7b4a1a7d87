#include "job/words.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace bw {
namespace {

bool is_said(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && std::string_view(value) == "1";
}

// A word may be given and not count, as after another machine's --from-start.
Doubts to_explain(const Doubts& doubts) {
  const Doubts open = doubts.without_those_answered();
  return open.any() ? open : doubts;
}

std::string listed(const std::vector<std::string>& orders) {
  constexpr std::size_t most = 3;
  const auto end = orders.begin() + static_cast<int>(std::min(most, orders.size()));
  return fmt::format("{}{}", fmt::join(orders.begin(), end, ", or on "),
                     orders.size() > most ? ", or on that of another set" : "");
}

}  // namespace

bool is_said_to_be_unchanged() { return is_said(unchanged_variable); }
bool are_jobs_said_to_be_the_same() { return is_said(same_jobs_variable); }
bool is_any_order_allowed() { return is_said(any_order_variable); }

bool is_any_word_for_one_launch_said() {
  return std::ranges::any_of(words_for_one_launch, is_said);
}

Doubts Doubts::about(const detail::Plan& plan, bool is_named_by_dir) {
  return {.of_settings = !plan.is_self_contained, .of_job = plan.lacks_name() && !is_named_by_dir};
}

Doubts Doubts::without_those_answered() const {
  return {of_settings && !is_said_to_be_unchanged(), of_job && !are_jobs_said_to_be_the_same(),
          is_any_order_allowed() ? std::vector<std::string>() : orders};
}

std::string Doubts::words() const {
  std::vector<std::string_view> words;
  if (of_settings || is_said_to_be_unchanged()) words.emplace_back("--unchanged");
  if (of_job || are_jobs_said_to_be_the_same()) words.emplace_back("--same-jobs");
  if (!orders.empty() || is_any_order_allowed()) words.emplace_back("--any-order");
  return fmt::format("{}", fmt::join(words, " "));
}

std::string Doubts::words_with_meanings() const {
  const Doubts open = to_explain(*this);
  std::string text = words();
  if (open.of_settings)
    text += ". --unchanged is your word that nothing which your code reads has changed";
  if (open.of_job) {
    text +=
        ". --same-jobs is your word that the program makes the same jobs in the same order, and "
        "adds none before them; a job with a name, from job.name(...) or name=, does not need it";
  }
  if (!open.orders.empty())
    text += ". --any-order is your word that no such order can change the answer";
  return text;
}

std::string Doubts::refusal(const std::string& resume, const std::string& from_start) const {
  const Doubts open = to_explain(*this);
  std::vector<std::string> reasons;
  if (open.of_settings) {
    reasons.emplace_back(
        "runs your own code, and a new launch cannot tell whether what that reads has changed");
  }
  if (open.of_job)
    reasons.emplace_back("has no name, so the saved work may be that of a job which was skipped");
  if (!open.orders.empty()) {
    reasons.push_back(
        fmt::format("may depend on {}, and that is not as it was when it began", listed(orders)));
  }
  return fmt::format(
      "the job {}. The saved work is kept. To compute it all again: {}. To go on with it: {} {}",
      fmt::join(reasons, ". It also "), from_start, resume, words_with_meanings());
}

std::vector<std::string> orders_of(const detail::Plan& plan) {
  std::vector<std::string> names;
  names.reserve(plan.orders.size());
  for (const auto& [name, digest] : plan.orders) names.push_back(name);
  return names;
}

}  // namespace bw
