// A batch of rows is spelled column by column, in vectors, and then joined row by row.

#include "io/output/packed_text.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>

namespace bw::io {
namespace {

constexpr std::ptrdiff_t summed_at_once = 32 << 10;
using Batch = PackedNumbers::Batch;
static_assert(PackedNumbers::batch_size == Cells::capacity);

// A cell that is too long for its place holds the offset and the length of its text. Returns
// whether there is such a cell.
bool set_literals(std::string_view literals, std::span<const std::uint64_t> numerals,
                  std::uint32_t& next, Cells& cells) {
  bool has_long_cell = false;
  for (std::size_t i = 0; i < numerals.size(); ++i) {
    if (form_in(numerals[i]) != 0) continue;
    const std::size_t length = numerals[i];
    if (length == 0 || next + length + cell_chars > literals.size()) refuse_damaged_rows();
    const std::array<std::uint64_t, 2> place{next, length};
    const void* const from =
        length > cell_chars ? static_cast<const void*>(&place) : &literals[next];
    std::memcpy(&cells.digits[2 * i], from, cell_chars);
    cells.patterns[i] = copying_pattern(std::min(length, cell_chars + 1));
    next += length;
    has_long_cell |= length > cell_chars;
  }
  return has_long_cell;
}

BW_KERNEL void widen(const PackedLines::Column& column, std::span<const std::uint64_t> stored,
                     std::uint64_t* __restrict numerals) {
  const std::uint64_t least = column.least;
  const std::uint64_t width = column.digits_width;
  const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
  for (std::size_t i = 0; i < stored.size(); ++i)
    numerals[i] = least + (stored[i] >> width << digit_bits | (stored[i] & mask));
}

// Spells the first batch of a column's numerals, and takes it off the column. `latest` has the
// numerals that were spelled before, and gets these. Returns as set_literals does.
bool spell_batch(const PackedLines& lines, PackedLines::Column& column, Batch& latest,
                 Cells& cells) {
  const std::size_t count = std::min<std::size_t>(Cells::capacity, column.count);
  column.count -= count;
  alignas(64) Batch room;
  const std::span stored = column.numerals.take_batch(lines.bits, count, room);
  const std::span numerals(latest.data(), stored.size());
  if (column.coding) {
    column.coding->decode(stored, numerals);
    spell(column.notation, numerals, cells);
    return false;
  }
  widen(column, stored, numerals.data());
  const bool has_literals = form_in(column.least) == 0;
  if (!has_literals || column.numerals.width > column.digits_width)
    spell(column.notation, numerals, cells);
  // Where every form should be that of a literal, one that is not would leave its cell unset.
  else if (std::ranges::any_of(numerals, form_in))
    refuse_damaged_rows();
  return has_literals &&
         set_literals(lines.literals.text(), numerals.first(count), column.first_literal, cells);
}

// Each numeral that rows share becomes a pattern that has all of its text, for digits of zero.
bool spell_shared(const PackedLines& lines, PackedLines::Column column,
                  std::vector<Pattern>& shared) {
  bool has_long_cell = false;
  alignas(64) Batch numerals{};
  Cells cells;
  shared.resize(column.count);
  for (std::size_t i = 0; i < shared.size(); ++i) {
    const std::size_t cell = i % Cells::capacity;
    if (cell == 0) has_long_cell |= spell_batch(lines, column, numerals, cells);
    cells.patterns[cell]->apply(&cells.digits[2 * cell], reinterpret_cast<char*>(&shared[i].text));
    shared[i].length = cells.patterns[cell]->length;
  }
  return has_long_cell;
}

BW_KERNEL void look_up(std::span<const std::uint64_t> indices, std::span<const Pattern> shared,
                       Cells& __restrict cells) {
  const std::uint64_t last = shared.size() - 1;
  for (std::size_t i = 0; i < indices.size(); ++i)
    cells.patterns[i] = shared.data() + std::min(+indices[i], last);
}

// Returns null if the text would pass `end`, since GCC may let no exception out of a BW_KERNEL.
[[gnu::always_inline]] inline char* join_with_care(std::span<const Cells> columns, std::size_t row,
                                                   const char* literals, char* out,
                                                   const char* end) {
#pragma GCC unroll 4
  for (const Cells& cells : columns) {
    const Pattern& pattern = *cells.patterns[row];
    std::size_t length = pattern.length;
    if (out >= end) [[unlikely]]
      return nullptr;
    pattern.apply(&cells.digits[2 * row], out);
    if (length > cell_chars) [[unlikely]] {
      std::array<std::uint64_t, 2> place{};
      std::memcpy(&place, out, sizeof place);
      length = place[1];
      if (length > static_cast<std::size_t>(end - out)) return nullptr;
      std::memcpy(out, literals + place[0], 2 * cell_chars);
      if (length > 2 * cell_chars) std::memcpy(out, literals + place[0], length);
    }
    out += length;
  }
  return out;
}

// The first `short_columns` have no cell that is too long for its place.
BW_KERNEL char* join(std::span<const Cells> columns, std::size_t short_columns, std::size_t rows,
                     const char* literals, char* out, const char* end) {
  const auto max_chars = static_cast<std::ptrdiff_t>(short_columns * cell_chars);
  for (std::size_t row = 0; row < rows; ++row) {
    const std::size_t unchecked = end - out >= max_chars ? short_columns : 0;
#pragma GCC unroll 8
    for (const Cells& cells : columns.first(unchecked)) {
      const Pattern& pattern = *cells.patterns[row];
      pattern.apply(&cells.digits[2 * row], std::exchange(out, out + pattern.length));
    }
    out = join_with_care(columns.subspan(unchecked), row, literals, out, end);
    if (out == nullptr) return nullptr;
    out[-1] = '\n';
  }
  return out;
}

}  // namespace

void print(const PackedLines& lines, char* out, Checksum* checksum) {
  const DefaultRounding rounding;
  const std::size_t columns = lines.columns.size();
  thread_local std::vector<Cells> batches;  // one for each column
  thread_local std::vector<std::vector<Pattern>> shared;
  batches.resize(std::max(batches.size(), columns));
  shared.resize(batches.size());
  std::size_t short_columns = columns;
  for (std::size_t i = 0; i < columns; ++i) {
    if (!lines.columns[i].indices) continue;
    if (spell_shared(lines, lines.columns[i], shared[i]))
      short_columns = std::min(short_columns, i);
    batches[i].digits = {};
  }
  std::vector<PackedLines::Column> rests = lines.columns;
  alignas(64) Batch latest{};
  const char* const end = out + lines.text_bytes;
  const char* unsummed = out;
  for (std::size_t first = 0; first < lines.rows; first += Cells::capacity) {
    const std::size_t rows = std::min(Cells::capacity, lines.rows - first);
    for (std::size_t i = 0; i < columns; ++i) {
      if (!rests[i].indices) {
        if (spell_batch(lines, rests[i], latest, batches[i]))
          short_columns = std::min(short_columns, i);
      } else if (first == 0 || shared[i].size() > 1) {
        look_up(rests[i].indices->take_batch(lines.bits, rows, latest), shared[i], batches[i]);
      }
    }
    out = join({batches.data(), columns}, short_columns, rows, lines.literals.text().data(), out,
               end);
    if (out == nullptr) refuse_damaged_rows();
    if (checksum != nullptr && (out - unsummed >= summed_at_once || out == end))
      checksum->append_bytes({std::exchange(unsummed, out), out});
  }
  if (out != end) refuse_damaged_rows();
}

}  // namespace bw::io
