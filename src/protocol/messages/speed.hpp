#pragma once

// What nodes and the coordinator tell each other about slow links and disks. A machine that finds
// its own too slow for its work asks for a trial. In a trial, all machines time theirs at once.

#include <cstdint>

namespace bw {

// A link or a disk that is at least this fast never counts as slow.
inline constexpr float adequate_bytes_per_second = 10e6;
// Nor does one unless that of the usual machine is this many times as fast.
inline constexpr float min_speed_ratio = 4;

struct SpeedReport {
  bool asks_for_trial = false;
  std::uint64_t trial = 0;  // the last that it has finished
  float bytes_per_second = 0;
  // For a link: the share of its probes that were lately lost, and whether the machine and its link
  // were idle for much of that time.
  float loss = 0;
  bool has_waited = false;

  friend bool operator==(const SpeedReport&, const SpeedReport&) = default;
};

struct SpeedReports {
  SpeedReport link;
  SpeedReport disk;

  friend bool operator==(const SpeedReports&, const SpeedReports&) = default;
};

// Each names the trial that is under way, or is 0.
struct SpeedTrials {
  std::uint64_t link = 0;
  std::uint64_t disk = 0;

  friend bool operator==(const SpeedTrials&, const SpeedTrials&) = default;
};

}  // namespace bw
