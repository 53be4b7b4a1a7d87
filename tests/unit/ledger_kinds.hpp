#pragma once

#include "launcher/etcd_supervisor/etcd_cluster.hpp"
#include "object_store_rig.hpp"

namespace bw::storage_rig {

// A place for a ledger, with the servers that it needs.
struct LedgerOfKind {
  static inline const std::vector<std::string> all{"directory", "etcd", "s3", "s3_with_faults"};

  explicit LedgerOfKind(const std::string& kind) {
    if (kind == "etcd") {
      etcd = EtcdCluster::start(scratch / "etcd");
      place = etcd->place();
    } else if (kind != "directory") {
      store.emplace();
      place = {.endpoints = {"s3://bucket/ledgers"}, .key = "job"};
    }
    // The client gives up on a request that hangs, and repeats it. The first try then lands late.
    if (kind == "s3_with_faults" && !is_missing()) {
      store->faults(
          "slow_down=0.03&reset=0.03&lose_reply=0.05&truncate=0.03&hang=0.003&stall=0.003&stall_s="
          "1");
    }
  }

  bool is_missing() const { return store && !store->is_running(); }

  Scratch scratch;
  std::unique_ptr<EtcdCluster> etcd;
  std::optional<ObjectStore> store;
  LedgerPlace place{.dir = scratch / "job/ledger"};
};

}  // namespace bw::storage_rig
