#include "io/cache/chunk_reader.hpp"

#include <blockwork/detail/activity.hpp>

#include "io/codecs.hpp"
#include "io/file_index.hpp"
#include "io/local_file.hpp"

namespace bw::io {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Duration = detail::WorkerContext::Duration;
using FetchState = ChunkFetcher::Fetch::State;
using Need = ReadAhead::Need;
using State = ChunkCache::State;

// A few requests at a time hide the latency of a shared file system.
constexpr int read_threads = 4;

// A large box is asked for only this far ahead of the copying, so that buffers are reused.
constexpr std::int64_t lookahead_bytes = 32 << 20;
constexpr std::size_t min_lookahead_chunks = 8;
constexpr std::size_t max_shared_chunks = 64;
constexpr std::size_t max_lookahead_chunks = 256;

// Smaller chunks are better read together with their neighbors.
constexpr std::int64_t min_on_demand_bytes = 128 << 10;

// A worker cannot wait for the network and for the cache at once, so it looks at each in turn.
constexpr Duration poll_interval = 1ms;

// Pages go back to the system once the machine has read nothing for this long.
constexpr Duration trim_delay = 2s;

// Limits how much is being read at once. Reads that share a slow link all end together. If a later
// batch were begun along with the one that a block waits for, both would arrive late, and the link
// would then be idle while they are computed.
std::int64_t max_reading_bytes(const detail::WorkerContext* worker) {
  constexpr std::int64_t of_a_machine = 128 << 20;
  constexpr std::int64_t min_of_a_worker = 16 << 20;
  return std::max(min_of_a_worker, of_a_machine / (worker != nullptr ? worker->workers() : 1));
}

// A worker gets a thread for each core that it leaves spare, but at least one. Inflating costs
// about twice what a light analysis does, so more than three would mostly be idle.
int decoder_threads(const detail::WorkerContext* worker) {
  constexpr int max_threads = 3;
  return worker != nullptr ? std::clamp(worker->spare_cores(), 1, max_threads) : 0;
}

// Blocks that share their chunks all wait for the same ones, so these must occupy every decoder.
std::size_t lookahead(const ChunkPart& part) {
  const StoredArray& array = *part.chunk.array;
  const std::size_t sharers =
      array.is_compressed() ? array.chunk_shape().product() / part.box.cells() : 1;
  return std::clamp<std::size_t>(lookahead_bytes / part.chunk.decoded_bytes(),
                                 std::clamp(sharers, min_lookahead_chunks, max_shared_chunks),
                                 max_lookahead_chunks);
}

}  // namespace

// A part that has been asked for.
struct ChunkReader::Pending {
  std::size_t position = 0;
  const ChunkPart* part = nullptr;
  Fetch fetch{};    // null if it is read on this machine
  Cells at_hand{};  // mapped, or in the cache already
};

ChunkReader::ChunkReader(Buffer memory, detail::WorkerContext* worker)
    : worker_(worker),
      cache_(memory, worker != nullptr ? worker->spill_space() : detail::SpillSpace(),
             find_offered),
      read_ahead_(cache_, worker != nullptr ? read_threads : 0, max_reading_bytes(worker)),
      decoders_(cache_, decoder_threads(worker)) {
  if (worker == nullptr) return;
  Scratch::keep_at_most(cache_.budget_bytes() / 4 / worker->workers());
  const auto max_fetched_bytes =
      static_cast<std::int64_t>(cache_.budget_bytes() / 2 / worker->workers());
  network_.emplace(
      Network{{*worker, max_fetched_bytes, [this](const auto& order) { read_here(order); }},
              {*worker, cache_, read_ahead_, decoders_}});
}

void ChunkReader::for_each_view(const VariableLayout& variable, const Box& box,
                                Afterwards afterwards, const Visit& visit) {
  const detail::ActivityScope activity(detail::Activity::reading);
  using For = ChunkPlanner::For;
  ChunkPlanner planner(worker_, memo_, variable, box, {},
                       afterwards == Afterwards::peek ? For::all_blocks : For::one_block);
  const std::vector<ChunkPart> parts = planner.parts_in(box);
  std::multimap<ChunkKey, ChunkPart> to_release;
  std::vector<ChunkPlanner::BlockBox> predicted;
  if (afterwards == Afterwards::release) {
    predicted = planner.predict_reads();
    for (const ChunkPart& part : planner.released_parts()) {
      to_release.emplace(key_of(part.chunk), part);
    }
  }
  const std::uint64_t began_at = cache_.version();
  std::vector<Pending> pending;
  for (std::size_t next = 0; next < parts.size() || !pending.empty();) {
    if (next < parts.size() && pending.size() <= lookahead(parts[next]) / 2) {
      const std::size_t old = pending.size();
      const std::size_t end = std::min(parts.size(), next + lookahead(parts[next]) - old);
      for (; next < end; ++next) pending.push_back({next, &parts[next]});
      request(planner, std::span(pending).subspan(old), Need::now, /*queue=*/parts.size() > 1);
    }
    if (next == parts.size()) {  // so that they are read after this box
      for (const auto& read : std::exchange(predicted, {}))
        prefetch(variable, read.box, read.block);
    }
    const std::uint64_t version = cache_.version();
    const auto done = std::erase_if(pending, [&](Pending& one) {
      std::optional<ChunkView> view = try_get(planner, one, began_at);
      if (!view) return false;
      if (afterwards == Afterwards::release)
        detail::input_counters().bytes_used += view->box.cells() * view->encoding->cell_bytes();
      visit(one.position, std::move(*view));
      while (const auto node = to_release.extract(key_of(one.part->chunk))) {
        release(planner, node.mapped());
      }
      return true;
    });
    if (!serve() && done == 0 && !decoders_.stand_in()) wait(pending, version);
  }
  for (const auto& [key, part] : to_release) release(planner, part);
}

void ChunkReader::prefetch(const VariableLayout& variable, const Box& box,
                           std::optional<BlockId> block) {
  ChunkPlanner planner(worker_, memo_, variable, box, block);
  prefetch(planner, planner.parts_in(box));
}

void ChunkReader::prefetch_for_all(const VariableLayout& variable, const Box& box) {
  ChunkPlanner planner(worker_, memo_, variable, box, {}, ChunkPlanner::For::all_blocks);
  std::vector<ChunkPart> parts = variable.chunks_in(box);
  // A block that is further on may have finished with a chunk already.
  std::erase_if(parts, [&](const ChunkPart& part) {
    return cache_.has_met(part.chunk) || !planner.is_read_whole_here(part);
  });
  prefetch(planner, parts);
}

void ChunkReader::prefetch(ChunkPlanner& planner, const std::vector<ChunkPart>& parts) {
  const bool is_distant = worker_ != nullptr && !planner.block() && !worker_->running_block();
  std::vector<Pending> pending;
  for (const ChunkPart& part : parts) pending.push_back({.part = &part});
  request(planner, pending, is_distant ? Need::distant : Need::later, /*queue=*/true);
}

bool ChunkReader::is_on_its_way(const VariableLayout& variable, const Box& box) {
  const detail::ActivityScope activity(detail::Activity::reading);
  const std::uint64_t version = cache_.version();
  const std::vector<ChunkPart> parts = ChunkPlanner(worker_, memo_, variable, box).parts_in(box);
  std::vector<Chunk> coming;
  for (const ChunkPart& part : parts) {
    const State state = cache_.state(part.chunk);
    if (state == State::absent || state == State::deferred || state == State::failed) return false;
    if (state == State::queued || state == State::reading) coming.push_back(part.chunk);
    if (coming.size() >= lookahead(part)) break;
  }
  if (coming.empty()) return false;
  const ChunkKey first = key_of(coming.front());
  if (std::exchange(awaited_, first) != first) {
    std::vector<Chunk> queued = coming;
    std::erase_if(queued, [&](const Chunk& one) { return cache_.state(one) != State::queued; });
    read_ahead_.add(std::move(queued), Need::now);
  }
  if (!decoders_.stand_in()) cache_.wait_for_change(version, {&first, 1}, 5 * poll_interval);
  // This throws the error. A later read would try again, and so double the store's timeout.
  if (cache_.state(coming.front()) == State::failed) cache_.try_get(coming.front(), {}, version);
  return true;
}

void ChunkReader::release(const VariableLayout& variable, const Box& box) {
  // Cells that are kept may be viewed many times, so they are counted only now.
  for (const Segment& segment : variable.segments_in(box)) {
    detail::input_counters().bytes_used +=
        segment.box.intersect(box).cells() * segment.array->encoding().cell_bytes();
  }
  ChunkPlanner planner(worker_, memo_, variable, box);
  for (const ChunkPart& part : planner.released_parts()) release(planner, part);
}

void ChunkReader::release(ChunkPlanner& planner, const ChunkPart& part) {
  cache_.release(part.chunk, part.box.cells(), planner.demand(part));
  if (!planner.block()) return;
  mapped_.release(part.chunk, *planner.block());
  const bool was_fetched = network_->fetcher.release(*planner.block(), part.in_whole_chunk());
  if (!was_fetched && may_use_network()) {
    // The reader keeps the chunk for every margin, and a block need not read all of its own.
    const auto reader = planner.reader_elsewhere(part);
    if (reader && (reader->is_for_margin || cache_.state(part.chunk) != State::absent)) {
      network_->fetcher.decline(reader->machine,
                                {key_of(part.chunk), part.box.cells(), reader->demand_cells});
    }
  }
  const std::pair place(worker_->epoch(), planner.window());
  if (std::exchange(epoch_and_window_, place) == place) return;
  cache_.on_epoch(worker_->epoch());
  if (!worker_->slides()) cache_.reach_window(planner.window());
  network_->fetcher.forget_windows_before(planner.window() - 1);
}

// Sees to it that each part is mapped, asked of another machine, or wanted from the cache.
void ChunkReader::request(ChunkPlanner& planner, std::span<Pending> parts, Need need, bool queue) {
  if (planner.block()) cache_.on_epoch(worker_->epoch());
  const bool may_map = need == Need::now && planner.block();
  std::vector<Chunk> coming;
  std::vector<Chunk> own;
  std::vector<Chunk> advised;
  for (Pending& pending : parts) {
    const ChunkPart& part = *pending.part;
    if (may_map) pending.at_hand = mapped_.find(part, *planner.block());
    if (need == Need::now && !pending.at_hand && parts.size() <= min_lookahead_chunks) {
      pending.at_hand = cache_.want_if_ready(part.chunk, {part.offset, part.span_bytes()},
                                             planner.lifetime(part));
    }
    // Narrow blocks share chunks, so without reading ahead all would wait for one of them.
    // A hint from outside any block is for all of a window, whichever blocks it names.
    const bool is_for_window = need == Need::distant;
    const bool is_cached =
        !pending.at_hand &&
        (is_for_window || MappedChunks::is_wide_enough(part) || planner.has_half_a_row()) &&
        read_ahead_.is_at_hand(part.chunk, need);
    if (may_map && is_cached && worker_->checks_file(part.chunk.array->file().path)) {
      pending.at_hand = mapped_.add(part, *planner.block());
    }
    if (pending.at_hand || leave_to_peer(planner, pending, need)) continue;
    if (is_decoded_on_demand(planner, part, need)) {
      if (need == Need::now) cache_.want(part.chunk, planner.lifetime(part), /*queue=*/false);
      if (queue) advised.push_back(part.chunk);
      continue;
    }

    const bool is_own =
        need == Need::now && part.chunk.array->is_remote() && !read_ahead_.is_available();
    const bool is_queued = queue && !is_cached && (is_own || read_ahead_.is_available());
    const Lifetime lifetime = planner.lifetime(part, need == Need::later);
    const State state = cache_.want(part.chunk, lifetime, is_queued);
    if (state == State::queued) (is_own ? own : coming).push_back(part.chunk);
    if (part.chunk.array->is_remote() && !lifetime.is_long && slides_on_one_core()) continue;
    if (part.chunk.array->is_compressed()) decoders_.start();
  }
  read_ahead_.add(std::move(coming), need);
  read_ahead_.advise(advised);
  read_ahead_.read_now(std::move(own));
}

bool ChunkReader::slides_on_one_core() const {
  return worker_ != nullptr && worker_->slides() && worker_->spare_cores() <= 0;
}

// A worker that has one core, and a window to itself, gains nothing by decoding early. If it
// decodes each chunk when a block first needs it, a few buffers serve for all. Should a distant
// window go to several workers, its blocks will ask again. See journal/stored-bytes-to-rows.md.
// In any other job, the same goes for a chunk that no other block shares: journal/fixed-costs.md.
bool ChunkReader::is_decoded_on_demand(const ChunkPlanner& planner, const ChunkPart& part,
                                       Need need) const {
  if (worker_ == nullptr || worker_->spare_cores() > 0) return false;
  const StoredArray& array = *part.chunk.array;
  if (!array.is_compressed() || array.decoded_bytes() < min_on_demand_bytes) return false;
  if (array.is_remote()) return false;
  if (!worker_->slides() && (need == Need::distant || !planner.has_whole_chunk(part))) return false;
  // The first file that is opened shows the kind of disk.
  if (need != Need::distant && !LocalFile::has_opened_any()) array.locate(part.chunk.index);
  if (!LocalFile::are_all_on_own_disks()) return false;
  if (need == Need::distant || !worker_->slides()) return true;
  return planner.block() &&
         std::cmp_equal(worker_->own_blocks().size(), worker_->decomposition().block_count()) &&
         !planner.lifetime(part).is_long;
}

// False if the chunk is to be read on this machine.
bool ChunkReader::leave_to_peer(ChunkPlanner& planner, Pending& pending, Need need) {
  if (!planner.block()) return false;
  ChunkFetcher& fetcher = network_->fetcher;
  if (const Fetch earlier = fetcher.find(pending.part->in_whole_chunk())) {
    if (need == Need::now) fetcher.hurry(*earlier);
    if (earlier->state != FetchState::abandoned) pending.fetch = earlier;
    return pending.fetch != nullptr;
  }
  std::optional<ChunkFetcher::Order> order = planner.order_for(pending.part->in_whole_chunk());
  if (!order || !fetcher.is_worth_asking(order->machine)) return false;
  if (cache_.state(pending.part->chunk) != State::absent) return false;
  order->wanted.is_awaited = need == Need::now;
  if (need == Need::now || fetcher.has_room_for(order->part))
    pending.fetch = fetcher.ask(std::move(*order));
  if (need == Need::now) fetcher.hurry(*pending.fetch);
  return true;
}

std::optional<ChunkView> ChunkReader::try_get(ChunkPlanner& planner, Pending& pending,
                                              std::uint64_t began_at) {
  const ChunkPart& part = *pending.part;
  if (pending.at_hand) return part.view(pending.at_hand, cache_.encoding_of(part.chunk));
  if (pending.fetch && pending.fetch->state == FetchState::arrived) {
    return pending.fetch->view(part.box);
  }
  if (pending.fetch && pending.fetch->state == FetchState::asked) return std::nullopt;
  if (std::exchange(pending.fetch, nullptr)) {
    cache_.want(part.chunk, planner.lifetime(part), /*queue=*/false);
  }

  const std::uint64_t version = cache_.version();
  Cells cells = cache_.try_get(part.chunk, {part.offset, part.span_bytes()}, began_at);
  if (!cells) return std::nullopt;
  if (cache_.version() != version) serve();  // that may have taken a while
  return part.view(std::move(cells), cache_.encoding_of(part.chunk));
}

// The network has turned out too slow for these cells. Of an uncompressed chunk, the block will
// read only its own rows.
void ChunkReader::read_here(const ChunkFetcher::Order& order) {
  const Chunk& chunk = order.part.chunk;
  if (!chunk.array->is_compressed()) return;
  if (cache_.want(chunk, order.wanted.lifetime, read_ahead_.is_available()) != State::queued)
    return;
  decoders_.start();
  read_ahead_.add({chunk}, Need::later);
}

bool ChunkReader::may_use_network() const { return worker_ != nullptr && worker_->can_poll(); }

// Other machines may be waiting for this worker, even while it waits for them.
bool ChunkReader::serve() {
  if (!may_use_network()) return false;
  const bool has_heard = worker_->poll({});
  return network_->server.step() || has_heard;
}

void ChunkReader::wait(std::span<const Pending> parts, std::uint64_t known_version) {
  bool awaits_peer = false;
  std::vector<ChunkKey> chunks;
  for (const Pending& pending : parts) {
    if (pending.fetch && pending.fetch->state != FetchState::asked) return;
    awaits_peer = awaits_peer || pending.fetch;
    chunks.push_back(key_of(pending.part->chunk));
  }
  if (!awaits_peer) {
    return cache_.wait_for_change(known_version, chunks, may_use_network() ? poll_interval : 1s);
  }
  const Clock::time_point start = Clock::now();
  worker_->poll(poll_interval);
  // If this machine was itself paused, that time must not count against the machine that it asked.
  network_->fetcher.on_waited(std::min<Duration>(Clock::now() - start, 100 * poll_interval));
}

void ChunkReader::on_message(detail::Peer from, const Bytes& header, const Bytes& payload) {
  const auto message = from_bytes<ChunkMessage>(header);
  if (const auto* wanted = std::get_if<CellsWanted>(&message)) {
    cache_.on_epoch(worker_->epoch());
    return network_->server.on_request(from, *wanted);
  }
  if (const auto* declined = std::get_if<CellsDeclined>(&message)) {
    return network_->server.on_declined(*declined);
  }
  network_->fetcher.on_heard(from.machine);
  if (const auto* given = std::get_if<CellsGiven>(&message)) {
    network_->fetcher.on_cells(from, *given, payload);
  } else if (const auto* deferred = std::get_if<CellsDeferred>(&message)) {
    network_->fetcher.on_deferred(from, *deferred);
  }
}

void ChunkReader::on_lost(std::uint16_t machine) {
  network_->fetcher.on_lost(machine);
  network_->server.on_lost(machine);
}

std::optional<Duration> ChunkReader::step(bool is_idle) {
  if (worker_->slides()) cache_.slide_to(worker_->recent_window());
  if (network_->server.step() || (is_idle && decoders_.stand_in())) return Duration();
  if (network_->server.has_pending() || (!decoders_.are_running() && read_ahead_.is_busy()))
    return poll_interval;
  return trim_if_unused();
}

std::optional<Duration> ChunkReader::trim_if_unused() {
  const std::uint64_t version = cache_.version();
  if (std::exchange(seen_version_, version) != version) trim_at_ = Clock::now() + trim_delay;
  if (!trim_at_) return std::nullopt;
  if (const Duration left = *trim_at_ - Clock::now(); left > 0s) return left;
  cache_.trim();
  trim_at_.reset();
  return std::nullopt;
}

}  // namespace bw::io
