#include "io/cache/chunk_planner.hpp"

namespace bw::io {
namespace {

// The Memo is cleared when it holds more than these.
constexpr std::size_t max_variables = 256;
constexpr std::size_t max_plans = 1 << 13;

// Only a range of a chunk is read if that saves at least this much. A range needs a request of its
// own, whereas whole chunks that are adjacent share one.
constexpr std::int64_t min_spared_bytes = 128 << 10;

constexpr std::int64_t max_samples_in_row = 8;

constexpr double max_reads_per_cell = 1.1;

// A worker reads this far ahead for a job that gives no hints, but at least one block.
constexpr std::int64_t predicted_cells = 4 << 20;
constexpr std::int64_t max_predicted_blocks = 64;

}  // namespace

ChunkPlanner::ChunkPlanner(detail::WorkerContext* worker, Memo& memo,
                           const VariableLayout& variable, const Box& box,
                           std::optional<BlockId> block, For whom)
    : worker_(worker), variable_(variable), box_(box) {
  if (variable.segments_in(box).empty()) return;  // and it throws for a box that is outside
  if (worker == nullptr || !BlockMap::fits(variable.shape, worker->decomposition())) return;
  block_ = block ? block : worker->running_block();
  if (!block_) return;

  std::vector<std::int64_t> key(variable.shape.begin(), variable.shape.end());
  key.push_back(static_cast<std::int64_t>(variable.segments.front().array->id()));
  if (memo.variables_.size() > max_variables) memo.variables_.clear();
  std::shared_ptr<Memo::OfVariable>& known = memo.variables_[key];
  if (!known) {
    known = std::make_shared<Memo::OfVariable>(
        Memo::OfVariable{BlockMap(variable.shape, worker->decomposition())});
  }
  known_ = known;
  if (whom == For::all_blocks) return;
  bounds_ = known_->map.bounds_meeting(*block_, box);
  if (bounds_ && known_->map.learn_margin(*bounds_, box)) known_->plans.clear();
}

// The sample reaches into the rows before and after, so that the ends of a long range count too.
bool ChunkPlanner::has_half_a_row() const {
  if (!block_) return false;
  const Decomposition& decomposition = worker_->decomposition();
  const std::int64_t in_row = decomposition.blocks()[decomposition.blocks().size() - 1];
  const std::int64_t samples = std::min(in_row, max_samples_in_row);
  std::int64_t count = 0;
  for (std::int64_t i = 1 - samples; i < samples; ++i) {
    const std::int64_t id = block_->value + i * in_row / samples;
    count += id >= 0 && id < decomposition.block_count() && worker_->has_block(BlockId(id)) ? 1 : 0;
  }
  return 2 * count >= samples;
}

bool ChunkPlanner::has_whole_chunk(const ChunkPart& part) const {
  const Box chunk = whole_chunk(part);
  return part.box == chunk || (bounds_ && bounds_->intersect(chunk) == chunk);
}

std::int64_t ChunkPlanner::window() const {
  return bounds_ ? known_->map.last_window(*bounds_) : 0;
}

Lifetime ChunkPlanner::lifetime(const ChunkPart& part, bool is_whole_step) const {
  if (worker_ == nullptr || !BlockMap::fits(variable_.shape, worker_->decomposition())) return {};
  const Box chunk = whole_chunk(part);
  // What is read ahead for a window that is then dealt elsewhere must not stay for ever.
  if (!known_) {
    const BlockMap map(variable_.shape, worker_->decomposition());
    return {map.last_window(chunk), map.first_window(chunk) < map.last_window(chunk),
            /*is_distant=*/worker_->slides()};
  }
  const std::int64_t last_window = known_->map.last_window(chunk);
  const bool comes_back =
      is_whole_step && bounds_ && part.box.cells() < bounds_->intersect(chunk).cells();
  return {last_window, comes_back || known_->map.first_window(chunk) < last_window};
}

std::vector<ChunkPart> ChunkPlanner::parts_in(const Box& box) {
  std::vector<ChunkPart> parts = variable_.chunks_in(box);
  for (ChunkPart& part : parts) {
    if (known_ && !part.chunk.array->is_compressed()) narrow(part);
  }
  return parts;
}

void ChunkPlanner::narrow(ChunkPart& part) {
  const ChunkPlan& planned = plan(part);
  const bool is_shared = planned.cells_here < planned.cells_at_reader;
  if (!is_shared || !planned.box_here || planned.reader == worker_->machine()) return;
  // The plan may have been made for another view of the same array.
  const Box box = planned.box_here->intersect(whole_chunk(part));
  if (box.intersect(part.box) != part.box) return;
  const ChunkPart needed = variable_.chunks_in(box).front();
  const std::int64_t spared_bytes = part.chunk.decoded_bytes() - needed.span_bytes();
  if (spared_bytes < min_spared_bytes) return;
  part.chunk.range_offset = needed.offset;
  part.chunk.range_bytes = needed.span_bytes();
  part.offset -= needed.offset;
}

std::optional<ChunkPlanner::Reader> ChunkPlanner::reader_elsewhere(const ChunkPart& part) {
  const ChunkPlan& planned = plan(part);
  if (!planned.reader || planned.reader == worker_->machine()) return std::nullopt;
  if (!bounds_) return std::nullopt;
  const bool is_margin = bounds_->intersect(whole_chunk(part)).cells() == 0;
  if (is_margin && known_->map.widened(*bounds_).intersect(part.box) != part.box)
    return std::nullopt;
  return Reader{*planned.reader, planned.cells_at_reader, is_margin};
}

bool ChunkPlanner::is_read_whole_here(const ChunkPart& part) {
  if (!known_) return true;
  const ChunkPlan& planned = plan(part);
  if (planned.reader) return planned.reader == worker_->machine();
  return planned.cells_here > 0 && planned.cells_here >= planned.cells_at_reader;
}

std::optional<ChunkFetcher::Order> ChunkPlanner::order_for(const ChunkPart& part) {
  if (!known_) return std::nullopt;
  const ChunkPlan planned = plan(part);
  if (!planned.reader || planned.reader == worker_->machine()) return std::nullopt;

  const Box chunk = whole_chunk(part);
  ChunkFetcher::Order order{.machine = *planned.reader, .block = *block_, .part = part};
  order.wanted.demand_cells = planned.cells_at_reader;
  order.wanted.lifetime = lifetime(part);
  const Box all = bounds_ ? known_->map.widened(*bounds_).intersect(chunk) : part.box;
  if (bounds_ && all.intersect(part.box) == part.box) {
    order.part = variable_.chunks_in(all).front();
    const bool has_own_cells = bounds_->intersect(chunk).cells() > 0;
    order.wanted.released_cells =
        has_own_cells ? known_->map.cells_read(*bounds_, chunk) : all.cells();
  }
  const std::int64_t cells = order.part.box.cells();
  order.share =
      static_cast<double>(cells) / static_cast<double>(std::max(cells, planned.cells_here));
  return order;
}

std::vector<ChunkPlanner::BlockBox> ChunkPlanner::predict_reads() {
  if (!bounds_ || box_.intersect(*bounds_) != known_->map.within_variable(*bounds_)) return {};
  const Decomposition& decomposition = worker_->decomposition();
  const std::int64_t depth =
      std::clamp<std::int64_t>(predicted_cells / box_.cells(), 1, max_predicted_blocks);
  // If the job slides, the next window may go to another machine.
  const std::int64_t end = worker_->slides() ? window() + 1 : decomposition.window_count();
  std::vector<BlockBox> reads;
  for (const auto [block, in_window] :
       known_->predictor.on_read({*block_, window()}, worker_->own_blocks(), end, depth)) {
    const Box bounds = decomposition.in_window(in_window).bounds(block);
    if (bounds.cells() > 0) reads.push_back({block, known_->map.widened(bounds)});
  }
  return reads;
}

std::vector<ChunkPart> ChunkPlanner::released_parts() {
  if (!known_) return variable_.chunks_in(box_);
  std::vector<ChunkPart> parts;
  if (!bounds_) return parts;  // another block's cells, which that block will release
  for (const Box& box : known_->map.with_margin(*bounds_, box_)) {
    std::ranges::move(parts_in(box), std::back_inserter(parts));
  }
  return parts;
}

Demand ChunkPlanner::demand(const ChunkPart& part) {
  if (!known_) return {part.chunk.array->chunk_box(part.chunk.index).cells(), /*is_guess=*/true};
  const ChunkPlan& planned = plan(part);
  const bool is_reader = planned.reader == worker_->machine();
  return {is_reader ? planned.cells_at_reader : planned.cells_here, /*is_guess=*/false};
}

// In the variable's coordinates.
Box ChunkPlanner::whole_chunk(const ChunkPart& part) const {
  const Segment& segment = variable_.segments_in(part.box).front();
  return segment.from_array(part.chunk.array->chunk_box(part.chunk.index));
}

const ChunkPlan& ChunkPlanner::plan(const ChunkPart& part) {
  std::map<ChunkKey, ChunkPlan>& plans = known_->plans;
  const std::uint32_t version = worker_->placement_version();
  if (std::exchange(known_->placement_version, version) != version || plans.size() > max_plans)
    plans.clear();
  const ChunkKey key{part.chunk.array->id(), part.chunk.index};
  if (const auto found = plans.find(key); found != plans.end()) return found->second;

  const auto plan_with = [&](std::optional<std::uint64_t> turn) {
    return known_->map.plan(whole_chunk(part), turn, worker_->machine(),
                            [this](BlockId id) { return worker_->machine_of(id); });
  };
  // Uncompressed cells cost less to read again than to send, unless machines would read the same
  // rows from the same server.
  const StoredArray& array = *part.chunk.array;
  if (!array.is_compressed()) {
    const ChunkPlan alone = plan_with(std::nullopt);
    if (alone.reads_per_cell <= max_reads_per_cell || !array.is_on_shared_file_system())
      return plans[key] = alone;
  }
  return plans[key] = plan_with(key.array + key.index);
}

}  // namespace bw::io
