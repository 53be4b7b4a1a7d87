#pragma once

#include <memory>
#include <vector>

#include "storage/file.hpp"
#include "transport/shm/ring.hpp"

namespace bw {

// What the workers of one machine share in order to reach each other: a ring from each to each, and
// for each an eventfd that wakes it. A node makes it before it forks the workers, and then drops
// its own copy. It has no name, so no other process can get at it, and it vanishes with them.
class RingMesh {
 public:
  // The rings are sized so that together they stay within `budget_bytes`, if they can. That is
  // address space: a page is taken only when it is first used. Throws JobFailed.
  RingMesh(std::uint16_t slots, std::uint64_t budget_bytes);

  std::uint16_t slots() const { return static_cast<std::uint16_t>(wakeups_.size()); }
  Ring ring(std::uint16_t from, std::uint16_t to) const;
  // A child process must keep all of these open.
  std::vector<int> descriptors() const;

  // A worker announces that it is about to sleep, then looks at its rings once more, and then waits
  // for its descriptor to become readable. The others first change a ring and then call wake(). All
  // these steps are sequentially consistent, so one of the two always sees what the other did.
  void set_asleep(std::uint16_t slot, bool asleep) const { sleepers_[slot].is_asleep = asleep; }
  int wakeup_descriptor(std::uint16_t slot) const { return wakeups_[slot].get(); }
  // It costs a system call only if that worker is asleep.
  void wake(std::uint16_t slot) const;

 private:
  struct alignas(128) Sleeper {
    std::atomic<bool> is_asleep;
  };

  bool try_to_map();

  std::vector<Fd> wakeups_;
  std::size_t ring_bytes_;
  std::shared_ptr<void> memory_;  // holds the three arrays below
  std::byte* buffers_ = nullptr;
  RingHeader* headers_ = nullptr;
  Sleeper* sleepers_ = nullptr;
};

}  // namespace bw
