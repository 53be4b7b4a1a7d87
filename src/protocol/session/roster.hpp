#pragma once

// The machines of a pool. Each takes the first free seat, which gives it its name for good, and
// keeps a sign of life beside that. Each watches the next seat and marks it if it falls silent, so
// a client can count the machines at once. A wrong mark lasts only until the next sign.
//
// The roster tells a job how many machines to wait for. Who takes part is for the job to decide.

#include <map>
#include <vector>

#include "protocol/registers.hpp"

namespace bw::session {

struct Seat {
  std::uint64_t process = 0;  // a random number
  int workers = 1;
  std::uint64_t memory_bytes = 0;
  std::string host{};
};

struct Sign {
  enum class Presence : std::uint8_t { present, lost, left };

  Presence presence = Presence::present;
  int job = 0;  // the latest that it has started
  bool is_running = false;
  std::uint64_t beat = 0;

  bool is_present() const { return presence == Presence::present; }
};

std::string name_of_seat(int seat);  // m0, m1, ...

class Roster {
 public:
  explicit Roster(Registers& registers) : registers_(registers) {}

  bool refresh();  // learns of new seats; false if the registers did not answer
  const std::vector<Seat>& seats() const { return seats_; }
  std::optional<int> take_seat(const Seat& own);  // if there is no answer, call it again

  Sign sign_of(int seat) const;
  void show(int seat, const Sign& sign);
  std::vector<int> present() const;

  // Call it once in each LeaseRenewal::interval. It looks at the seats from `first` on, around the
  // ring, until it finds one that has lately shown life, and says whether it has.
  bool watch(int first, Time now);

 private:
  struct Watched {
    std::uint64_t beat = 0;
    Time since{};
    bool has_changed = false;
  };

  Registers& registers_;
  std::vector<Seat> seats_;
  std::map<int, Watched> watched_;
};

}  // namespace bw::session
