#include "io/machine_memo.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <blockwork/detail/worker_context.hpp>
#include <cstring>
#include <tuple>

#include "io/cache/shared_monitor.hpp"

namespace bw::io {
namespace {

using Key = std::array<std::uint64_t, 2>;

// Each key may be in one of a few slots, and takes the one with the oldest value. With only one,
// some of the hundreds of files that are read ahead would displace each other, and be inspected
// again. Values lie in a ring.
class Memo {
 public:
  Bytes get(const Key& key, const std::function<Bytes()>& make) {
    const std::size_t number = XXH3_64bits(key.data(), sizeof key) % (slots_.size() / ways);
    const EventCount::Topics topic = 1U << (number % 32);
    std::unique_lock lock(monitor_);
    Slot& slot = *std::ranges::min_element(
        std::span(slots_).subspan(number * ways, ways), {}, [&](const Slot& one) {
          return std::tuple(one.key != key, one.is_being_made, one.bytes > 0, one.position);
        });
    bool has_waited = false;
    for (; slot.is_being_made && slot.key == key; has_waited = true) {
      const std::uint64_t changes = monitor_.changes().count();
      lock.unlock();
      monitor_.changes().wait(changes, topic, std::chrono::seconds(1));
      lock.lock();
    }
    if (slot.key == key && slot.bytes > 0 && written_bytes_ - slot.position <= ring_.size())
      return Bytes::copy_of({&ring_[slot.position % ring_.size()], slot.bytes});
    // If the maker has failed, its waiters all try at once, and so do not wait out its timeout each
    // in turn.
    if (slot.is_being_made || has_waited) {
      lock.unlock();
      return make();
    }
    slot = {key, 0, 0, true};
    lock.unlock();
    try {
      Bytes value = make();
      settle(slot, value, topic);
      return value;
    } catch (...) {
      settle(slot, {}, topic);
      throw;
    }
  }

 private:
  static constexpr std::size_t ways = 8;

  struct Slot {
    Key key;
    std::uint64_t position;  // among all the bytes that were ever written
    std::uint32_t bytes;
    bool is_being_made;
  };

  void settle(Slot& slot, const Bytes& value, EventCount::Topics topic) {
    const std::lock_guard lock(monitor_);
    slot.is_being_made = false;
    monitor_.announce_change(topic);
    if (value.empty() || value.size() > ring_.size() / 8) return;
    const std::size_t room = ring_.size() - written_bytes_ % ring_.size();
    slot.position = written_bytes_ + (room < value.size() ? room : 0);
    slot.bytes = value.size();
    std::memcpy(&ring_[slot.position % ring_.size()], value.data(), value.size());
    written_bytes_ = slot.position + slot.bytes;
  }

  SharedMonitor monitor_;
  std::uint64_t written_bytes_ = 0;
  // The memory starts as zeros. These are not initialised, so that their pages stay untouched.
  std::array<Slot, 4096> slots_;
  std::array<char, machine_memo_bytes - (256 << 10)> ring_;
};
static_assert(sizeof(Memo) + offset_of_shared <= machine_memo_bytes);

}  // namespace

Bytes once_on_machine(std::uint64_t array, std::uint64_t place,
                      const std::function<Bytes()>& make) {
  const detail::WorkerContext* worker = detail::WorkerContext::current();
  if (worker == nullptr || worker->shared_memory().empty() || worker->workers() == 1) return make();
  const auto construct = [](void* at) { new (at) Memo; };
  return shared_in<Memo>(&worker->shared_memory()[machine_memo_offset], construct)
      .get({array, place}, make);
}

}  // namespace bw::io
