#pragma once

namespace bw {

// While one exists, a fork on any other thread waits.
//
// A node forks its workers, and they use OpenSSL. If one of the node's other threads held a lock of
// that library at the moment of the fork, the worker would wait for it for ever. So those threads
// call OpenSSL only under a guard. They must not block or fork under it, nor make a second one.
class ForkGuard {
 public:
  ForkGuard();
  ~ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
};

}  // namespace bw
