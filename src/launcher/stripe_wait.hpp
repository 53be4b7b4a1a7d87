#pragma once

// What a publisher does while the next piece of a stripe does not come.

#include "job/lease_keeper.hpp"
#include "launcher/output_files.hpp"
#include "launcher/prepared_job.hpp"

namespace bw {

class StripeWait {
 public:
  // Tells `outputs` of the holders that the record names. `given_up` outlasts one attempt to write.
  // `publisher` is the other machine that has written the output, if any has.
  StripeWait(const PreparedJob& job, const Record& record, OutputFiles& outputs,
             std::optional<Hash>& given_up, std::string publisher);

  // Call it after each try that has failed. It looks for holders that have been launched again,
  // then names the machines that it waits for, and in the end throws JobFailed.
  void on_absent(const OutputPiece& piece);

 private:
  const PreparedJob& job_;
  const Record& record_;
  OutputFiles& outputs_;
  std::optional<Hash>& given_up_;  // the piece for which an earlier attempt has waited in vain
  std::string publisher_;
  std::unique_ptr<Registers> registers_;
  WatchedClock clock_;
  Hash awaited_;
  Time awaited_since_{};
  Time looked_at_{};  // for holders
  std::set<LogId> named_;
};

}  // namespace bw
