#pragma once

#include "jobs/job.hpp"

namespace bw::sim {

// The value of the scan in a random job that slides. It tells the checkers which windows have gone
// into it, and what chance gave to each.
struct Trail {
  struct Window {
    std::int64_t number = 0;
    std::uint64_t took = 0;  // the digest of a seam
    std::uint64_t gave = 0;
  };

  std::vector<Window> windows{};
  Rolls rolls{};
  std::uint64_t rounded = 0;  // in some jobs it depends on the grouping, as a sum of floats does
};

// What the shard of a commit holds.
struct SavedEdge {
  Bytes seam;
  Bytes carry;
};

}  // namespace bw::sim
