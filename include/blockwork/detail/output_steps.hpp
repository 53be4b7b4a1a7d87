#pragma once

// The steps behind Job::write_table.

#include <blockwork/detail/plan.hpp>

namespace bw::detail {

// What a block keeps for the tables whose rows are numbered before they are written.
struct RowNumbers {
  std::vector<std::int64_t> written;  // by output: how many rows all blocks have given it so far
  // These two only between the rounds of one step.
  std::vector<Bytes> pieces;
  std::int64_t first = 0;  // of this block's, among the rows of that step

  bool is_unused() const { return written.empty() && pieces.empty() && first == 0; }
};

using EncodeRows = std::function<void(void* state, const Block&, const EmitPiece&)>;

void add_table_steps(Plan& plan, const std::shared_ptr<Output>& output, const EncodeRows& encode,
                     RowNumbers& (*numbers_of)(void* state));

// `index` is that of the output in the plan.
inline EmitPiece emitter(Output& output, std::uint32_t index, const Block& block) {
  return [&output, index, &block](Bytes piece) {
    block.emit(index, output.stage(std::move(piece), {block.epoch(), block.id(), block.window()}));
  };
}

}  // namespace bw::detail
