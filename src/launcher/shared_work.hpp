#pragma once

#include <blockwork/sharing.hpp>
#include <chrono>

#include "protocol/timeouts.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {

// One machine's side of bw::share_work. A machine claims a part in one register, and publishes the
// result in another. This affects only speed: a machine that gets no valid result for a part
// computes that part itself.
class SharedWork {
 public:
  struct Timeouts {
    Duration takeover = bw::Timeouts::shared_work_takeover;
    Duration max_age = bw::Timeouts::shared_work_max_age;
  };

  SharedWork(storage::Registers& registers, std::string machine, const ComputePart& compute,
             Timeouts timeouts);

  std::vector<Bytes> run(const Bytes& topic, std::size_t parts);

 private:
  // Each of these throws Unanswered.
  void join(const Bytes& topic);
  bool claim(const std::string& name);
  Bytes compute_and_publish(std::size_t part);
  std::optional<Bytes> await(std::size_t part);
  std::string name_of(std::string_view kind, std::size_t part) const;

  storage::Registers& registers_;
  std::string machine_;
  const ComputePart& compute_;
  Timeouts timeouts_;
  Bytes token_;  // tells this process's claims from all others
  std::string prefix_;
  std::chrono::steady_clock::time_point started_at_;
};

}  // namespace bw
