#include <gmock/gmock.h>

#include <blockwork/messages.hpp>
#include <string>

namespace bw {
namespace {

// A block with three links, whose envelopes are read back as if each came from its target.
class Messages : public testing::Test {
 protected:
  std::vector<detail::Envelope> envelopes() const {
    std::vector<detail::Envelope> all;
    for (std::size_t i = 0; i < links.size(); ++i) {
      all.push_back({Round(1), links[i], BlockId(0), bodies[i]});
    }
    return all;
  }

  const std::array<BlockId, 3> links{BlockId(2), BlockId(5), BlockId(7)};
  std::array<Bytes, 3> bodies;
  detail::OutboxBuffers buffers{links, bodies};
};

TEST_F(Messages, ArriveBySenderAndThenInTheOrderOfSending) {
  Outbox<std::string> outbox(buffers);
  outbox.send(BlockId(7), "last");
  outbox.send(BlockId(2), "one");
  outbox.send(BlockId(2), "");
  outbox.send(BlockId(2), "a longer third");

  const auto arrived = envelopes();
  std::vector<std::string> seen;
  for (auto [from, text] : Inbox<std::string>(arrived)) {
    seen.push_back(std::to_string(from.value) + ":" + text);
  }
  EXPECT_THAT(seen, testing::ElementsAre("2:one", "2:", "2:a longer third", "7:last"));
}

TEST_F(Messages, EmptyEnvelopesMakeAnEmptyInboxButAnEmptyMessageDoesNot) {
  using View = std::span<const int>;
  EXPECT_TRUE(Inbox<View>(envelopes()).empty());
  Outbox<View>(buffers).make(BlockId(5), 0);
  EXPECT_FALSE(Inbox<View>(envelopes()).empty());
}

TEST_F(Messages, ViewsAreReadInPlaceAndPaddedWithZeros) {
  Outbox<std::span<const char>> outbox(buffers);
  std::ranges::fill(outbox.make(BlockId(5), 3), 'x');

  const auto arrived = envelopes();
  const auto [from, view] = *Inbox<std::span<const char>>(arrived).begin();
  EXPECT_EQ(from, BlockId(5));
  EXPECT_EQ(view.size(), 3U);
  EXPECT_EQ(static_cast<const void*>(view.data()), bodies[1].data() + 8);
  EXPECT_EQ(bodies[1].text().substr(8), std::string_view("xxx\0\0\0\0\0", 8));
}

TEST_F(Messages, SendingPastTheLinksNamesTheBlock) {
  EXPECT_THAT([&] { Outbox<int>(buffers).send(BlockId(6), 1); },
              testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("block 6")));
}

}  // namespace
}  // namespace bw
