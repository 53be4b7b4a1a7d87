// The input is a frame of zstd. We may take it only as zstd's library does.

#include "io/zstd/frame.hpp"
#include "target.hpp"
#include "zstd_frames.hpp"

namespace bw::fuzz {

using namespace zstd_frames;

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    const Buffer frame = compressed(skewed_noise(6100, seed), 3000, seed);
    inputs.push_back(Bytes::copy_of({reinterpret_cast<const char*>(frame.data()), frame.size()}));
  }
  std::erase_if(inputs, [](const Bytes& input) { return !parse(input); });
  return inputs;
}

bool parse(const Bytes& input) {
  // A buffer of its own, so that the sanitizer sees every overrun.
  const Buffer frame(input.data(), input.data() + input.size());
  Buffer out(8000);
  const std::optional size = io::zstd::try_decompress(frame, out);
  BW_REQUIRE(!size || library_gives(frame, std::span(out).first(*size)));
  return size.has_value();
}

}  // namespace bw::fuzz
