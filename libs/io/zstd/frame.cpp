#include "io/zstd/frame.hpp"

#define ZSTD_STATIC_LINKING_ONLY  // for the name of one parameter
#include <zstd.h>

#include <utility>

#include "io/bit_reader.hpp"
#include "io/codecs.hpp"
#include "io/zstd/literal_code.hpp"
#include "io/zstd/literals.hpp"

// Section 3.1.1 of RFC 8878 describes a frame.

namespace bw::io::zstd {
namespace {

using In = std::span<const std::byte>;
using Out = std::span<std::byte>;

enum Type : std::uint8_t {
  plain,
  repeated,
  coded,
  in_last_code
};  // of a block, or of its literals

constexpr std::size_t max_block_bytes = 128 << 10;
constexpr std::size_t header_bytes = 3;  // of a block, and of its plain literals
// Blocks are rewritten until they come to this much, which mostly stays in the processor's cache.
constexpr std::size_t batch_bytes = 700 << 10;

struct Block {
  In stored;  // with its header
  bool is_last = false;
  // The rest is set only if its literals are in a Huffman code.
  In code{};  // which may be an earlier block's
  In streams{};
  bool has_four_streams = false;
  std::size_t literals = 0;
  In sequences{};

  bool has_only_literals() const { return sequences.size() == 1 && sequences[0] == std::byte(); }
  std::size_t plain_bytes() const {
    return has_only_literals() ? literals : header_bytes + literals + sequences.size();
  }
  // Where words are short, the library looks up two at a time.
  bool is_worth_decoding() const {
    return has_four_streams && literals >= 2048 && 8 * streams.size() >= 5 * literals &&
           plain_bytes() <= max_block_bytes - (has_only_literals() ? 0 : 1);
  }
};

In take_bytes(BitReader& in, std::size_t count) {
  const std::byte* const first = in.rest().data();
  in.skip(8 * count);
  return {first, count};
}

void skip_frame_header(BitReader& in) {
  decline_unless(in.take(32) == ZSTD_MAGICNUMBER);
  const std::uint32_t flags = in.take(8);
  decline_unless(flags % 4 == 0);  // It has no dictionary.
  const bool has_window = (flags & 32) == 0;
  take_bytes(in, flags / 64 == 0 ? 1 : (1 << flags / 64) + (has_window ? 1 : 0));
}

void read_literals(BitReader in, In& last_code, Block& block) {
  const std::uint32_t type = in.take(2);
  if (type < coded) return;
  const std::uint32_t format = in.take(2);
  const int size_bits = std::array{10, 10, 14, 18}[format];
  block.has_four_streams = format > 0;
  block.literals = in.take(size_bits);
  BitReader section(take_bytes(in, in.take(size_bits)));
  if (type == coded)
    last_code = take_bytes(section, description_bytes(static_cast<std::byte>(section.peek())));
  decline_unless(!last_code.empty());
  block.code = last_code;
  block.streams = section.rest();
  block.sequences = in.rest();
}

std::vector<Block> read_blocks(BitReader& in) {
  const std::size_t max_blocks = 1024 + in.rest().size() / 1024;
  std::vector<Block> blocks;
  for (In last_code; blocks.empty() || !blocks.back().is_last;) {
    decline_unless(blocks.size() < max_blocks);
    const std::byte* const first = in.rest().data();
    const bool is_last = in.take(1) != 0;
    const std::uint32_t type = in.take(2);
    const std::uint32_t size = in.take(21);
    decline_unless(size <= max_block_bytes);
    const In content = take_bytes(in, type == repeated ? 1 : size);
    blocks.push_back({{first, in.rest().data()}, is_last});
    if (type == coded) read_literals(BitReader(content), last_code, blocks.back());
  }
  return blocks;
}

// Some blocks, in the form that the library gets.
class Batch {
 public:
  explicit Batch(Scratch& scratch) : room_(scratch.take(batch_bytes + 2 * max_block_bytes)) {}

  bool is_full() const { return size_ >= batch_bytes; }

  void add(const Block& block) {
    if (block.code.empty()) return put(block.stored);
    if (!block.is_worth_decoding()) return add_with_its_code(block);
    put_header(block, block.has_only_literals() ? plain : coded, block.plain_bytes());
    if (!block.has_only_literals()) put(plain | 3 << 2 | block.literals << 4, header_bytes);
    literals_.push_back({block.code, block.streams, take(block.literals)});
    if (!block.has_only_literals()) put(block.sequences);
  }

  In finish(In frame, const std::byte* destination) {
    decode_literals(frame, literals_, destination);
    return room_.first(size_);
  }

 private:
  // The library may not have seen the block that had the code.
  void add_with_its_code(const Block& block) {
    const auto [format, size_bits, bytes] =
        block.has_four_streams ? std::array{3U, 18U, 5U} : std::array{0U, 10U, 3U};
    const std::size_t size = block.code.size() + block.streams.size();
    decline_unless(size >> size_bits == 0);
    put_header(block, coded, bytes + size + block.sequences.size());
    put(coded | format << 2 | (block.literals | size << size_bits) << 4, bytes);
    for (const In part : {block.code, block.streams, block.sequences}) put(part);
  }

  Out take(std::size_t bytes) { return room_.subspan(std::exchange(size_, size_ + bytes), bytes); }
  void put(In bytes) { std::ranges::copy(bytes, take(bytes.size()).begin()); }
  void put(std::uint64_t number, std::size_t bytes) {
    put(std::as_bytes(std::span(&number, 1)).first(bytes));
  }
  void put_header(const Block& block, Type type, std::size_t bytes) {
    put((block.is_last ? 1 : 0) | type << 1 | bytes << 3, header_bytes);
  }

  Out room_;
  std::size_t size_ = 0;
  std::vector<CodedLiterals> literals_;
};

ZSTD_DCtx* fresh_context() {
  thread_local const std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> context(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  // With this parameter it decodes straight into the output, and allocates no window.
  decline_unless(
      context && ZSTD_isError(ZSTD_DCtx_reset(context.get(), ZSTD_reset_session_only)) == 0 &&
      ZSTD_isError(ZSTD_DCtx_setParameter(context.get(), ZSTD_d_stableOutBuffer, 1)) == 0);
  return context.get();
}

}  // namespace

std::optional<std::size_t> try_decompress(In frame, Out out) try {
  BitReader in(frame);
  skip_frame_header(in);
  const In header = frame.first(in.position() / 8);
  const std::vector<Block> blocks = read_blocks(in);
  std::size_t worthy_bytes = 0;
  for (const Block& block : blocks)
    worthy_bytes += block.is_worth_decoding() ? block.streams.size() : 0;
  if (blocks.size() < 2 || worthy_bytes < frame.size() / 4) return std::nullopt;

  ZSTD_DCtx* const context = fresh_context();
  ZSTD_outBuffer output{out.data(), out.size(), 0};
  std::size_t wanted_bytes = 1;  // It is 0 at the end of the frame.
  const auto feed = [&](In bytes) {
    if (bytes.empty()) return;
    decline_unless(wanted_bytes > 0);
    ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
    wanted_bytes = ZSTD_decompressStream(context, &output, &input);
    decline_unless(ZSTD_isError(wanted_bytes) == 0 && input.pos == input.size);
  };
  feed(header);
  thread_local Scratch scratch;
  for (auto next = blocks.begin(); next != blocks.end();) {
    Batch batch(scratch);
    while (next != blocks.end() && !batch.is_full()) batch.add(*next++);
    feed(batch.finish(frame, out.data() + output.pos));
  }
  feed(in.rest());  // its checksum, if it has one
  scratch.finish();
  return wanted_bytes == 0 ? std::optional(output.pos) : std::nullopt;
} catch (const Declined&) {
  return std::nullopt;
}

}  // namespace bw::io::zstd
