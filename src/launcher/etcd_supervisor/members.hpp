#pragma once

// What a cluster of our own remembers in its members.json, where operators and tests can read it.

#include <array>

#include "launcher/etcd_supervisor/member_process.hpp"
#include "launcher/etcd_supervisor/wal_check.hpp"
#include "storage/io_thread.hpp"

namespace bw::storage {

// One of the cluster's three places. A member that is replaced leaves its seat to a new one, which
// has another peer port: that is how the two are told apart in etcd's own list.
struct Seat {
  std::string name;
  Path data_dir;
  std::uint16_t client_port = 0;
  std::uint16_t peer_port = 0;
  bool launched = false;  // from then on it may have voted, and never starts on an empty disk again
  WalCheck disk;
  MemberProcess process;
  Clock::time_point started;  // not saved, like what follows
  int quick_failures = 0;     // in a row

  std::string client_url() const { return "https://127.0.0.1:" + std::to_string(client_port); }
  std::string peer_url() const { return "https://127.0.0.1:" + std::to_string(peer_port); }
};

class Members {
 public:
  // Reads the file if there is one. Throws BadInput if it is damaged, or lost while disks remain.
  explicit Members(const Path& dir);

  // Writes the file durably, if anything has changed.
  bool save();

  bool formed = false;  // until then nobody has used the cluster, and it may be begun again
  std::array<Seat, 3> seats;

 private:
  void load(std::string_view text);

  Path dir_;
  std::string saved_;
};

}  // namespace bw::storage
