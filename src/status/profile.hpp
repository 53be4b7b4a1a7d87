#pragma once

// What one launcher's workers have measured, as it is kept among the job's logs.

#include "job/job_dir.hpp"
#include "status/activity_sampler.hpp"

namespace bw {

struct Profile {
  static constexpr const char* extension = ".profile";

  struct Machine {
    std::string name;
    std::vector<Mark> marks;
    ActivitySeconds seconds{};  // of all its workers together
    std::uint64_t peak_bytes = 0;
    std::uint64_t limit_bytes = 0;
    std::uint64_t spilled_bytes = 0;
  };
  struct Step {
    std::uint32_t number = 0;  // as the analyst counts them; 0 for the load
    std::string name;
    ActivitySeconds seconds{};  // of all the workers on this host together
  };
  struct Cost {
    std::uint32_t block;
    float seconds;
  };

  Hash fingerprint;
  Grid grid;
  std::vector<std::uint32_t> merges;  // the indices of those that the job declared
  double launched_at = 0;             // in seconds since 1970
  double seconds = 0;                 // from then until this was taken
  std::vector<Machine> machines;
  std::vector<Cost> costs;  // of the blocks that have run on this host
  std::vector<Step> steps;  // the plan's, then the gather, then the load
  std::map<std::string, std::int64_t> input_counts;
  bool slides = false;  // so that no machine holds any block for long

  static std::optional<Profile> read(const fs::path& file);  // nothing if it is damaged
  void write(const fs::path& logs) const;                    // errors are ignored, as for any log
};

}  // namespace bw
