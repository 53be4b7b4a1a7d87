#pragma once

#include <deque>
#include <optional>

#include "objects/access.hpp"
#include "objects/pace.hpp"
#include "objects/request.hpp"

namespace bw::objects {

// The attempts at one request. It decides when to make another, and when to give up.
class Attempts {
 public:
  using Time = Pace::Seconds;  // on a clock that stands still while the process is paused

  Attempts(const Request& request, const Patience& patience);
  Attempts(const Attempts&) = delete;
  ~Attempts();

  // Returns true once reply() is the last. Throws what ends the request without one.
  bool step(Transfers& transfers, Time now);
  Time next_step_at() const { return is_running() ? overdue_at_ : retry_at_; }
  Reply& reply() { return transfer_.reply; }

 private:
  bool is_running() const { return transfer_.state == Transfer::State::running; }
  bool has_room_in_store();
  void leave_store(bool is_told_to_slow_down);
  void begin(Transfers& transfers, Time now);
  bool take_body(std::string_view bytes);
  bool is_right_range() const;
  std::string version_of_range() const;
  bool has_found_version(Time now);
  void watch(Transfers& transfers, Time now);
  bool may_repeat(Time now);
  bool has_last_reply(Time now);
  bool may_be_cut_short();
  bool is_listing() const;
  void miss_answer() const;
  bool has_learned_from_refusal();
  void fail(const std::string& why, Time now);
  Time time_limit() const;

  const Request& request_;
  const Patience& patience_;
  std::string kind_;  // Requests of one kind are each other's peers.
  std::shared_ptr<const Access> access_;
  std::shared_ptr<const Access> redirected_;  // for the next attempt alone
  Transfer transfer_;

  std::deque<std::span<std::byte>> unfilled_;
  std::int64_t missing_bytes_ = 0;
  std::int64_t asked_bytes_ = 0;  // by this attempt
  std::int64_t next_offset_ = 0;
  bool has_checked_range_ = false;
  bool has_stopped_body_ = false;
  bool is_too_long_ = false;
  bool is_answered_ = false;
  bool is_counted_in_flight_ = false;
  std::int64_t unframed_bytes_ = -1;  // of the last body that ended with its connection

  Time began_at_{};
  Time overdue_at_{};
  Time moved_at_{};
  std::int64_t moved_bytes_ = 0;
  Time retry_at_{};
  std::optional<Time> failing_since_;
  std::string last_error_;
  int failures_ = 0;
  int straggles_ = 0;
  int lessons_ = 0;
  int redirects_ = 0;
  int waits_for_age_ = 0;
};

}  // namespace bw::objects
