#pragma once

// Decides which node runs each errand of a writer (detail/errands.hpp), and when another is asked
// too. This affects only speed. It has no thread, clock or network of its own.

#include <deque>

#include "protocol/messages/node.hpp"

namespace bw {

class ErrandQueue {
 public:
  // Serial 0 is a greeting, which opens the paths both ways. A node gets work once it has answered.
  using Send = std::function<void(const Address& node, std::uint64_t serial)>;
  // Is called once for each errand, and without a result if the errand is given up.
  using Finish = std::function<void(std::uint64_t serial, std::optional<Bytes> result)>;

  ErrandQueue(Send send, Finish finish) : send_(std::move(send)), finish_(std::move(finish)) {}

  void set_nodes(const std::set<Address>& nodes, Time now);
  bool has_nodes(Time now) const;  // that may yet answer

  void add(std::uint64_t serial, std::uint64_t memory_bytes, Time now);
  void on_done(ErrandDone done, Time now);
  void on_broken(const Address& node, Time now);
  void tick(Time now);

 private:
  struct Asked {
    Time at{};
    std::uint64_t memory_bytes = 0;
  };
  struct Runner {
    std::map<std::uint64_t, Asked> unanswered;  // by serial
    bool has_failed = false;
    std::uint64_t turn = 0;  // in which it was last given an errand

    Duration silence(Time now) const;
    bool has_room_for(std::uint64_t memory_bytes) const;
  };
  struct Errand {
    std::uint64_t serial = 0;
    std::uint64_t memory_bytes = 0;
    std::vector<Address> asked{};
  };

  Duration patience() const;
  bool awaits_any(const Errand& errand, Duration max_silence, Time now) const;
  bool ask_idlest(Errand& errand, Time now);

  const Send send_;
  const Finish finish_;
  std::map<Address, Runner> runners_;
  std::map<std::uint64_t, Errand> errands_;  // by serial
  std::deque<Duration> recent_;              // what the last few errands have taken
  std::uint64_t turns_ = 0;
};

}  // namespace bw
