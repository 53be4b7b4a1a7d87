#include "io/cache/chunk_server.hpp"

#include <algorithm>

namespace bw::io {
namespace {

using State = ChunkCache::State;

bool lies_in_a_chunk(const CellsWanted& wanted, const StoredArray& array) {
  const std::int64_t size = array.decoded_bytes();
  const int axes = wanted.shape.size();
  if (axes < 1 || axes > max_axes || wanted.strides.size() != axes) return false;
  if (wanted.chunk.index < 0 || wanted.offset < 0 || wanted.offset > size) return false;
  std::int64_t end = wanted.offset + array.encoding().cell_bytes();
  std::int64_t bytes = array.encoding().cell_bytes();
  for (int axis = 0; axis < axes; ++axis) {
    const std::int64_t length = wanted.shape[axis];
    const std::int64_t stride = wanted.strides[axis];
    if (length < 1 || length > size / bytes) return false;
    if (length > 1 && (stride < 0 || stride > size / (length - 1))) return false;
    bytes *= length;
    end += (length - 1) * stride;
  }
  return end <= size && wanted.chunk.index < array.chunk_counts().product();
}

ByteRange range_of(const CellsWanted& wanted, const StoredArray& array) {
  ByteRange range{wanted.offset, array.encoding().cell_bytes()};
  for (int axis = 0; axis < wanted.shape.size(); ++axis) {
    range.bytes += (wanted.shape[axis] - 1) * wanted.strides[axis];
  }
  return range;
}

std::byte* gather(const CellsWanted& wanted, int axis, std::int64_t cell_bytes,
                  const std::byte* from, std::byte* to) {
  if (axis == wanted.shape.size()) return std::copy_n(from, cell_bytes, to);
  if (axis + 1 == wanted.shape.size() && wanted.strides[axis] == cell_bytes) {
    return std::copy_n(from, wanted.shape[axis] * cell_bytes, to);
  }
  for (std::int64_t i = 0; i < wanted.shape[axis]; ++i) {
    to = gather(wanted, axis + 1, cell_bytes, from + i * wanted.strides[axis], to);
  }
  return to;
}

}  // namespace

void ChunkServer::on_request(detail::Peer from, const CellsWanted& wanted) {
  const Request request{from, {cache_.find_array(wanted.chunk.array), wanted.chunk.index}, wanted};
  const Chunk& chunk = request.chunk;
  if (!chunk.array || !lies_in_a_chunk(wanted, *chunk.array) || !read_ahead_.is_available()) {
    return answer(request, nullptr);
  }
  if (cache_.want(chunk, wanted.lifetime, /*queue=*/true) == State::queued) {
    read_ahead_.add({chunk}, ReadAhead::Need::later);
  }
  decoders_.start();
  requests_.push_back(request);
  searched_version_.reset();
}

void ChunkServer::on_declined(const CellsDeclined& declined) {
  const Chunk chunk{cache_.find_array(declined.chunk.array), declined.chunk.index};
  if (chunk.array) cache_.release(chunk, declined.released_cells, {declined.demand_cells, false});
}

void ChunkServer::on_lost(std::uint16_t machine) {
  std::erase_if(requests_, [&](const Request& request) { return request.from.machine == machine; });
}

bool ChunkServer::step() {
  if (requests_.empty()) return false;
  reassure_askers();
  const std::uint64_t version = cache_.version();
  if (version == searched_version_) return false;
  const std::size_t before = requests_.size();
  bool has_decoded = false;
  requests_.remove_if([&](const Request& request) { return try_answer(request, has_decoded); });
  if (!has_decoded) searched_version_ = version;
  return has_decoded || requests_.size() < before;
}

// It decodes no chunk if `has_decoded` is set, and sets that if it does.
bool ChunkServer::try_answer(const Request& request, bool& has_decoded) {
  const State state = cache_.state(request.chunk);
  if (state == State::queued || state == State::reading || state == State::decoding) return false;
  // No decoder is bound to take a chunk of the backlog.
  const bool may_lack_cells = state == State::stored && request.chunk.array->is_remote();
  if (state == State::stored && !may_lack_cells &&
      (decoders_.are_running() || std::exchange(has_decoded, true))) {
    return false;
  }
  const bool lacked_room = state == State::deferred || state == State::absent ||
                           (may_lack_cells && cache_.lacks_room_for_cells(request.chunk));
  const bool needs_room = lacked_room || may_lack_cells;
  if (lacked_room && !request.wanted.is_awaited) {
    worker_.send(request.from, to_bytes(ChunkMessage(CellsDeferred{request.wanted.serial})), {});
    return true;
  }
  if (needs_room && has_decoded) return false;

  const ByteRange range = range_of(request.wanted, *request.chunk.array);
  Cells cells;
  try {
    cells = needs_room ? cache_.try_get(request.chunk, range, cache_.version())
                       : cache_.try_decode(request.chunk, range);
    // Try again later if room is being made, or another worker has just taken up the chunk.
    if (!cells && (needs_room || cache_.state(request.chunk) != state)) return false;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the asker will meet it
  }
  has_decoded = has_decoded || needs_room;
  answer(request, cells);
  return true;
}

// Refuses if `decoded` is null.
void ChunkServer::answer(const Request& request, const Cells& decoded) {
  const CellsWanted& wanted = request.wanted;
  CellsGiven given{wanted.serial};
  Bytes cells;
  if (decoded) {
    const std::int64_t cell_bytes = request.chunk.array->encoding().cell_bytes();
    cells = Bytes(wanted.shape.product() * cell_bytes);
    gather(wanted, 0, cell_bytes, decoded.get(), cells.data());
    given.cost_ns = cache_.cost_of(request.chunk).count();
    given.held_ns =
        std::chrono::nanoseconds(std::chrono::steady_clock::now() - request.arrived_at).count();
    cache_.release(request.chunk, wanted.released_cells, {wanted.demand_cells, false});
  }
  worker_.send(request.from, to_bytes(ChunkMessage(given)), std::move(cells));
}

// Tells the workers that wait that reading is making progress, so that they do not take slow
// storage for a dead machine. If the storage hangs, nothing is sent, and they time out.
void ChunkServer::reassure_askers() {
  const auto now = std::chrono::steady_clock::now();
  if (now - reassured_at_ < worker_.failure_timeout() / 8) return;
  const std::uint64_t progress = cache_.progress();
  if (std::exchange(reassured_progress_, progress) == progress) return;
  reassured_at_ = now;
  std::set<detail::Peer> askers;
  for (const Request& request : requests_) askers.insert(request.from);
  for (const detail::Peer asker : askers)
    worker_.send(asker, to_bytes(ChunkMessage(StillReading{})), {});
}

}  // namespace bw::io
