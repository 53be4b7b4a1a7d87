#include "protocol/plan/block_state.hpp"

#include "base/require.hpp"
#include "core/hash.hpp"

namespace bw {

SpilledBytes::SpilledBytes(SpillHost& host, const Bytes& bytes)
    : host_(host), digest_(digest_of(bytes)), extent_(host.write(bytes)) {}

Bytes SpilledBytes::read() const {
  Bytes bytes = host_.read(extent_);
  if (digest_of(bytes) == digest_) return bytes;
  throw SpillFailed("a state that was spilled to the machine's disk came back damaged");
}

std::size_t write_block(const detail::Plan& plan, const std::vector<Bytes>& partial_values,
                        const void* state, std::byte* out) {
  Writer writer(out);
  writer(partial_values);
  plan.save(state, writer);
  return writer.size();
}

Bytes encode_block(const detail::Plan& plan, const std::vector<Bytes>& partial_values,
                   const void* state, const std::function<Bytes(std::size_t)>& allocate) {
  Bytes bytes = allocate(write_block(plan, partial_values, state, nullptr));
  const std::size_t written = write_block(plan, partial_values, state, bytes.data());
  BW_REQUIRE(written == bytes.size());
  return bytes;
}

detail::State decode_block(const detail::Plan& plan, const Bytes& bytes,
                           std::vector<Bytes>& partial_values) {
  Reader reader(bytes);
  reader(partial_values);
  detail::State state = plan.restore(reader);
  if (reader.left() > 0) throw Malformed("its state reads back shorter than it was written");
  return state;
}

void BlockState::spill(const detail::Plan& plan, SpillHost& host, const Bytes& encoded) {
  BW_REQUIRE(state_ && !spilled_);
  spilled_ = std::make_unique<Spilled>(plan, host, encoded);
  state_.reset();
}

void BlockState::read_back() const {
  std::vector<Bytes> no_partial_values;
  state_ = decode_block(spilled_->plan, spilled_->bytes.read(), no_partial_values);
  spilled_.reset();
}

}  // namespace bw
