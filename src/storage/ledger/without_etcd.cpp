// Compiled in place of storage/ledger/etcd/ when BLOCKWORK_WITH_ETCD is off.

#include <blockwork/errors.hpp>

#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/registers.hpp"

namespace bw::storage {
namespace {

[[noreturn]] void refuse() {
  throw BadInput(
      "this Blockwork was built without etcd, so --ledger cannot be a URL; keep the ledger in a "
      "directory, or build with -DBLOCKWORK_WITH_ETCD=ON");
}

}  // namespace

void check_etcd_place(const LedgerPlace&) { refuse(); }
std::optional<bool> is_earlier_etcd_ledger(const LedgerPlace&) { refuse(); }
std::shared_ptr<BlockingLedger> etcd_ledger(const LedgerPlace&) { refuse(); }
std::unique_ptr<Registers> etcd_registers(const LedgerPlace&) { refuse(); }

}  // namespace bw::storage
