#pragma once

// Write-once registers beside a job's ledger: named values on which its launchers agree. Writing
// one is a compare-and-swap that expects nothing to be there.

#include <blockwork/bytes.hpp>
#include <optional>
#include <string>

#include "protocol/timeouts.hpp"

namespace bw {

enum class Durable : bool { no, yes };

// The calls block, and return nothing if the ledger does not answer. A write may then still take
// effect, at any later time. Names may hold letters, digits and "-_.". A slow call may start a
// thread, which ends with the object, so that must be gone before a fork.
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

  // Each register has a small value beside it that may be overwritten, and may be lost. Reading it
  // gives nothing if there is none.
  virtual void overwrite(const std::string& name, const Bytes& value) = 0;
  virtual std::optional<Bytes> glance(const std::string& name) = 0;

  // The ledger's record, where reading it here saves a new connection. Otherwise it is empty.
  virtual Bytes read_record() { return {}; }

  // A time limit that covers calls of these registers, made longer if they are known to be slow.
  virtual Duration scaled(Duration limit) const { return limit; }
};

}  // namespace bw
