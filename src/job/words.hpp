#pragma once

// The analyst's words, each of which vouches for one thing that a new launch cannot prove about
// saved work. See docs/resuming.md.

#include <array>
#include <blockwork/detail/plan.hpp>

namespace bw {

// The option of the same name sets each of these to 1.
inline constexpr const char* unchanged_variable = "BLOCKWORK_UNCHANGED";
inline constexpr const char* same_jobs_variable = "BLOCKWORK_SAME_JOBS";
inline constexpr const char* any_order_variable = "BLOCKWORK_ANY_ORDER";
bool is_said_to_be_unchanged();
bool are_jobs_said_to_be_the_same();
bool is_any_order_allowed();

// These two speak of one moment, so they do not count for a launch that nobody has asked for.
inline constexpr std::array words_for_one_launch = {unchanged_variable, same_jobs_variable};
bool is_any_word_for_one_launch_said();

// What a new launch cannot prove.
struct Doubts {
  bool of_settings = false;           // that what the code reads is as it was: --unchanged
  bool of_job = false;                // that the work is this job's: --same-jobs
  std::vector<std::string> orders{};  // that these, which differ, do not matter: --any-order

  // Without the orders, which are in doubt only once they are seen to differ.
  static Doubts about(const detail::Plan& plan, bool is_named_by_dir = false);

  bool any() const { return of_settings || of_job || !orders.empty(); }
  Doubts without_those_answered() const;  // by the words that this process was given

  std::string words() const;  // the options that answer these, and those that were given already
  std::string words_with_meanings() const;
  // `resume` is the command to which the words are added, and `from_start` the safe remedy.
  std::string refusal(const std::string& resume, const std::string& from_start) const;
};

// The keys of Plan::orders.
std::vector<std::string> orders_of(const detail::Plan& plan);

}  // namespace bw
