#include "io/output/run_compression.hpp"

#include <blosc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <string>
#include <vector>

#include "base/arithmetic.hpp"

namespace bw::io {
namespace {

// The limits of LZ4's block format.
constexpr std::int64_t min_match_bytes = 4;
constexpr std::int64_t max_distance_bytes = 65'535;
constexpr std::int64_t last_literal_bytes = 12;  // no match may begin in these

// An LZ4 block is a list of sequences: some literal bytes, and then a match with earlier ones.
class Lz4Writer {
 public:
  void add_literal(const std::uint64_t& value, std::size_t bytes) {
    const auto* first = reinterpret_cast<const char*>(&value);
    literals_.append(first, bytes);
  }

  void add_match(std::int64_t distance_bytes, std::int64_t bytes) {
    const std::int64_t extra = bytes - min_match_bytes;
    begin_sequence(extra);
    block_.push_back(static_cast<char>(distance_bytes));
    block_.push_back(static_cast<char>(distance_bytes >> 8));
    finish_length(extra);
  }

  std::string finish() && {
    begin_sequence(0);
    return std::move(block_);
  }

 private:
  // A sequence's first byte has four bits for each length. More bytes follow for a longer one.
  static constexpr std::int64_t max_short_length = 15;

  void begin_sequence(std::int64_t match_length) {
    const std::int64_t count = std::ssize(literals_);
    block_.push_back(static_cast<char>(std::min(count, max_short_length) << 4 |
                                       std::min(match_length, max_short_length)));
    if (count == 0) return;
    finish_length(count);
    block_ += literals_;
    literals_.clear();
  }

  void finish_length(std::int64_t length) {
    if (length < max_short_length) return;
    const std::int64_t rest = length - max_short_length;
    if (rest >= 255) block_.append(rest / 255, '\xff');
    block_.push_back(static_cast<char>(rest % 255));
  }

  std::string block_;
  std::string literals_;
};

// Cells that repeat those `distance` before them.
struct Match {
  std::int64_t cells = 0;
  std::int64_t distance = 0;
};

// Finds the longest of a few likely matches for each cell that it is asked about, in order.
class MatchFinder {
 public:
  MatchFinder(std::span<const ValueRun> runs, std::int64_t row_cells, std::int64_t max_distance)
      : runs_(runs), row_cells_(row_cells), max_distance_(max_distance) {}

  // Of the cell that was last asked about.
  const std::uint64_t& value() const { return runs_[run_].value; }

  Match at(std::int64_t cell) {
    while (runs_[run_].end <= cell) ++run_;
    while (runs_[run_above_].end <= cell - row_cells_) ++run_above_;
    Match best;
    const auto consider = [&](std::size_t run, std::int64_t from) {
      if (runs_[run].value != value() || cell - from > max_distance_) return;
      const Match match = match_with(cell, run, from);
      if (match.cells > best.cells) best = match;
    };
    if (cell >= row_cells_) consider(run_above_, cell - row_cells_);
    if (cell > begin_of(run_)) {
      consider(run_, cell - 1);
    } else if (best.cells == 0) {
      // The edge of a region has moved since the row above, or the background resumes.
      for (const std::size_t run : {run_above_ + 1, run_above_ - 1, run_ - 2}) {
        if (run < run_) consider(run, begin_of(run));  // one before the first wraps around
      }
    }
    return best;
  }

 private:
  std::int64_t begin_of(std::size_t run) const { return run == 0 ? 0 : runs_[run - 1].end; }

  // `from` is an earlier cell with the same value, which lies in the run `earlier`.
  Match match_with(std::int64_t cell, std::size_t earlier, std::int64_t from) const {
    const std::int64_t distance = cell - from;
    std::size_t own = run_;
    while (runs_[own].end == runs_[earlier].end + distance && own + 1 < runs_.size() &&
           runs_[own + 1].value == runs_[earlier + 1].value) {
      ++own;
      ++earlier;
    }
    return {std::min(runs_[own].end, runs_[earlier].end + distance) - cell, distance};
  }

  std::span<const ValueRun> runs_;
  std::int64_t row_cells_;
  std::int64_t max_distance_;
  std::size_t run_ = 0;
  std::size_t run_above_ = 0;
};

std::string lz4_block(std::span<const ValueRun> runs, std::int64_t row_cells,
                      std::int64_t value_bytes) {
  Lz4Writer writer;
  MatchFinder finder(runs, row_cells, max_distance_bytes / value_bytes);
  const std::int64_t cells = runs.back().end;
  const std::int64_t end_of_matches = cells - divide_up(last_literal_bytes, value_bytes);
  for (std::int64_t cell = 0; cell < cells;) {
    const Match match = finder.at(cell);
    const std::int64_t count = std::min(match.cells, end_of_matches - cell);
    if (count * value_bytes >= min_match_bytes) {
      writer.add_match(match.distance * value_bytes, count * value_bytes);
      cell += count;
    } else {
      writer.add_literal(finder.value(), value_bytes);
      ++cell;
    }
  }
  return std::move(writer).finish();
}

// What precedes the block in a Blosc frame that has only one.
struct BloscHeader {
  static constexpr std::uint8_t is_not_split = 0x10;  // into a stream for each byte of a value

  std::uint8_t version = BLOSC_VERSION_FORMAT;
  std::uint8_t codec_version = BLOSC_LZ4_VERSION_FORMAT;
  std::uint8_t flags = BLOSC_LZ4_FORMAT << 5 | is_not_split;
  std::uint8_t value_bytes;
  std::uint32_t decoded_bytes;
  std::uint32_t decoded_block_bytes = decoded_bytes;
  std::uint32_t frame_bytes;
  std::uint32_t block_offset = BLOSC_MIN_HEADER_LENGTH + sizeof block_offset;
  std::uint32_t block_bytes;
};
static_assert(sizeof(BloscHeader) == 24 && std::endian::native == std::endian::little);

}  // namespace

std::optional<Bytes> compress_runs(std::span<const ValueRun> runs, std::int64_t row_cells,
                                   std::size_t value_bytes) {
  const std::string block = lz4_block(runs, row_cells, static_cast<std::int64_t>(value_bytes));
  const std::size_t frame_bytes = sizeof(BloscHeader) + block.size();
  const std::size_t decoded_bytes = runs.back().end * value_bytes;
  if (frame_bytes >= decoded_bytes) return std::nullopt;
  const BloscHeader header{.value_bytes = static_cast<std::uint8_t>(value_bytes),
                           .decoded_bytes = static_cast<std::uint32_t>(decoded_bytes),
                           .frame_bytes = static_cast<std::uint32_t>(frame_bytes),
                           .block_bytes = static_cast<std::uint32_t>(block.size())};
  Bytes frame(frame_bytes);
  std::memcpy(frame.data(), &header, sizeof header);
  std::memcpy(frame.data() + sizeof header, block.data(), block.size());
  return frame;
}

}  // namespace bw::io
