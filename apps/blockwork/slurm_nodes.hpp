#pragma once

// What Slurm says about the allocation in which this process runs.

#include <optional>
#include <string>
#include <vector>

namespace command {

struct SlurmNode {
  std::string name;
  std::string address;
  int cores = 1;
  std::optional<int> component{};  // of a heterogeneous job
};

// Both throw bw::BadInput outside an allocation.
// One run of a batch script, or one salloc. A job that is requeued keeps its id.
struct SlurmRun {
  std::string job_id;
  int restarts = 0;

  static SlurmRun current();
  static SlurmRun parse(const std::string& text);  // it has no id if `text` is empty
  std::string text() const;

  bool is_requeue_of(const SlurmRun& earlier) const {
    return job_id == earlier.job_id && restarts > earlier.restarts;
  }
  bool operator==(const SlurmRun&) const = default;
};
std::vector<SlurmNode> slurm_nodes();

// The start of a command that runs a program on that node, as a step of its own.
std::vector<std::string> srun_on(const SlurmNode& node);

}  // namespace command
