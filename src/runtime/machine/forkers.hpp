#pragma once

#include "runtime/system.hpp"

namespace bw {

// How many of its workers a node leaves to each forker, so that the last one starts soonest. It
// forks the rest itself.
std::vector<int> shares_of_forkers(int workers, int cores);

// A process forks only one child at a time, and each fork of an interpreter takes about 10 ms. So a
// forker is a child that forks several more and exits, which leaves them to this process.
// See journal/fixed-costs.md.
//
// Until `adopt` returns, this process also adopts any other orphan among its descendants.
class Forkers {
 public:
  struct Child {
    std::size_t number;
    std::vector<int> keep;  // This and `body` are as for spawn().
    std::function<void()> body;
  };

  // The children's numbers will be below `count`.
  Forkers(std::size_t count, std::uint64_t launch_tag);
  Forkers(const Forkers&) = delete;
  ~Forkers();

  void start(std::span<const Child> children);

  // Stores the children's ids by their numbers, and then lets them run. They are now just as if
  // spawn() had started them. A forker that fails, or is still there after `patience`, leaves the
  // rest of its children unstarted, and their ids unchanged.
  void adopt(std::span<std::atomic<pid_t>> ids, Clock::duration patience);

 private:
  SharedArray<std::atomic<pid_t>> forked_;
  std::uint64_t launch_tag_;
  std::pair<Fd, Fd> gate_;  // Children wait until the first end is shut down.
  std::vector<pid_t> forkers_;
};

}  // namespace bw
