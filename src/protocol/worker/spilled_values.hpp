#pragma once

#include <map>

#include "protocol/plan/block_state.hpp"

namespace bw {

// Those of a block's messages and partial values that are on the disk. Each has left a stub in its
// place, which may be moved about like the value, and is known by its address.
class SpilledValues {
 public:
  static constexpr std::size_t stub_bytes = 1;

  void spill(Bytes& value, SpillHost& host);  // If this throws SpillFailed, the value stays.

  // These two leave a value alone unless it is a stub, and throw as SpilledBytes::read() does.
  void read_back(Bytes& value);
  Bytes copy_of(const Bytes& value) const;

  std::uint64_t size_of(const Bytes& value) const;

 private:
  struct Entry {
    Bytes stub;  // so that no other value gets its address
    std::unique_ptr<SpilledBytes> bytes;
  };

  const SpilledBytes* find(const Bytes& value) const;

  std::map<const std::byte*, Entry> by_stub_;
};

}  // namespace bw
