#pragma once

// What one launcher's workers have measured, as it is kept among the job's logs.

#include "launcher/job_dir.hpp"
#include "runtime/machine/worker_profiler.hpp"

namespace bw {

struct Profile {
  static constexpr const char* extension = ".profile";

  struct Machine {
    std::string name;
    std::vector<Mark> marks;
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

  static std::optional<Profile> read(const fs::path& file);  // nothing if it is damaged
  void write(const fs::path& logs) const;                    // errors are ignored, as for any log
};

}  // namespace bw
