#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <map>

#include "io/cache/block_map.hpp"
#include "io/cache/chunk_fetcher.hpp"
#include "io/cache/read_predictor.hpp"

namespace bw::io {

// Decides, for one call of a Variable, where each chunk comes from and how long it is kept. Outside
// a callback, or if the variable does not have the shape of the job's grid, every chunk is read
// here and each of its cells is expected to be read once.
class ChunkPlanner {
 public:
  // What a worker has learned and worked out for the variables that it reads. For its own thread.
  class Memo {
    friend class ChunkPlanner;
    struct OfVariable {
      BlockMap map;
      std::uint32_t placement_version = 0;
      std::map<ChunkKey, ChunkPlan> plans{};
      ReadPredictor predictor{};
    };
    // By the variable's first array and its shape.
    std::map<std::vector<std::int64_t>, std::shared_ptr<OfVariable>> variables_;
  };

  struct BlockBox {
    BlockId block;
    Box box;
  };

  enum class For : std::uint8_t { one_block, all_blocks };  // whose cells the box has

  // `worker` may be null. The call is for the running block, unless another is named.
  ChunkPlanner(detail::WorkerContext* worker, Memo& memo, const VariableLayout& variable,
               const Box& box, std::optional<BlockId> block = {}, For whom = For::one_block);

  // The block that is calling, if the variable has the shape of the grid.
  std::optional<BlockId> block() const { return block_; }
  // Whether this worker holds about half a row of blocks (along the last axis) around that one. It
  // will then use enough of a mapped chunk for mapping to pay.
  bool has_half_a_row() const;
  // Whether all of the chunk lies in this read, or in its block.
  bool has_whole_chunk(const ChunkPart& part) const;
  std::int64_t window() const;  // of the box
  // `is_whole_step` says that the box is all that the block will read of the variable in one step.
  Lifetime lifetime(const ChunkPart& part, bool is_whole_step = false) const;

  // As VariableLayout::chunks_in, but of an uncompressed chunk a machine takes only what it needs.
  std::vector<ChunkPart> parts_in(const Box& box);

  // The other machine that reads the chunk. There is none if this machine reads it, or if the block
  // reaches it only across a seam.
  struct Reader {
    std::uint16_t machine = 0;
    std::int64_t demand_cells = 0;
    bool is_for_margin = false;  // The block has none of its own cells in the chunk.
  };
  std::optional<Reader> reader_elsewhere(const ChunkPart& part);
  // Whether this machine reads all of the chunk, for its own blocks or for others.
  bool is_read_whole_here(const ChunkPart& part);
  // Nothing if this machine reads the chunk. The order has all that the block will want of it.
  std::optional<ChunkFetcher::Order> order_for(const ChunkPart& part);

  // If the box has all of the block's cells: what this worker's next blocks will probably read.
  std::vector<BlockBox> predict_reads();

  // What counts as released once the caller has finished with the box.
  std::vector<ChunkPart> released_parts();
  Demand demand(const ChunkPart& part);

 private:
  void narrow(ChunkPart& part);
  Box whole_chunk(const ChunkPart& part) const;
  const ChunkPlan& plan(const ChunkPart& part);

  detail::WorkerContext* worker_;
  const VariableLayout& variable_;
  Box box_;
  std::optional<BlockId> block_;
  std::shared_ptr<Memo::OfVariable> known_;  // set along with `block_`
  std::optional<Box> bounds_;                // the block's, if the box meets them
};

}  // namespace bw::io
