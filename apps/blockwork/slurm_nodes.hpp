#pragma once

// What Slurm says about the allocation in which this process runs.

#include <string>
#include <vector>

namespace command {

struct SlurmNode {
  std::string name;
  std::string address;
  int cores = 1;
};

// Both throw bw::BadInput outside an allocation.
std::string slurm_job_id();
std::vector<SlurmNode> slurm_nodes();

}  // namespace command
