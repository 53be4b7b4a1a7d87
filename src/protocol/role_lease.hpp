#pragma once

// Says which launcher has a role: writing the output, running the program between two jobs, or one
// part of shared work.
//
// The role's history is a chain of registers. Each entry is a claim, or says that the work is done.
// A holder finishes, and another takes over, by writing the same next register, so exactly one of
// them succeeds. Time decides only when another may try. A holder that has been replaced may still
// be running, so each role must make that harmless in its own way.

#include <vector>

#include "protocol/registers.hpp"
#include "protocol/timeouts.hpp"

namespace bw {

// A holder's signs of life. They cease if it gets no further with its work.
class LeaseRenewal {
 public:
  static constexpr Duration interval = Timeouts::role_timeout / 8;

  LeaseRenewal(std::string claim, Duration stall_timeout)
      : claim_(std::move(claim)), stall_timeout_(stall_timeout) {}

  // For work that shows no progress: the signs cease only if the process does.
  LeaseRenewal while_alive() const { return {claim_, Duration::max()}; }

  // Call it once in each interval, with a count that rises while the work advances.
  void tick(Registers& registers, Time now, std::uint64_t progress);

 private:
  std::string claim_;
  Duration stall_timeout_;
  std::optional<std::uint64_t> progress_;
  Time progressed_at_{};
};

class RoleLease {
 public:
  struct Role {
    std::string name;
    Duration timeout = Timeouts::role_timeout;
    // A brief role needs neither renewals nor syncs, and its entries may be lost with the power.
    bool is_brief = false;
  };
  struct Entry {
    std::string machine;
    std::uint64_t process = 0;  // a random number
    bool is_done = false;
    Bytes note;  // whatever the role has to say
  };
  enum class Answer : std::uint8_t { yes, no, unanswered };

  RoleLease(Registers& registers, Role role, std::string machine, std::uint64_t process)
      : registers_(registers), role_(std::move(role)), self_{std::move(machine), process} {}

  // Reads what is new, but stops after an entry that is done. Says whether there was any.
  Answer refresh(Time now);
  const std::vector<Entry>& entries() const { return entries_; }
  bool is_done() const { return !entries_.empty() && entries_.back().is_done; }
  bool is_held() const;  // by this process, as far as it knows

  // Whether nothing has happened for so long that the role may be taken. A claim in this machine's
  // own name is not waited for, since a machine runs one launcher at a time.
  bool has_lapsed(Time now) const { return has_lapsed(now, role_.timeout); }
  bool has_lapsed(Time now, Duration timeout) const;
  void begin_waiting(Time now) { heard_at_ = now; }
  std::size_t takeovers() const;  // since the work was last done

  // These add an entry, unless another has been added first. If unanswered, call the same again.
  Answer try_take(Time now, Bytes note = {}) { return try_append(now, false, std::move(note)); }
  Answer try_finish(Time now, Bytes note) { return try_append(now, true, std::move(note)); }
  // A claim in another machine's name, so that the next launcher there comes first.
  Answer try_give(Time now, std::string machine) {
    return try_append(now, {std::move(machine), self_.process});
  }

  LeaseRenewal renewal() const;  // of the claim that this process holds

 private:
  std::string name_of(std::size_t number) const;
  Duration doubled(Duration wait) const;
  Answer try_append(Time now, bool is_done, Bytes note);
  Answer try_append(Time now, const Entry& entry);
  void learn(const Bytes& entry, Time now);

  Registers& registers_;
  Role role_;
  Entry self_;
  std::vector<Entry> entries_;
  Bytes sign_of_life_;
  std::optional<Time> heard_at_;
};

}  // namespace bw
