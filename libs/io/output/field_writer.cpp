// The launcher's side of a field: it puts each chunk in its place, and publishes the file only if
// it has had every chunk exactly once.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/task_pool.hpp"
#include "io/output/draft_writer.hpp"
#include "io/output/earlier_arrays.hpp"
#include "io/output/field_file.hpp"

namespace bw::io {
namespace {

class FieldWriter final : public DraftWriter {
 public:
  FieldWriter(FieldFile& file, std::string attempt)
      : file_(file), attempt_(std::move(attempt)), layouts_(file.variables().size()) {
    for (std::size_t variable = 0; variable < layouts_.size(); ++variable) {
      is_written_.emplace_back(product(file.chunk_counts(variable)));
    }
    copy_earlier_output(file.destination(),
                        [&] { earlier_ = std::make_unique<EarlierArrays>(file.destination()); });
  }

  void write(const Bytes& bytes) override {
    Piece piece = open_piece(bytes);
    for (std::size_t part = 0; FieldChunk & chunk : from_bytes<FieldChunks>(piece.header)) {
      note(chunk);
      waiting_.emplace_back(std::move(chunk), std::move(piece.parts.at(part++)));
    }
    if (!arrays_ && !begin()) return;
    for (auto& entry : std::exchange(waiting_, {})) {
      pool_.add([this, entry = std::move(entry)] { place(entry.first, entry.second); });
    }
  }

  void catch_up() override {
    for (auto& [chunk, part] : waiting_) part = {read_part(file_.destination(), part)};
    pool_.wait_for_all();
  }

  Draft& complete() override {
    for (std::size_t variable = 0; variable < is_written_.size(); ++variable) {
      const auto missing = std::ranges::find(is_written_[variable], false);
      if (missing == is_written_[variable].end()) continue;
      fail(variable, missing - is_written_[variable].begin(),
           "were never written: write_field must be reached once in every window or iteration");
    }
    pool_.wait_for_all();
    return arrays_->complete(0);
  }

 private:
  std::int64_t index_of(const FieldChunk& chunk) const {
    return chunk.record * file_.chunks().chunk_count() + chunk.number;
  }

  Shape position_of(std::size_t variable, std::int64_t index) const {
    Shape position = file_.chunk_counts(variable);
    for (auto count = position.rbegin(); count != position.rend(); ++count) {
      const std::int64_t along = std::exchange(*count, index % *count);
      index /= along;
    }
    return position;
  }

  void note(const FieldChunk& chunk) {
    const std::int64_t index = index_of(chunk);
    std::optional<CellLayout>& layout = layouts_.at(chunk.variable);
    if (!layout) layout = chunk.layout;
    if (layout != chunk.layout) {
      fail(chunk.variable, index, "have another type or other axes than the first block's");
    }
    if (is_written_[chunk.variable].at(index)) {
      fail(chunk.variable, index,
           "were written twice: in a loop, the field needs a dimension for it (along_loop)");
    }
    is_written_[chunk.variable][index] = true;
  }

  // False until the layout of every variable is known, which it is after the first block's chunks.
  bool begin() {
    std::vector<CellLayout> layouts;
    for (const std::optional<CellLayout>& layout : layouts_) {
      if (!layout) return false;
      layouts.push_back(*layout);
    }
    DatasetDescription dataset = file_.describe(layouts);
    copy_earlier_output(file_.destination(), [&] { earlier_->lengthen(dataset); });
    arrays_ = open_array_writer(file_.destination(), attempt_, dataset);
    copy_earlier_output(file_.destination(),
                        [&] { earlier_->write_kept_chunks(dataset, *arrays_); });
    return true;
  }

  void place(const FieldChunk& chunk, const Part& encoded) const {
    Shape position = position_of(chunk.variable, index_of(chunk));
    if (earlier_) position.front() += file_.destination().succession().kept;
    arrays_->write_chunk(chunk.variable, position, encoded);
  }

  [[noreturn]] void fail(std::size_t variable, std::int64_t index, std::string_view what) const {
    Shape first = position_of(variable, index);
    if (file_.is_on_grid()) {
      const Box bounds = file_.chunks().bounds(index % file_.chunks().chunk_count());
      first.assign(bounds.lower.begin(), bounds.lower.end());
    } else {
      std::ranges::transform(first, file_.variables()[variable].chunk, first.begin(),
                             std::multiplies());
    }
    file_.destination().fail(fmt::format("the cells of {} from ({}) on {}",
                                         file_.variables()[variable].name, fmt::join(first, ", "),
                                         what));
  }

  FieldFile& file_;
  const std::string attempt_;
  std::vector<std::optional<CellLayout>> layouts_;    // by variable
  std::vector<std::vector<bool>> is_written_;         // by variable, then by record and chunk
  std::vector<std::pair<FieldChunk, Part>> waiting_;  // for `arrays_` to be opened
  std::unique_ptr<EarlierArrays> earlier_;            // if some of that is kept
  std::unique_ptr<ArrayWriter> arrays_;
  TaskPool pool_{file_.destination().writing_threads()};
};

}  // namespace

std::unique_ptr<OutputWriter> open_field_writer(FieldFile& file, const std::string& attempt) {
  return std::make_unique<FieldWriter>(file, attempt);
}

}  // namespace bw::io
