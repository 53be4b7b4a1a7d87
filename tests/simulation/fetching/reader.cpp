#include "fetching/reader.hpp"

#include <cstring>

namespace bw::sim::fetching {
namespace {

using FetchState = io::ChunkFetcher::Fetch::State;

constexpr Duration poll_interval = 10ms;

std::int64_t offset_of(const io::ChunkCells& part, std::int64_t row, std::int64_t column) {
  return part.offset + (row - part.box.lower[0]) * part.strides[0] +
         (column - part.box.lower[1]) * part.strides[1];
}

}  // namespace

Reader::Reader(World& world, Host& own_host, std::uint16_t own_slot)
    : host(own_host),
      slot(own_slot),
      world_(world),
      max_bytes_(world.cell_bytes * world.random.pick({20, 200, 5000})),
      lookahead_(world.random.pick({0, 2, 40})) {
  const auto chunks = world.random.pick<std::int64_t>({3, max_chunks});
  for (std::uint32_t block = world.random.between(1, 20); block > 0; --block)
    draw_reads(BlockId(block), chunks);
}

// Boxes often coincide, but are seen through views that may be transposed or shifted. The block
// reads its box in one or two steps.
void Reader::draw_reads(BlockId block, std::int64_t chunks) {
  Random& random = world_.random;
  const std::int64_t size = world_.cell_bytes;
  const Coords lower{random.pick({0, 4}), random.pick({0, 4})};
  const Coords upper{lower[0] + random.pick({2, 8}), lower[1] + random.pick({1, 8})};
  const Coords strides =
      random.one_in(4) ? Coords{size, chunk_side * size} : Coords{chunk_side * size, size};
  const std::int64_t offset =
      (lower[0] + random.pick({0, 0, 3})) * strides[0] + lower[1] * strides[1];
  const io::ChunkCells all{{1, random.below(chunks)}, {lower, upper}, offset, strides, size};
  io::ChunkCells part = all;
  if (random.one_in(2)) {
    part.box.upper[0] = lower[0] + 1;
    reads_.push_back({block, part, all});
    part = {all.chunk, {{lower[0] + 1, lower[1]}, upper}, offset + strides[0], strides, size};
  }
  reads_.push_back({block, part, all});
}

void Reader::tick() {
  if (awaited_) {
    fetcher_.on_waited(poll_interval);
    waited_in_silence_ += poll_interval;
    if (waited_in_silence_ > world_.failure_timeout)
      world_.expect(false, "liveness", "a block waits for a machine that sends it nothing");
  }
  advance();
  world_.timeline.after(poll_interval, host.thread, [this] { tick(); });
}

void Reader::on_message(detail::Peer from, const io::ChunkMessage& message, const Bytes& cells) {
  if (const auto* wanted = std::get_if<io::CellsWanted>(&message)) {
    server_.on_request(from, *wanted);
  } else {
    if (awaited_ && awaited_->order.machine == from.machine) waited_in_silence_ = {};
    fetcher_.on_answer(from, message, cells);
  }
  advance();
}

void Reader::on_lost(std::uint16_t machine) {
  fetcher_.on_lost(machine);
  server_.on_lost(machine);
}

void Reader::advance() {
  server_.step();
  if (next_ == reads_.size() || now() < busy_until_) return;
  const Read& read = reads_[next_];
  if (!awaited_) {
    awaited_ = request(read, /*is_awaited=*/true).fetch;
    waited_in_silence_ = {};
    next_prefetch_ = std::max(next_prefetch_, next_ + 1);
    while (next_prefetch_ < std::min(reads_.size(), next_ + 1 + lookahead_))
      request(reads_[next_prefetch_++], /*is_awaited=*/false);
  }
  if (awaited_ && awaited_->state == FetchState::asked) return;
  if (awaited_ && awaited_->state == FetchState::arrived) check_cells(read.part, *awaited_);
  if (awaited_ && awaited_->state == FetchState::abandoned) world_.event("abandoned");
  awaited_.reset();
  fetcher_.release(read.block, read.part);
  busy_until_ = now() + world_.random.between(0ms, 20ms);
  ++next_;
}

Reader::Fetcher::Source Reader::request(const Read& read, bool is_awaited) {
  Fetcher::Source source =
      fetcher_.request(read.part, is_awaited, [&]() -> std::optional<Fetcher::Order> {
        const std::uint16_t machine = mix(read.part.chunk.index, host.epoch) % world_.machines;
        if (machine == host.machine || host.view[machine] == nullptr) return std::nullopt;
        return Fetcher::Order{
            .machine = machine, .block = read.block, .part = read.all, .wanted = {}};
      });
  const std::int64_t largest_order_bytes = 8 * 8 * world_.cell_bytes;
  if (fetcher_.kept_bytes() > std::max(max_bytes_, largest_order_bytes))
    world_.expect(false, "memory", "a worker keeps more than its budget");
  return source;
}

void Reader::check_cells(const io::ChunkCells& part, const Fetcher::Fetch& fetch) {
  world_.event(fetch.order.block == reads_[next_].block ? "fetched" : "fetched-for-another-block");
  const io::ChunkCells found = fetch.locate(part.box);
  bool are_right = true;
  for (std::int64_t row = part.box.lower[0]; row < part.box.upper[0]; ++row) {
    for (std::int64_t column = part.box.lower[1]; column < part.box.upper[1]; ++column) {
      are_right &=
          std::memcmp(fetch.cells.data() + offset_of(found, row, column),
                      true_cells(part.chunk) + offset_of(part, row, column), part.cell_bytes) == 0;
    }
  }
  world_.expect(are_right, "cells", "a block got cells that it did not ask for");
}

}  // namespace bw::sim::fetching
