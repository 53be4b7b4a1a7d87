#include "protocol/envelopes.hpp"

#include <gtest/gtest.h>

#include "core/buffer_cache.hpp"

namespace bw {
namespace {

Envelope envelope_of(std::uint32_t size) {
  return {Round(5000 - size % 5000), BlockId(size + 1), BlockId(size + 2),
          Bytes::copy_of(std::string(size, static_cast<char>('a' + size % 26))), size + 3};
}

auto contents(const Envelope& envelope) {
  return std::tuple(envelope.round, envelope.from, envelope.to, envelope.body.text(),
                    envelope.step);
}

TEST(EnvelopeBatch, ComeOutAsTheyWentIn) {
  const BufferCache buffers;
  const std::vector<std::uint32_t> sizes{13, 0, 8, 2047, 2048, 1, 100'000, 0, 264};
  EnvelopeBatch batch;
  for (const std::uint32_t size : sizes) batch.add(envelope_of(size));

  for (const EnvelopeBatch& copy :
       {batch, batch.trimmed(), from_bytes<EnvelopeBatch>(to_bytes(batch))}) {
    EXPECT_EQ(copy.last_round(), Round(5000));
    EXPECT_GE(copy.bytes(), 104'381);
    const std::vector<Envelope> envelopes = copy.open();
    ASSERT_EQ(envelopes.size(), sizes.size());
    for (std::size_t i = 0; i < sizes.size(); ++i) {
      EXPECT_TRUE(contents(envelopes[i]) == contents(envelope_of(sizes[i]))) << sizes[i];
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(envelopes[i].body.data()) % detail::alignment, 0);
    }
  }
}

TEST(EnvelopeBatch, CountTheMemoryThatTheirBuffersTake) {
  const BufferCache buffers;
  const auto bytes_with = [](std::uint32_t size) {
    EnvelopeBatch batch;
    batch.add(envelope_of(size));
    return batch.bytes();
  };
  EXPECT_LT(bytes_with((1 << 20) + 64), (1 << 20) + 1024);
  EXPECT_GT(bytes_with((1 << 20) + 4096), 9 << 17);
}

TEST(BufferCache, EachShelfHasOneSizeWhichIsLargeEnough) {
  const BufferCache buffers;
  BufferCache::Size last = BufferCache::size_for(1);
  for (std::size_t bytes = 2; bytes <= (4 << 20) + 256; ++bytes) {
    const BufferCache::Size size = BufferCache::size_for(bytes);
    ASSERT_TRUE(size.bytes >= bytes && size.shelf == last.shelf + (size.bytes != last.bytes))
        << bytes;
    last = size;
  }
}

TEST(EnvelopeBatch, DoNotCopyALargeBody) {
  const Envelope large = envelope_of(100'000);
  EnvelopeBatch batch;
  batch.add(Envelope(large));
  EXPECT_EQ(batch.trimmed().open().at(0).body.data(), large.body.data());
}

TEST(EnvelopeBatch, RefuseABatchThatIsCutShort) {
  using Form = std::tuple<Round, Bytes, std::vector<Bytes>>;
  for (const std::uint32_t size : {16, 4000}) {
    EnvelopeBatch batch;
    batch.add(envelope_of(size));
    const Bytes packed = std::get<Bytes>(from_bytes<Form>(to_bytes(batch)));
    // The large one is whole, but for its body.
    for (std::size_t left = 1; left < packed.size() + (size == 4000 ? 1 : 0); ++left) {
      const auto damaged =
          from_bytes<EnvelopeBatch>(to_bytes(Round(), packed.slice(0, left), std::vector<Bytes>()));
      EXPECT_THROW(damaged.open(), Malformed) << left;
    }
  }
}

}  // namespace
}  // namespace bw
