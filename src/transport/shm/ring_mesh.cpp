#include "transport/shm/ring_mesh.hpp"

#include <sys/eventfd.h>

#include <bit>

#include "base/shared_memory.hpp"
#include "core/system_error.hpp"

namespace bw {
namespace {

// What does not fit into a ring waits until its sender is between callbacks again, so a ring should
// hold a whole round's messages.
constexpr std::uint64_t min_ring_bytes = 64 << 10;
constexpr std::uint64_t max_ring_bytes = 4 << 20;
// If the system grants little address space, rings shrink as far as this.
constexpr std::uint64_t last_resort_ring_bytes = 4 << 10;

}  // namespace

RingMesh::RingMesh(std::uint16_t slots, std::uint64_t budget_bytes)
    : ring_bytes_(std::bit_floor(std::clamp(budget_bytes / (std::uint64_t{slots} * slots),
                                            min_ring_bytes, max_ring_bytes))) {
  for (std::uint16_t slot = 0; slot < slots; ++slot) {
    wakeups_.emplace_back(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd"));
  }
  for (; !try_to_map(); ring_bytes_ /= 2) {
    if (ring_bytes_ == last_resort_ring_bytes) throw_errno("map shared memory");
  }
}

bool RingMesh::try_to_map() {
  const std::size_t rings = wakeups_.size() * wakeups_.size();
  const std::size_t bytes = rings * (ring_bytes_ + sizeof(RingHeader)) + slots() * sizeof(Sleeper);
  memory_ = try_map_shared(bytes);
  if (!memory_) return false;
  buffers_ = static_cast<std::byte*>(memory_.get());
  headers_ = reinterpret_cast<RingHeader*>(buffers_ + rings * ring_bytes_);
  sleepers_ = reinterpret_cast<Sleeper*>(headers_ + rings);
  return true;
}

// The headers that one worker polls lie side by side.
Ring RingMesh::ring(std::uint16_t from, std::uint16_t to) const {
  BW_REQUIRE(from < slots() && to < slots());
  const std::size_t index = std::size_t{to} * slots() + from;
  return {headers_ + index, {buffers_ + index * ring_bytes_, ring_bytes_}};
}

std::vector<int> RingMesh::descriptors() const {
  std::vector<int> numbers;
  numbers.reserve(wakeups_.size());
  for (const Fd& wakeup : wakeups_) numbers.push_back(wakeup.get());
  return numbers;
}

void RingMesh::wake(std::uint16_t slot) const {
  std::atomic<bool>& is_asleep = sleepers_[slot].is_asleep;
  if (is_asleep && is_asleep.exchange(false)) eventfd_write(wakeup_descriptor(slot), 1);
}

}  // namespace bw
