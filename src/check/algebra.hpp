#pragma once

// Tests that a merge's `combine` is associative, on the values that the job really gave it. Running
// the job under other schedules would not show that, since the usual ones all combine values along
// the same tree.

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

// Returns at most one remark for each merge. It calls the job's callbacks, so it must run in a
// worker.
std::vector<Remark> examine_merges(const detail::Plan& plan,
                                   const std::map<std::uint64_t, MergeInput>& inputs);

}  // namespace bw::check
