#pragma once

#include <blockwork/sharing.hpp>

#include "protocol/role_lease.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {

// One machine's side of bw::share_work. Each part is a role, and its result is the note with which
// it is recorded as done. This affects only speed: a machine that gets no valid result for a part
// computes that part itself.
class SharedWork {
 public:
  struct Timeouts {
    Duration takeover = bw::Timeouts::role_timeout;
    Duration max_age = bw::Timeouts::shared_work_max_age;
  };

  SharedWork(storage::Registers& registers, std::string machine, const ComputePart& compute,
             Timeouts timeouts);

  std::vector<Bytes> run(const Bytes& topic, std::size_t parts);

 private:
  // Each of these throws Unanswered.
  void join(const Bytes& topic);
  Bytes compute_and_publish(std::size_t part, RoleLease& lease);
  std::optional<Bytes> await(std::size_t part, RoleLease& lease, Time since);

  storage::Registers& registers_;
  std::string machine_;
  const ComputePart& compute_;
  Timeouts timeouts_;
  std::uint64_t process_;  // tells this process's claims from all others
  std::string prefix_;
};

}  // namespace bw
