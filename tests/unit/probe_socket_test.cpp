#include "transport/udp/probe_socket.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>

#include "transport_rig.hpp"

namespace bw {
namespace {

constexpr NodeInstanceId asker(1);
constexpr NodeInstanceId answerer(2);
const Probe question{asker, answerer, 7s};

TEST(ProbeCodec, TakesADatagramOnceAndNoOlderOne) {
  const Secret secret = new_secret();
  ProbeCodec from(secret, asker);
  ProbeCodec to(secret, answerer);
  const ProbeCodec::Datagram older = from.seal(question);
  const ProbeCodec::Datagram newer = from.seal(question);
  EXPECT_EQ(to.open(newer).value().sent_at, question.sent_at);
  EXPECT_FALSE(to.open(newer));
  EXPECT_FALSE(to.open(older));
  EXPECT_TRUE(to.open(from.seal(question)));
}

TEST(ProbeCodec, RefusesAnotherSecretAnotherReceiverAndAnyChange) {
  const Secret secret = new_secret();
  const ProbeCodec::Datagram datagram = ProbeCodec(secret, asker).seal(question);
  EXPECT_FALSE(ProbeCodec(new_secret(), answerer).open(datagram));
  EXPECT_FALSE(ProbeCodec(secret, NodeInstanceId(3)).open(datagram)) << "as after a restart";
  EXPECT_FALSE(ProbeCodec(secret, asker).open(datagram)) << "reflected to its sender";
  ProbeCodec to(secret, answerer);
  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    ProbeCodec::Datagram changed = datagram;
    changed[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(to.open(changed)) << bit;
  }
  EXPECT_TRUE(to.open(datagram));
}

// A process whose main thread never returns to any loop.
TEST(ProbeSocket, AnswersWhileItsProcessIsBusyButNotWhileThatIsStopped) {
  const Secret secret = new_secret();
  const Fd port_holder = listen_on("127.0.0.1", {});
  const Endpoint address = bound_endpoint(port_holder.get());
  const pid_t child = spawn({}, [&] {
    ProbeSocket probes(secret, answerer, address);
    probes.set_idle(true);
    while (true) pause();
  });
  ProbeCodec codec(secret, asker);
  const Fd ours(socket(AF_INET, SOCK_DGRAM, 0));
  const auto is_answered = [&](Time sent_at) {
    ProbeCodec::Datagram datagram = codec.seal({asker, answerer, sent_at});
    sendto(ours.get(), datagram.data(), datagram.size(), 0, address.data(), address.size());
    for (pollfd ready{ours.get(), POLLIN, 0}; poll(&ready, 1, 100) > 0;) {
      recv(ours.get(), datagram.data(), datagram.size(), 0);
      const Probe answer = codec.open(datagram).value();
      EXPECT_TRUE(answer.is_answer && answer.is_idle && answer.from == answerer);
      if (answer.sent_at == sent_at) return true;
    }
    return false;
  };
  int tries = 0;
  while (!is_answered(1s) && tries < 600) ++tries;
  EXPECT_LT(tries, 600);
  kill(child, SIGSTOP);
  waitpid(child, nullptr, WUNTRACED);
  EXPECT_FALSE(is_answered(2s));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace bw
