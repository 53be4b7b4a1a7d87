#pragma once

// Puts a merge's `combine` to the test, on the values that the job really gave it. Running the job
// under other schedules would not do: the usual ones all bracket along the same tree.

#include "check/trace.hpp"

namespace bw::check {

struct Remark {
  enum class Kind : std::uint8_t {
    rounding,
    keeps_first,  // which is rarely meant, but may be
    grouping,     // it is not associative, but gives one result along the fixed tree
    unreliable,   // not even that, so there is no point in comparing runs
  };
  Kind kind = Kind::rounding;
  std::string text;
};

// At most one for each merge. Calls the job's callbacks, so it must run in a worker.
std::vector<Remark> examine_merges(const detail::Plan& plan,
                                   const std::map<std::uint64_t, MergeInput>& inputs);

}  // namespace bw::check
