#include "transport/shm/shm_transport.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "core/system_error.hpp"

namespace bw {
namespace {

// A large frame passes in steps of this size, so that both ends copy at the same time.
constexpr std::uint64_t step_bytes = 64 << 10;
// After this much from or to one peer, the other peers and the sockets get their turn.
constexpr std::uint64_t turn_bytes = 4 << 20;

}  // namespace

class ShmTransport::Sender final : public Connection {
 public:
  Sender(ShmTransport& transport, std::uint16_t peer)
      : transport_(transport), peer_(peer), ring_(transport.mesh_.ring(transport.slot_, peer)) {}
  Sender(const Sender&) = delete;
  ~Sender() override { std::erase(transport_.backlogged_, this); }

  void send(Frame frame, Flush /*when*/) override {
    queue_.push(std::move(frame));
    write();
    if (queue_.empty() || std::ranges::count(transport_.backlogged_, this) > 0) return;
    transport_.backlogged_.push_back(this);
    ring_.set_wants_room(true);
  }

  std::uint64_t queued_bytes() const override { return queue_.bytes(); }

  // Returns whether it wrote anything.
  bool write() {
    std::uint64_t total = 0;
    while (!queue_.empty() && total < turn_bytes) {
      const std::span<std::byte> room = ring_.room(std::min(queue_.bytes(), step_bytes));
      if (room.empty()) break;
      queue_.move_to(room);
      ring_.publish(room.size());
      transport_.mesh_.wake(peer_);
      total += room.size();
    }
    return total > 0;
  }

  // Returns whether the backlog is over.
  bool end_backlog() const {
    if (queue_.empty()) ring_.set_wants_room(false);
    return queue_.empty();
  }

 private:
  ShmTransport& transport_;
  std::uint16_t peer_;
  RingWriter ring_;
  FrameQueue queue_;
};

ShmTransport::ShmTransport(asio::io_context& io, const RingMesh& mesh, std::uint16_t slot,
                           FrameParser::OnBody on_body)
    : io_(io),
      mesh_(mesh),
      slot_(slot),
      on_body_(std::move(on_body)),
      is_connected_(mesh.slots()),
      wakeups_(io, checked(fcntl(mesh.wakeup_descriptor(slot), F_DUPFD_CLOEXEC, 0),
                           "duplicate an eventfd")) {
  receivers_.reserve(mesh.slots());
  for (std::uint16_t peer = 0; peer < mesh.slots(); ++peer) {
    receivers_.push_back({RingReader(mesh.ring(peer, slot))});
  }
  watch_wakeups();
}

std::unique_ptr<Connection> ShmTransport::connect(const Destination& to, OnBroken /*on_broken*/) {
  BW_REQUIRE(!is_connected_.at(to.port));
  is_connected_[to.port] = true;
  return std::make_unique<Sender>(*this, to.port);
}

bool ShmTransport::poll() {
  bool has_moved = false;
  for (std::uint16_t peer = 0; peer < mesh_.slots(); ++peer) has_moved |= receive_from(peer);
  for (Sender* sender : backlogged_) has_moved |= sender->write();
  std::erase_if(backlogged_, [](const Sender* sender) { return sender->end_backlog(); });
  return has_moved;
}

bool ShmTransport::receive_from(std::uint16_t slot) {
  auto& [ring, parser] = receivers_[slot];
  std::uint64_t total = 0;
  while (total < turn_bytes) {
    const std::span<const std::byte> bytes = ring.peek(step_bytes);
    if (bytes.empty()) break;
    parser.feed(bytes, on_body_);
    ring.release(bytes.size());
    if (ring.writer_wants_room()) mesh_.wake(slot);
    total += bytes.size();
  }
  return total > 0;
}

void ShmTransport::wait_until(std::chrono::steady_clock::time_point deadline) {
  mesh_.set_asleep(slot_, true);
  if (!poll()) io_.run_one_until(deadline);
  mesh_.set_asleep(slot_, false);
  poll();
}

// The handler has nothing to do: that it runs is what ends the sleep.
void ShmTransport::watch_wakeups() {
  wakeups_.async_wait(asio::posix::descriptor_base::wait_read, [this](asio::error_code error) {
    if (error) return;
    eventfd_t count = 0;
    eventfd_read(wakeups_.native_handle(), &count);
    watch_wakeups();
  });
}

}  // namespace bw
