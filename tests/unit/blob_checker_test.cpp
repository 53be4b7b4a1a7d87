#include "runtime/machine/blob_checker.hpp"

#include <gtest/gtest.h>

#include <asio/post.hpp>
#include <optional>

namespace bw {
namespace {

TEST(BlobChecker, FindsDamageAnywhereInABlobOfAnySize) {
  for (const std::size_t size : {1, 8 << 20, (8 << 20) + 1, 20 << 20}) {
    const Bytes blob = Bytes::copy_of(std::string(size, 'x'));
    const Blob as_made = Blob::of(blob);  // which shares the bytes
    const auto matches = [&] {
      asio::io_context io;
      std::optional<bool> kind;
      check_blob(io, as_made, [&](bool found) { kind = found; });
      io.run();
      return kind;
    };
    EXPECT_EQ(matches(), true) << size;
    for (const std::size_t at : {std::size_t{0}, size / 2, size - 1}) {
      blob.data()[at] ^= std::byte{1};
      EXPECT_EQ(matches(), false) << size << " " << at;
      blob.data()[at] ^= std::byte{1};
    }
  }
}

TEST(BlobChecker, LetsOtherWorkRunWhileItHashesALargeBlob) {
  asio::io_context io;
  const Bytes blob = Bytes::copy_of(std::string(20 << 20, 'x'));
  std::string order;
  check_blob(io, Blob::of(blob), [&](bool) { order += "checked"; });
  asio::post(io, [&] { order += "heartbeat, "; });
  io.run();
  EXPECT_EQ(order, "heartbeat, checked");
}

}  // namespace
}  // namespace bw
