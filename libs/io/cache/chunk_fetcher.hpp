#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <functional>
#include <map>

#include "io/cache/chunk_cache.hpp"
#include "io/cache/fetch_policy.hpp"
#include "io/cache/messages.hpp"
#include "io/variable_layout.hpp"

namespace bw::io {

// Gets a worker's cells from the machines that read their chunks, and keeps them until they are
// released. It gives up on a machine that refuses, is lost or falls silent, and the caller then
// reads the chunk here. For the worker's own thread.
class ChunkFetcher {
 public:
  using Duration = detail::WorkerContext::Duration;

  // Cells of one chunk for one block.
  struct Order {
    std::uint16_t machine = 0;
    BlockId block;
    ChunkPart part;
    double share = 1;    // of the cells that this machine needs of the chunk
    CellsWanted wanted;  // the fields that `part` does not give
  };

  struct Fetch {
    enum class State : std::uint8_t { asked, arrived, abandoned };

    Order order;
    State state = State::asked;
    std::uint32_t epoch = 0;  // in which it was asked for
    std::chrono::steady_clock::time_point sent_at{};
    Bytes cells{};

    ChunkView view(const Box& box) const;  // once it has arrived; `box` lies within the order's
  };

  // `on_called_off` is told of each order that is not sent after all, since the network is too
  // slow.
  ChunkFetcher(detail::WorkerContext& worker, std::int64_t max_bytes,
               std::function<void(const Order&)> on_called_off)
      : worker_(worker), max_bytes_(max_bytes), on_called_off_(std::move(on_called_off)) {}

  bool is_worth_asking(std::uint16_t machine);
  bool has_room_for(const ChunkPart& part) const;

  // An earlier fetch that takes in these cells, or null. One that was abandoned does not count in
  // a later epoch, which may have given the chunk another reader.
  std::shared_ptr<const Fetch> find(const ChunkPart& part) const;
  // Forgets the oldest fetches if that is needed to make room. The request waits its turn to be
  // sent, unless it is hurried.
  std::shared_ptr<const Fetch> ask(Order order);
  void hurry(const Fetch& fetch);  // a block is waiting for it
  // The block has finished with these cells of a chunk. Returns whether they were fetched.
  bool release(BlockId block, const ChunkPart& part);
  void decline(std::uint16_t machine, const CellsDeclined& declined);
  void forget_windows_before(std::int64_t window);

  void on_cells(detail::Peer from, const CellsGiven& given, const Bytes& cells);
  void on_deferred(detail::Peer from, const CellsDeferred& deferred);
  void on_heard(std::uint16_t machine) { policy_.on_heard(machine); }
  void on_lost(std::uint16_t machine);
  void on_waited(Duration time);  // with nothing else to do

 private:
  using Fetches = std::map<std::uint64_t, std::shared_ptr<Fetch>>;  // by serial number

  void forget(Fetches::iterator fetch);
  void send(Fetches::iterator fetch);
  void send_what_may_go();
  void abandon(Fetch& fetch);

  detail::WorkerContext& worker_;
  std::int64_t max_bytes_;
  std::function<void(const Order&)> on_called_off_;
  std::int64_t bytes_ = 0;
  std::int64_t unanswered_bytes_ = 0;
  std::uint64_t next_serial_ = 1;
  Fetches kept_;
  std::multimap<ChunkKey, std::uint64_t> serials_;  // of those that are kept
  Fetches unsent_;
  Fetches unanswered_;
  FetchPolicy policy_{worker_.failure_timeout()};
};

}  // namespace bw::io
