#include "transport/shm/shm_transport.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <random>
#include <thread>

#include "runtime/system.hpp"

namespace bw {
namespace {

constexpr std::uint64_t small_rings = 0;  // as a budget
constexpr std::uint64_t large_rings = std::uint64_t{1} << 30;

struct Message {
  std::uint16_t from = 0;
  std::uint32_t serial = 0;
  Bytes body;
};

Bytes body_of(std::uint32_t serial, std::size_t bytes) {
  Bytes body(bytes);
  for (std::size_t i = 0; i < bytes; ++i) body.data()[i] = std::byte(serial + i + (i >> 8));
  return body;
}

// One worker's end. It checks that each sender's frames arrive whole and in order.
class Peer {
 public:
  Peer(const RingMesh& mesh, std::uint16_t slot)
      : received(mesh.slots()),
        transport(io_, mesh, slot, [this](const Bytes& body) { check(from_bytes<Message>(body)); }),
        slot_(slot),
        sent_(mesh.slots()) {
    for (std::uint16_t to = 0; to < mesh.slots(); ++to) {
      connections.push_back(transport.connect({.port = to}, nullptr));
    }
  }

  void send(std::uint16_t to, std::size_t bytes) {
    const std::uint32_t serial = sent_[to]++;
    connections[to]->send(make_frame(Message{slot_, serial, body_of(serial, bytes)}), Flush::now);
  }

  // A wake-up that is lost makes the test hang, since this has no deadline to speak of.
  void sleep_until(const std::function<bool()>& condition) {
    while (!condition()) transport.wait_until(Clock::now() + 24h);
  }

  bool has_sent_all() const {
    return std::ranges::all_of(connections, [](auto& one) { return one->queued_bytes() == 0; });
  }

 private:
  asio::io_context io_;

 public:
  std::vector<std::uint32_t> received;  // by sender
  ShmTransport transport;
  std::vector<std::unique_ptr<Connection>> connections;

 private:
  void check(const Message& message) {
    EXPECT_EQ(message.serial, received.at(message.from)++);
    EXPECT_TRUE(message.body == body_of(message.serial, message.body.size()));
  }

  std::uint16_t slot_;
  std::vector<std::uint32_t> sent_;
};

TEST(ShmTransport, CarriesFramesOfAnySizeInOrderHoweverTheTwoEndsTakeTurns) {
  const RingMesh mesh(2, small_rings);
  Peer sender(mesh, 0);
  Peer receiver(mesh, 1);
  std::mt19937 random(1);
  constexpr std::uint32_t frames = 2000;
  for (std::uint32_t i = 0; i < frames; ++i) {
    sender.send(1, random() % (std::size_t{1} << random() % 19));
    while (random() % 3 != 0) (random() % 2 == 0 ? sender : receiver).transport.poll();
  }
  while (sender.transport.poll() || receiver.transport.poll()) {
  }
  EXPECT_EQ(receiver.received[0], frames);
  EXPECT_TRUE(sender.has_sent_all());
}

TEST(ShmTransport, WorkersThatSleepWakeEachOtherForFramesAndForRoom) {
  constexpr std::uint16_t workers = 6;
  constexpr std::uint32_t rounds = 400;
  const RingMesh mesh(workers, small_rings);
  std::vector<std::jthread> threads;
  for (std::uint16_t slot = 0; slot < workers; ++slot) {
    threads.emplace_back([&mesh, slot] {
      Peer peer(mesh, slot);
      for (std::uint32_t round = 1; round <= rounds; ++round) {
        const std::size_t bytes = round % 50 == slot ? 300'000 : 100;
        for (std::uint16_t to = 0; to < workers; ++to) peer.send(to, bytes);
        peer.sleep_until([&] { return std::ranges::min(peer.received) >= round; });
      }
      peer.sleep_until([&] { return peer.has_sent_all(); });
    });
  }
}

TEST(ShmTransport, AWorkerKilledInTheMiddleOfAWriteHarmsNoOther) {
  for (std::uint32_t frames = 1; frames <= 20; ++frames) {
    const RingMesh mesh(3, small_rings);
    const pid_t victim = spawn(mesh.descriptors(), [&] {
      Peer peer(mesh, 0);
      while (true) {
        peer.send(1, 150'000);  // more than a ring holds, so it is nearly always inside a frame
        peer.sleep_until([&] { return peer.has_sent_all(); });
      }
    });
    Peer receiver(mesh, 1);
    Peer bystander(mesh, 2);
    receiver.sleep_until([&] { return receiver.received[0] >= frames; });
    kill(victim, SIGKILL);
    waitpid(victim, nullptr, 0);

    receiver.send(0, 150'000);  // nobody reads this, which must not block the sender
    bystander.send(1, 1000);
    receiver.transport.poll();
    EXPECT_EQ(receiver.received[2], 1U);
    EXPECT_FALSE(receiver.transport.poll());
  }
}

TEST(Ring, BytesThatWereWrittenButNotPublishedAreNeverRead) {
  const RingMesh mesh(2, small_rings);
  RingWriter writer(mesh.ring(0, 1));
  const RingReader reader(mesh.ring(0, 1));
  std::ranges::fill(writer.room(100), std::byte{1});
  EXPECT_TRUE(reader.peek(100).empty());
  writer.publish(40);
  EXPECT_EQ(reader.peek(100).size(), 40U);
}

TEST(Ring, TakesNoMorePagesThanItsBacklogNeeds) {
  const RingMesh mesh(2, large_rings);
  Peer sender(mesh, 0);
  Peer receiver(mesh, 1);
  for (int i = 0; i < 3000; ++i) {
    sender.send(1, 3000);
    receiver.transport.poll();
  }
  const std::span<std::byte> buffer = mesh.ring(0, 1).buffer;
  constexpr std::size_t used_bytes = 32 << 10;
  EXPECT_TRUE(std::ranges::all_of(buffer.subspan(used_bytes),
                                  [](std::byte byte) { return byte == std::byte{0}; }));
}

}  // namespace
}  // namespace bw
