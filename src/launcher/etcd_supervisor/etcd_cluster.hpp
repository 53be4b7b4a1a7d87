#pragma once

#include "storage/storage.hpp"

namespace bw {

// Three etcd members for one job, on loopback and with client certificates. They keep their data
// in `dir`, start again from it, and end with this object or with the thread that calls it, which
// should be the main one. It starts no threads. `dir`/members.json lists their pids, URLs and
// disks.
class EtcdCluster {
 public:
  virtual ~EtcdCluster() = default;

  // Waits for a quorum. Throws BadInput if there is no etcd or `dir` is unusable, and JobFailed if
  // the members do not start or two have lost their disks.
  static std::unique_ptr<EtcdCluster> start(const std::filesystem::path& dir);

  virtual LedgerPlace place() const = 0;

  // Call it regularly. It restarts a member that has died, or replaces it if its disk may have lost
  // writes.
  virtual void supervise() = 0;
};

}  // namespace bw
