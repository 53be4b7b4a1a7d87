#pragma once

#include <sys/types.h>

#include "storage/file.hpp"

namespace bw::storage {

// Looks for etcd beside the running executable, and then on PATH. Throws BadInput.
Path find_etcd();

bool loopback_port_is_free(std::uint16_t port);

// Picks a port outside the kernel's range for outgoing connections, so that it stays free while the
// member is down.
std::uint16_t pick_loopback_port();

// A child that ends with this object, or with the thread that started it.
class MemberProcess {
 public:
  MemberProcess() = default;
  MemberProcess(const MemberProcess&) = delete;
  ~MemberProcess() { kill(); }

  void start(const std::vector<std::string>& command, const Path& log);  // in the folder of `log`
  void kill();

  // Checks whether the process has ended, without waiting.
  void poll();

  pid_t pid() const { return pid_; }
  bool running() const { return pid_ != 0; }
  bool gave_up() const { return gave_up_; }  // its last run ended of its own accord

 private:
  pid_t pid_ = 0;
  bool gave_up_ = false;
};

}  // namespace bw::storage
