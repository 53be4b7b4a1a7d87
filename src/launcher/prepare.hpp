#pragma once

#include "launcher/etcd_supervisor/etcd_cluster.hpp"
#include "launcher/job_dir.hpp"

namespace bw {

// A job that has passed every check that can be made before any work, with its directory locked.
struct PreparedJob {
  JobDir dir;
  JobFile file;
  JobSetup setup;
  std::unique_ptr<EtcdCluster> etcd;
  bool dir_is_new = false;  // we chose it, so nobody expects to find stores there afterwards
  bool resumed = false;
  bool from_start = false;
  bool was_here_before = false;  // the directory already held the job
};

// Throws BadInput.
PreparedJob prepare(const detail::Plan& plan, const RunOptions& options);

}  // namespace bw
