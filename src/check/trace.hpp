#pragma once

// A plan that writes down what each of its callbacks has made, so that two runs can be compared.

#include <blockwork/detail/plan.hpp>
#include <map>

#include "runtime/system.hpp"

namespace bw::check {

enum class Callback : std::uint32_t {
  load,
  each,
  send,
  receive,
  value,
  outcome,
  gather,
  seam,
  kept,
  join
};

// One call of a callback.
struct Call {
  // Every block makes the same sequence of calls, whatever the layout and the schedules. And a call
  // depends only on earlier ones. So the first that differs between two runs is the cause.
  std::uint64_t serial = 0;
  BlockId block;
  std::uint32_t step = 0;
  Callback callback = Callback::load;
  std::int64_t iteration = 0;
  Round round;
  std::uint64_t state = 0;   // a digest of what it left
  std::uint64_t output = 0;  // and of its messages, or its value for a merge
  std::int64_t window = 0;   // if the job slides, in which case the serials begin anew in each

  auto key() const { return std::tuple(window, callback == Callback::join, serial, block); }
};

// The values that went into one run of a merge. The scan of a job that slides counts as the step
// after the last, and its values are by window.
struct MergeInput {
  std::uint32_t step = 0;
  std::int64_t iteration = 0;
  std::map<BlockId, Bytes> values;
};

struct Tracing {
  bool keeps_values = false;             // of the 1st, 2nd, 4th, 8th ... run of each merge
  bool restores_state = false;           // saves and restores it before every callback
  std::uint64_t max_calls = UINT64_MAX;  // by one block: a flaw may keep a loop from ending
};

// The record of one run's calls. Workers append to one file, which they inherit, so the calls of a
// worker that is killed are kept too.
class Trace {
 public:
  Trace(const fs::path& file, Tracing tracing);

  // This object and `plan` outlive the result.
  detail::Plan wrap(const detail::Plan& plan) const;

  struct Contents {
    std::vector<Call> calls;                     // by key. After a recovery, some are there twice
    std::map<std::uint64_t, MergeInput> merges;  // by step, and then in the order of their runs
  };
  Contents read() const;

 private:
  fs::path path_;
  Fd file_;
  Tracing tracing_;
};

// The step as a merge of all blocks, if it is one. See MergeInput for the step after the last.
std::optional<detail::Merge> merge_at(const detail::Plan& plan, std::uint32_t step);

// Steps are counted as the job declared them, leaving out loops and conditions.
std::string name_of_step(const detail::Plan& plan, std::uint32_t step, std::string_view kind);
std::string name_of_callback(const detail::Plan& plan, const Call& call);
// Such as " in iteration 2", or nothing outside a loop.
std::string when(const detail::Plan& plan, std::uint32_t step, std::int64_t iteration);

}  // namespace bw::check
