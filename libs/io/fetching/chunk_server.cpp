#include "io/fetching/chunk_server.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace bw::io {
namespace {

using State = ChunkState;

bool lies_in(const CellsWanted& wanted, const CachedChunk::Extent& chunk) {
  const std::int64_t size = chunk.decoded_bytes;
  const int axes = wanted.shape.size();
  if (axes < 1 || axes > max_axes || wanted.strides.size() != axes) return false;
  if (wanted.offset < 0 || wanted.offset > size) return false;
  std::int64_t end = wanted.offset + chunk.cell_bytes;
  std::int64_t bytes = chunk.cell_bytes;
  for (int axis = 0; axis < axes; ++axis) {
    const std::int64_t length = wanted.shape[axis];
    const std::int64_t stride = wanted.strides[axis];
    if (length < 1 || length > size / bytes) return false;
    if (length > 1 && (stride < 0 || stride > size / (length - 1))) return false;
    bytes *= length;
    end += (length - 1) * stride;
  }
  return end <= size;
}

ByteRange range_of(const CellsWanted& wanted, const CachedChunk::Extent& chunk) {
  ByteRange range{wanted.offset, chunk.cell_bytes};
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
  Request request{from, host_.find_chunk(wanted.chunk), wanted, host_.now()};
  CachedChunk* chunk = request.chunk.get();
  if (chunk == nullptr || !lies_in(wanted, chunk->extent()) || !chunk->want(wanted.lifetime)) {
    return answer(request, nullptr);
  }
  requests_.push_back(std::move(request));
  searched_version_.reset();
}

void ChunkServer::on_declined(const CellsDeclined& declined) {
  if (const auto chunk = host_.find_chunk(declined.chunk)) {
    chunk->release(declined.released_cells, {declined.demand_cells, false});
  }
}

void ChunkServer::on_lost(std::uint16_t machine) {
  std::erase_if(requests_, [&](const Request& request) { return request.from.machine == machine; });
}

bool ChunkServer::step() {
  if (requests_.empty()) return false;
  reassure_askers();
  const std::uint64_t version = host_.cache_version();
  if (version == searched_version_) return false;
  const std::size_t before = requests_.size();
  bool has_decoded = false;
  requests_.remove_if([&](const Request& request) { return try_answer(request, has_decoded); });
  if (!has_decoded) searched_version_ = version;
  return has_decoded || requests_.size() < before;
}

// It decodes no chunk if `has_decoded` is set, and sets that if it does.
bool ChunkServer::try_answer(const Request& request, bool& has_decoded) {
  const State state = request.chunk->state();
  if (state == State::queued || state == State::reading || state == State::decoding) return false;
  if (state == State::stored && (host_.has_decoders() || std::exchange(has_decoded, true))) {
    return false;
  }
  const bool lacked_room = state == State::deferred || state == State::absent;
  if (lacked_room && !request.wanted.is_awaited) {
    host_.send(request.from, CellsDeferred{request.wanted.serial}, {});
    return true;
  }
  if (lacked_room && has_decoded) return false;

  const ByteRange range = range_of(request.wanted, request.chunk->extent());
  Cells cells;
  try {
    cells = lacked_room ? request.chunk->try_get(range) : request.chunk->try_decode(range);
    // Try again later if room is being made, or another worker has just taken up the chunk.
    if (!cells && (lacked_room || request.chunk->state() != state)) return false;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the asker will meet it
  }
  has_decoded = has_decoded || lacked_room;
  answer(request, cells);
  return true;
}

// Refuses if `decoded` is null.
void ChunkServer::answer(const Request& request, const Cells& decoded) {
  const CellsWanted& wanted = request.wanted;
  CellsGiven given{wanted.serial};
  Bytes cells;
  if (decoded) {
    const std::int64_t cell_bytes = request.chunk->extent().cell_bytes;
    cells = Bytes(wanted.shape.product() * cell_bytes);
    gather(wanted, 0, cell_bytes, decoded.get(), cells.data());
    given.cost_ns = request.chunk->cost().count();
    given.held_ns = FetchHost::Duration(host_.now() - request.arrived_at).count();
    request.chunk->release(wanted.released_cells, {wanted.demand_cells, false});
  }
  host_.send(request.from, given, std::move(cells));
}

// Tells the workers that wait that reading is making progress, so that they do not take slow
// storage for a dead machine. If the storage hangs, nothing is sent, and they time out.
void ChunkServer::reassure_askers() {
  const auto now = host_.now();
  if (now - reassured_at_ < host_.failure_timeout() / 8) return;
  const std::uint64_t progress = host_.cache_progress();
  if (std::exchange(reassured_progress_, progress) == progress) return;
  reassured_at_ = now;
  std::set<detail::Peer> askers;
  for (const Request& request : requests_) askers.insert(request.from);
  for (const detail::Peer asker : askers) host_.send(asker, StillReading{}, {});
}

}  // namespace bw::io
