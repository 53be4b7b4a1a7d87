#pragma once

// Write-once registers beside a job's ledger: named values on which its machines agree before the
// job begins. They are in the directory `registers`, or under the keys `PREFIX/registers/`.

#include "storage/file.hpp"
#include "storage/storage.hpp"

namespace bw::storage {

// The calls block, start no thread, and return nothing if the ledger does not answer. Names may
// hold letters, digits and "-_.".
class Registers {
 public:
  // Values must not be empty, and etcd refuses requests of more than 1.5 MiB.
  static constexpr std::size_t max_value_bytes = 1 << 20;

  virtual ~Registers() = default;

  // Empty if it has not been written.
  virtual std::optional<Bytes> read(const std::string& name) = 0;

  // Writes it unless it has been written, and returns the value that it then has for good.
  virtual std::optional<Bytes> propose(const std::string& name, const Bytes& value,
                                       Durable durable) = 0;

  // The ledger's record, where reading it here saves a new connection. Otherwise it is empty.
  virtual Bytes read_record() { return {}; }
};

// Claims a ledger's directory as claim_directory does, while it is still empty, and throws BadInput
// if it cannot be trusted.
std::unique_ptr<Registers> open_registers(const LedgerPlace& place, const std::string& group = "");
std::unique_ptr<Registers> etcd_registers(const LedgerPlace& place);
std::unique_ptr<Registers> object_registers(const LedgerPlace& place);

}  // namespace bw::storage
