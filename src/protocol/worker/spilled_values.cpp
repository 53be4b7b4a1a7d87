#include "protocol/worker/spilled_values.hpp"

#include "base/require.hpp"

namespace bw {

void SpilledValues::spill(Bytes& value, SpillHost& host) {
  BW_REQUIRE(value.size() > stub_bytes);
  Entry entry{Bytes(stub_bytes), std::make_unique<SpilledBytes>(host, value)};
  value = entry.stub;
  by_stub_.emplace(value.data(), std::move(entry));
}

const SpilledBytes* SpilledValues::find(const Bytes& value) const {
  const auto found = by_stub_.find(value.data());
  return found != by_stub_.end() ? found->second.bytes.get() : nullptr;
}

void SpilledValues::read_back(Bytes& value) {
  if (const SpilledBytes* spilled = find(value))
    by_stub_.erase(std::exchange(value, spilled->read()).data());
}

Bytes SpilledValues::copy_of(const Bytes& value) const {
  const SpilledBytes* spilled = find(value);
  return spilled != nullptr ? spilled->read() : value;
}

std::uint64_t SpilledValues::size_of(const Bytes& value) const {
  const SpilledBytes* spilled = find(value);
  return spilled != nullptr ? spilled->size() : value.size();
}

}  // namespace bw
