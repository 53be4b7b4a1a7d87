#include <blockwork/algorithms/reduce.hpp>

namespace bw {
namespace {

// Along each kept axis there are at most as many tiles as the job has blocks.
Grid tiles_of(const Decomposition& decomposition, const Reduction& reduction) {
  Grid grid{.cells = reduction.result_shape(), .blocks = decomposition.blocks()};
  for (int axis = 0; axis < grid.cells.size(); ++axis) {
    const std::int64_t blocks = reduction.reduces(axis) ? 1 : grid.blocks[axis];
    const std::int64_t length = (grid.cells[axis] + blocks - 1) / blocks;
    std::vector<std::int64_t>& boundaries = grid.boundaries.emplace_back();
    for (std::int64_t first = length; first < grid.cells[axis]; first += length) {
      boundaries.push_back(first);
    }
    grid.blocks[axis] = std::ssize(boundaries) + 1;
  }
  return grid;
}

// Copies the cells that both have. If `to` has no numbers yet, they get the type of `from`.
void copy_overlap(const Reduced& from, Reduced& to) {
  from.values().for_each_row(from.box.intersect(to.box), [&]<class T>(const Coords& first,
                                                                      std::span<const T> row) {
    if (std::visit([](const auto& all) { return all.empty(); }, to.numbers)) {
      to.numbers = std::vector<T>(to.box.cells());
    }
    std::ranges::copy(row, &std::get<std::vector<T>>(to.numbers)[Values::offset_in(to.box, first)]);
  });
}

}  // namespace

ReducedOutput::ReducedOutput(const std::string& path, const Decomposition& decomposition,
                             const Reduction& reduction, std::vector<std::string> dimensions)
    : decomposition_(decomposition),
      reduction_(reduction),
      tiles_(tiles_of(decomposition, reduction)),
      file_(path, tiles_, std::move(dimensions)) {
  if (reduction.result_count() > 1 || reduction.grid_shape() != decomposition.grid().cells ||
      reduction.merged_axes() != reduction.axes()) {
    throw BadInput("a ReducedOutput is for one statistic, of cells that have the job's shape");
  }
  if (file_.links()) throw std::logic_error("tiles of one shape must not share chunks");
}

std::vector<BlockId> ReducedOutput::tiles_meeting(const Box& box) const {
  Coords last_cell = box.upper;
  for (int axis = 0; axis < last_cell.size(); ++axis) --last_cell[axis];
  const Coords first = tiles_.position(tiles_.owner(box.lower));
  const Coords last = tiles_.position(tiles_.owner(last_cell));
  std::vector<BlockId> tiles;
  for (Coords position = first;;) {
    tiles.push_back(tiles_.block_at(position));
    int axis = position.size() - 1;
    for (; axis >= 0 && position[axis]++ == last[axis]; --axis) position[axis] = first[axis];
    if (axis < 0) return tiles;
  }
}

BlockId ReducedOutput::writer_of(BlockId tile) const {
  return decomposition_.block_at(tiles_.position(tile));
}

// The first of the blocks that share a part of the result sends it. Which one that is depends on
// the job's order of blocks, so every block gets these links.
Links ReducedOutput::links_to_tiles() const {
  return {decomposition_.block_count(), [&](BlockId block) {
            std::vector<BlockId> writers =
                tiles_meeting(reduction_.result_box(decomposition_.bounds(block)));
            for (BlockId& tile : writers) tile = writer_of(tile);
            return writers;
          }};
}

void ReducedOutput::send_to_tiles(const Reduced& part, Outbox<Reduced>& outbox) const {
  if (!part.is_set()) return;
  for (const BlockId tile : tiles_meeting(part.box)) {
    Reduced overlap{part.box.intersect(tiles_.bounds(tile)), {}};
    if (overlap.box != part.box) copy_overlap(part, overlap);
    outbox.send(writer_of(tile), overlap.box == part.box ? part : overlap);
  }
}

Reduced ReducedOutput::join_tile(Inbox<Reduced>& inbox, const Block& block) const {
  if (inbox.empty()) return {};
  Reduced tile{tiles_.bounds(tiles_.block_at(block.position())), {}};
  for (auto [from, part] : inbox) {
    if (part.box == tile.box) return std::move(part);
    copy_overlap(part, tile);
  }
  return tile;
}

void ReducedOutput::send(const Reduced& tile, const Block& block, Outbox<Bytes>*,
                         const EmitPiece& emit) const {
  if (!tile.is_set()) return;
  const Block as_tile(tiles_, tiles_.owner(tile.box.lower), block.round(), block);
  const Values values = tile.values();
  const FieldCells cells{tile.box, element_type(values.type()),
                         values.visit([](auto all) -> const void* { return all.data(); })};
  file_.send({&cells, 1}, as_tile, nullptr, emit);
}

}  // namespace bw
