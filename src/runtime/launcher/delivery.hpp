#pragma once

// From an ending in the ledger to an answer in the caller's hands.

#include <thread>

#include "runtime/launcher/job_dir.hpp"
#include "runtime/launcher/ledger_client.hpp"

namespace bw {

std::vector<std::string> result_holders(const Record& record);

// Nothing unless the stores of these machines have all of it between them.
std::optional<Result> read_result(const detail::Plan& plan, const Record& record, const JobDir& dir,
                                  const std::vector<std::string>& machines);

// While this lives the ledger's pulse goes on, which tells the second holder of the result that the
// first is still at work on the output.
class SignOfLife {
 public:
  explicit SignOfLife(LedgerPlace place);

 private:
  std::jthread thread_;
};

// Among separate machines: whether this holder of the result is the one to write the output. The
// first holder has a head start, which is short unless it gives signs of life, and the other stands
// in unless the ledger says by then that the output is written. A claim made before writing would
// be no use: the claimant may die.
bool is_our_turn_to_deliver(LedgerClient& ledger, const std::string& machine);
void record_delivery(LedgerClient& ledger, const std::string& machine);

}  // namespace bw
