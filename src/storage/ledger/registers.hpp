#pragma once

// A ledger's registers are in the directory `registers`, or under the keys `PREFIX/registers/`.

#include "protocol/registers.hpp"
#include "storage/file.hpp"
#include "storage/storage.hpp"

namespace bw::storage {

using bw::Registers;

// Claims a ledger's directory as claim_directory does, while it is still empty, and throws BadInput
// if it cannot be trusted. The first call of etcd may wait for `queue` behind those of others.
std::unique_ptr<Registers> open_registers(const LedgerPlace& place, const std::string& group = "",
                                          Duration queue = {});
std::unique_ptr<Registers> directory_registers(const Path& dir);  // in a trusted directory
std::unique_ptr<Registers> etcd_registers(const LedgerPlace& place, Duration queue = {});
std::unique_ptr<Registers> object_registers(const LedgerPlace& place);

}  // namespace bw::storage
