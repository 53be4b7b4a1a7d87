#pragma once

// A machine that does not publish a finished job may call it done only once the ledger says who
// has.

#include "protocol/publishing/publisher.hpp"

namespace bw {

class Onlooker {
 public:
  enum class Status : std::uint8_t {
    waiting,
    published,
    void_result,  // see Publisher
    abandoned,    // no holder has shown a sign of life for Timeouts::holders_timeout
  };

  Onlooker(RunId run, Epoch epoch, Registers& registers);

  // What a holder renews for as long as it tries. Unlike a claim it needs no progress, since the
  // program may take any time over its result.
  static LeaseRenewal presence_in(RunId run);
  static std::optional<Bytes> sign_of_holders(Registers& registers,
                                              RunId run);  // which that changes

  // For a holder that leaves with an error of its own. Its result is not lost, and another machine
  // that computed it again would most likely meet the same error.
  // `process` is a random number.
  static void leave_word_of_failure(Registers& registers, RunId run, Epoch epoch,
                                    std::uint64_t process);
  bool has_holder_failed() const;
  // For a machine that was started after the job had ended. An error that came before that, such
  // as a full disk, may have been mended.
  void overlook_earlier_failure();

  // Reads the ledger once. A publication after a later start of the job counts too.
  Status look(Time now);

  // Whether the holders could have been heard. They cannot while the ledger does not answer.
  bool is_sure_of_silence() const { return surely_silent_for_ >= Timeouts::holders_timeout; }
  // Tries to declare an abandoned result void, so that it is computed again from the last commit.
  // The next look() tells what came of that. Returns false if the job has been run again already.
  bool give_up_on_holder(Time now);
  std::optional<Publisher::Finding> why_void() const { return Publisher::why_void(lease_, epoch_); }

  std::set<std::string> publishers() const;  // all that have published this result so far

  // These three are for when it is published.
  const std::string& machine() const { return publication_->machine; }
  bool was_published_before() const { return !has_waited_; }  // the first answer of the ledger
  bool sees(const Outputs& outputs) const;  // whether all of them, and at least one, are here

 private:
  const RunId run_;
  const Epoch epoch_;
  Registers& registers_;
  RoleLease lease_;
  std::optional<RoleLease::Entry> publication_;
  bool has_waited_ = false;
  Bytes sign_of_life_;
  std::optional<Bytes> earlier_failure_;
  Duration silent_for_{};
  Duration surely_silent_for_{};  // the part of that in which the ledger answered
  bool was_answered_ = false;
  std::optional<Time> looked_at_;
};

}  // namespace bw
