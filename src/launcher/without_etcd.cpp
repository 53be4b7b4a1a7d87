// Compiled in place of launcher/etcd_supervisor/ when BLOCKWORK_WITH_ETCD is off.

#include <blockwork/errors.hpp>

#include "launcher/etcd_supervisor/etcd_cluster.hpp"

namespace bw {

std::unique_ptr<EtcdCluster> EtcdCluster::start(const std::filesystem::path&) {
  throw BadInput(
      "this Blockwork was built without etcd; use --ledger dir, or build with "
      "-DBLOCKWORK_WITH_ETCD=ON");
}

}  // namespace bw
