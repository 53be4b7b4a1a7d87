#pragma once

#include <blockwork/block.hpp>
#include <blockwork/merging.hpp>
#include <map>
#include <string>
#include <variant>
#include <vector>

namespace bw {

// A complete answer, and how the run went.
struct Result {
  MergedValues values;
  double read_seconds = 0;                            // the longest that any worker spent loading
  std::vector<std::vector<std::uint32_t>> schedules;  // for each merge in the plan that ran
  std::vector<MergeReport> merges;                    // the same ones, at more length
  std::uint64_t commits = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t blocks_moved = 0;
  // The program's own fields for the outcome that --json prints.
  std::map<std::string, std::variant<std::string, std::int64_t, double>> notes;

  template <class T>
  const T& get(Merged<T> merged) const {
    return values.get(merged);
  }
};

}  // namespace bw
