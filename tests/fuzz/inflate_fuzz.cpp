// The first byte of the input chooses the settings. The rest is tried as a stream, which our
// inflater may take only as zlib does. It is then deflated by zlib, and must come back.

#include <blockwork/detail/simd.hpp>

#include "deflating.hpp"
#include "target.hpp"

namespace bw::fuzz {
namespace {

using namespace deflating;

constexpr std::array strategies{Z_DEFAULT_STRATEGY, Z_FIXED, Z_HUFFMAN_ONLY, Z_RLE};

Settings settings_of(unsigned choice) {
  return {.frame = choice % 2 == 0 ? Frame::zlib : Frame::gzip,
          .level = choice / 2 % 2 == 0 ? 1 : 6,
          .strategy = strategies[choice / 4 % 4]};
}

// Returns whether ours took it.
bool compare(const Buffer& stored, Frame frame, std::size_t room) {
  const std::optional ours = inflate_with_ours(stored, frame, room);
  BW_REQUIRE(!ours || ours == inflate_with_zlib(stored, frame, room));
  return ours.has_value();
}

// A fuzzer seldom keeps a checksum right. This makes the stream end with that of whatever ours has
// made of it, so that a wrong byte, or a block that it should have declined, shows.
void compare_with_mended_checksum(Buffer stored, std::size_t room) {
  if (stored.size() < 4) return;
  Buffer out(room);
  io::deflate::try_inflate(stored, Frame::zlib, out);
  const uLong sum = adler32(1, reinterpret_cast<Bytef*>(out.data()), out.size());
  for (int i = 0; i < 4; ++i) stored.rbegin()[i] = static_cast<std::byte>(sum >> 8 * i);
  compare(stored, Frame::zlib, room);
}

std::size_t room_of(unsigned choice) { return std::array{40, 600, 8000, 60'000}[choice / 64]; }

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (unsigned choice = 0; choice < 256; choice += 3) {
    const auto make = room_of(choice) == 8000 && choice % 16 < 4 ? even_noise : mixed_data;
    Buffer input = deflate_with_zlib(make(room_of(choice), choice), settings_of(choice));
    input.insert(input.begin(), static_cast<std::byte>(choice));
    inputs.push_back(Bytes::copy_of({reinterpret_cast<char*>(input.data()), input.size()}));
  }
  return inputs;
}

bool parse(const Bytes& input) {
  if (input.size() == 0) return false;
  const auto choice = static_cast<unsigned>(input.data()[0]);
  const Settings settings = settings_of(choice);
  detail::instruction_set = std::min(static_cast<detail::InstructionSet>(choice / 16 % 4),
                                     detail::best_instruction_set());
  // A buffer of its own, so that the sanitizer sees every overrun.
  const Buffer rest(input.data() + 1, input.data() + input.size());
  const bool is_taken = compare(rest, settings.frame, room_of(choice));
  if (settings.frame == Frame::zlib) compare_with_mended_checksum(rest, room_of(choice));
  BW_REQUIRE(inflate_with_ours(deflate_with_zlib(rest, settings), settings.frame, rest.size()) ==
             rest);
  return is_taken;
}

}  // namespace bw::fuzz
