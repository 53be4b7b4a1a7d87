#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "protocol/host.hpp"

namespace bw {

// A worker's part in replay, in which the blocks of a lost machine run again while all others stay
// where they are. For that, a worker logs the envelopes that it has sent to other machines since
// the last commit, and a digest of each that it has received from them. It later checks that the
// replayed blocks send the same again. The blocks of one machine are lost together, so envelopes
// between them are not logged. See journal/unit-of-failure.md.
class Replay {
 public:
  // These are independent: the log may be dropped while a replay is being verified.
  enum class LogMode : std::uint8_t { logging, dropped };
  enum class Status : std::uint8_t {
    verified,   // No replayed envelope is outstanding.
    verifying,  // Restored blocks have yet to repeat some envelopes.
    invalid,    // The replay cannot be trusted, and only a rollback can continue the job.
  };

  // The log begins after round `start`.
  Replay(Host& host, Round start) : host_(host), forgotten_(start) {}

  // ---- The log

  void on_sent(const EnvelopeBatch& batch);
  void on_received(const Envelope& envelope);
  void for_each_sent(const std::function<void(Envelope)>& take) const;
  std::size_t bytes() const { return sent_bytes_ + receipts_.size() * sizeof(Receipt); }

  // Whether the log has everything that came after `round`.
  bool covers(Round round) const { return forgotten_ <= round; }
  void forget_through(Round round);

  // Empties the log, and adds nothing to it until resume_logging().
  void drop_log();
  void resume_logging() { log_mode_ = LogMode::logging; }
  LogMode log_mode() const { return log_mode_; }

  // ---- Verification

  // The restored blocks will send all their envelopes again, and each must match its digest.
  void expect_again_from(const std::function<bool(BlockId)>& is_restored);
  // The latest round of an envelope that is expected again, or round 0 once all have come.
  Round last_expected() const { return unmatched_ > 0 ? expected_.back().round : Round(); }

  // Whether this envelope has been received before, in which case it must not be delivered again.
  // If it differs from the first, the replay becomes invalid.
  bool is_repeat(const Envelope& envelope) { return unmatched_ > 0 && match(envelope); }

  // Only the first call is logged as an event. There is no way back.
  void invalidate(Event event);

  Status status() const { return status_; }

 private:
  struct Receipt {
    Round round;
    BlockId from;
    BlockId to;
    std::uint64_t digest = 0;
    bool matched = false;

    auto key() const { return std::tuple(round, from, to); }
  };

  bool match(const Envelope& envelope);
  void set_unmatched(std::size_t count);

  Host& host_;
  LogMode log_mode_ = LogMode::logging;
  Round forgotten_;  // the log lacks something of this round, and nothing of any later one
  std::deque<EnvelopeBatch> sent_;
  std::size_t sent_bytes_ = 0;
  std::deque<Receipt> receipts_;

  Status status_ = Status::verified;
  std::vector<Receipt> expected_;  // sorted by key
  std::size_t unmatched_ = 0;
};

}  // namespace bw
