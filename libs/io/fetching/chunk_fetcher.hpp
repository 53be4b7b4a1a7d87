#pragma once

#include <functional>
#include <map>

#include "io/fetching/fetch_policy.hpp"
#include "io/fetching/host.hpp"

namespace bw::io {

// Some cells of a whole decoded chunk. The fields mean what they do in ChunkPart.
struct ChunkCells {
  ChunkKey chunk;
  Box box;
  std::int64_t offset = 0;
  Coords strides;
  std::int64_t cell_bytes = 0;

  std::int64_t bytes() const { return box.cells() * cell_bytes; }
};

// Gets a worker's cells from the machines that read their chunks, and keeps them until they are
// released. It gives up on a machine that refuses, is lost or falls silent, and the caller then
// reads the chunk here. For the worker's own thread.
class ChunkFetcher {
 public:
  using Duration = FetchHost::Duration;

  // Cells of one chunk for one block.
  struct Order {
    std::uint16_t machine = 0;
    BlockId block;
    ChunkCells part;
    double share = 1;    // of the cells that this machine needs of the chunk
    CellsWanted wanted;  // the fields that `part` does not give
  };

  struct Fetch {
    enum class State : std::uint8_t { asked, arrived, abandoned };

    Order order;
    State state = State::asked;
    std::uint32_t epoch = 0;  // in which it was asked for
    FetchHost::Time sent_at{};
    Bytes cells{};

    // Where a box within the order's lies in `cells`, once those have arrived.
    ChunkCells locate(const Box& box) const;
  };

  struct Source {
    bool is_peer = false;                  // otherwise the chunk is to be read on this machine
    std::shared_ptr<const Fetch> fetch{};  // null also for a prefetch that there is no room for
  };

  ChunkFetcher(FetchHost& host, std::int64_t max_bytes) : host_(host), max_bytes_(max_bytes) {}

  // Says where these cells will come from, and asks for them unless an earlier fetch takes them in.
  // `plan` gives the order for them, if another machine is to read their chunk. A request waits its
  // turn to be sent, unless a block awaits it.
  Source request(const ChunkCells& part, bool is_awaited,
                 const std::function<std::optional<Order>()>& plan);
  // The block has finished with these cells of a chunk. Returns whether they were fetched.
  bool release(BlockId block, const ChunkCells& part);
  void decline(std::uint16_t machine, const CellsDeclined& declined);
  void forget_windows_before(std::int64_t window);

  void on_answer(detail::Peer from, const ChunkMessage& message, const Bytes& cells);
  void on_lost(std::uint16_t machine);
  void on_waited(Duration time);  // with nothing else to do

  std::int64_t kept_bytes() const { return bytes_; }

 private:
  using Fetches = std::map<std::uint64_t, std::shared_ptr<Fetch>>;  // by serial number

  bool is_worth_asking(std::uint16_t machine);
  bool has_room_for(const ChunkCells& part) const { return bytes_ + part.bytes() <= max_bytes_; }
  std::shared_ptr<Fetch> find(const ChunkCells& part) const;
  std::shared_ptr<Fetch> ask(Order order);
  void hurry(Fetch& fetch);
  void on_cells(detail::Peer from, const CellsGiven& given, const Bytes& cells);
  void on_deferred(detail::Peer from, const CellsDeferred& deferred);
  void forget(Fetches::iterator fetch);
  void send(Fetches::iterator fetch);
  void send_what_may_go();
  void abandon(Fetch& fetch);

  FetchHost& host_;
  std::int64_t max_bytes_;
  std::int64_t bytes_ = 0;
  std::int64_t unanswered_bytes_ = 0;
  std::uint64_t next_serial_ = 1;
  Fetches kept_;
  std::multimap<ChunkKey, std::uint64_t> serials_;  // of those that are kept
  Fetches unsent_;
  Fetches unanswered_;
  FetchPolicy policy_{host_.failure_timeout()};
};

}  // namespace bw::io
