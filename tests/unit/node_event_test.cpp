#include "runtime/machine/node_event.hpp"

#include <gtest/gtest.h>

#include "runtime/system.hpp"
#include "transport/sockets.hpp"

namespace bw {
namespace {

// How large a datagram may be is up to the host. The record of a job with very many runs of blocks
// can be larger.
TEST(NodeEvent, OfAnySizeArrivesWholeOrNotAtAll) {
  const auto [launcher, node] = socket_pair(SOCK_DGRAM);
  widen_send_buffer(node.get());
  for (const std::size_t bytes : {10, 100'000, 1'000'000, 3'000'000, 10'000'000}) {
    Record record;
    record.view = std::make_shared<View>();
    record.outcome = Outcome{.reason = std::string(bytes, 'x')};
    send_event(node.get(), {.record = record});
    const std::optional<NodeEvent> notice = receive_event(launcher.get());
    EXPECT_TRUE(notice ? notice->record->outcome->reason == record.outcome->reason
                       : bytes > 100'000);
  }
  EXPECT_FALSE(receive_event(launcher.get()));
}

}  // namespace
}  // namespace bw
