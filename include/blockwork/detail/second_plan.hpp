#pragma once

// For a closed job whose plan rests on a presumption about its input, which callbacks verify as
// they read. If that proves wrong, the job drops all that it has computed, and runs a second plan
// that presumes nothing. It stays one job, with the same fingerprint, directory and ledger, and the
// ledger tells every machine and every resume which plan is in force. See
// journal/inspecting-late.md.
//
// A job on one host also turns to that plan if its input has been touched, as by chmod.

#include <functional>
#include <string_view>

namespace bw::detail {

// A callback reports a wrong presumption by a BadInput that has these words.
inline constexpr std::string_view words_of_a_wrong_presumption =
    " than the files around it suggested";

// While one exists, a job that this thread runs has a second plan.
class SecondPlan {
 public:
  // `run` declares that plan, with the same outputs and results as the first, and runs it.
  explicit SecondPlan(std::function<void()> run);
  SecondPlan(const SecondPlan&) = delete;
  ~SecondPlan();
};

}  // namespace bw::detail
