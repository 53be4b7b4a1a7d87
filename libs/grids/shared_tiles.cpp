#include "grids/shared_tiles.hpp"

#include <cerrno>
#include <chrono>
#include <system_error>
#include <thread>

namespace bw::grids {
namespace {

// How long to wait for a tile that another process has claimed. A tile takes a millisecond or two,
// and that process has also had all the time that this one spent on other tiles.
constexpr auto max_wait = std::chrono::milliseconds(20);
constexpr auto poll_interval = std::chrono::microseconds(100);

}  // namespace

SharedMapping::SharedMapping(std::size_t bytes) : memory_(try_map_shared(bytes)) {
  if (!memory_)
    throw std::system_error(errno, std::generic_category(), "cannot map a grid's geometry");
}

// Workers that need the same tiles at once share them out by claiming one at a time.
void SharedTiles::compute_unclaimed(std::span<const std::int64_t> tiles,
                                    const std::function<void(std::int64_t)>& compute) const {
  for (const std::int64_t tile : tiles) {
    State expected = State::untouched;
    if (!state(tile).compare_exchange_strong(expected, State::claimed)) continue;
    compute(tile);
    state(tile) = State::ready;
  }
}

void SharedTiles::ensure(std::span<const std::int64_t> tiles,
                         const std::function<void(std::int64_t)>& compute) const {
  if (tiles.empty()) return;
  compute_unclaimed(tiles, compute);
  const auto deadline = std::chrono::steady_clock::now() + max_wait;
  for (const std::int64_t tile : tiles) {
    while (!is_ready(tile) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(poll_interval);
    }
    if (is_ready(tile)) continue;
    compute(tile);
    state(tile) = State::ready;
  }
}

}  // namespace bw::grids
