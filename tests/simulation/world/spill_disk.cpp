#include "world/spill_disk.hpp"

#include "base/require.hpp"
#include "world/world.hpp"

namespace bw::sim {

std::uint64_t SpillDisk::bytes_to_free(std::uint64_t /*largest_state_bytes*/) {
  const bool is_short = has_failed_ || world_.random.one_in(world_.hardware.memory_short_one_in);
  return is_short ? world_.random.pick({1, 100, 100'000}) : 0;
}

SpillExtent SpillDisk::write(const Bytes& bytes) {
  has_failed_ = machine_.disk.full > 0;
  if (has_failed_) throw SpillFailed("cannot spill: No space left on device");
  file_[end_] = Bytes::copy_of(bytes.text());
  return {std::exchange(end_, end_ + bytes.size()), bytes.size()};
}

Bytes SpillDisk::read(SpillExtent extent) {
  Bytes bytes = Bytes::copy_of(file_.at(extent.offset).text());
  if (machine_.defect == Defect::cannot_read && world_.random.one_in(2)) {
    world_.event("call:defect", &machine_);
    world_.event("spill-damaged", &machine_);
    bytes.data()[world_.random.below(bytes.size())] ^= std::byte{1};
  }
  return bytes;
}

void SpillDisk::release(SpillExtent extent) {
  const std::size_t erased = file_.erase(extent.offset);
  BW_REQUIRE(erased == 1);
}

}  // namespace bw::sim
