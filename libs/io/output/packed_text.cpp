// A batch of rows is spelled column by column, in vectors, and then joined row by row.

#include "io/output/packed_text.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>

namespace bw::io {
namespace {

using Batch = PackedNumbers::Batch;
static_assert(PackedNumbers::batch_size == Cells::capacity);

// A cell that is too long for its place holds the offset and the length of its text.
void set_literals(std::string_view literals, std::span<const std::uint64_t> numerals,
                  std::uint32_t& next, Cells& cells) {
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
  }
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
// numerals that were spelled before, and gets these.
void spell_batch(const PackedLines& lines, PackedLines::Column& column, Batch& latest,
                 Cells& cells) {
  const std::size_t count = std::min<std::size_t>(Cells::capacity, column.count);
  column.count -= count;
  alignas(64) Batch room;
  const std::span stored = column.numerals.take_batch(lines.bits, count, room);
  const std::span numerals(latest.data(), stored.size());
  if (column.coding) {
    column.coding->decode(stored, numerals);
    return spell(column.notation, numerals, cells);
  }
  widen(column, stored, numerals.data());
  const bool has_literals = form_in(column.least) == 0;
  if (!has_literals || column.numerals.width > column.digits_width)
    spell(column.notation, numerals, cells);
  // Where every form should be that of a literal, one that is not would leave its cell unset.
  else if (std::ranges::any_of(numerals, form_in))
    refuse_damaged_rows();
  if (has_literals)
    set_literals(lines.literals.text(), numerals.first(count), column.first_literal, cells);
}

BW_KERNEL void look_up(std::span<const std::uint64_t> indices, const Cells* shared,
                       std::size_t last, Cells& cells) {
  for (std::size_t i = 0; i < indices.size(); ++i) {
    const std::size_t index = std::min(indices[i], last);
    const Cells& batch = shared[index / Cells::capacity];
    std::memcpy(&cells.digits[2 * i], &batch.digits[2 * (index % Cells::capacity)], cell_chars);
    cells.patterns[i] = batch.patterns[index % Cells::capacity];
  }
}

// Returns null if the text would pass `end`, since GCC may let no exception out of a BW_KERNEL.
BW_KERNEL char* join(std::span<const Cells> columns, std::size_t rows, const char* literals,
                     char* out, const char* end) {
  for (std::size_t row = 0; row < rows; ++row) {
#pragma GCC unroll 4
    for (const Cells& cells : columns) {
      const Pattern& pattern = *cells.patterns[row];
      std::size_t length = pattern.length;
      if (out >= end) [[unlikely]]
        return nullptr;
      pattern.apply(&cells.digits[2 * row], out);
      if (length > cell_chars) [[unlikely]] {
        const char* const text = literals + cells.digits[2 * row];
        length = cells.digits[2 * row + 1];
        if (length > static_cast<std::size_t>(end - out)) return nullptr;
        std::memcpy(out, text, 2 * cell_chars);
        if (length > 2 * cell_chars) std::memcpy(out, text, length);
      }
      out += length;
    }
    out[-1] = '\n';
  }
  return out;
}

}  // namespace

void print(const PackedLines& lines, char* out) {
  const DefaultRounding rounding;
  thread_local std::vector<Cells> batches;  // one for each column, and then the shared numerals
  const std::size_t columns = lines.columns.size();
  std::vector<PackedLines::Column> rests = lines.columns;
  std::vector<std::size_t> first_shared(columns);
  alignas(64) Batch latest{};
  for (std::size_t i = 0, used = columns; i < columns; ++i) {
    first_shared[i] = used;
    const std::size_t shared = rests[i].indices ? rests[i].count : 0;
    batches.resize(std::max(batches.size(), used + shared / Cells::capacity + 1));
    while (shared > 0 && rests[i].count > 0) spell_batch(lines, rests[i], latest, batches[used++]);
  }
  const char* const end = out + lines.text_bytes;
  for (std::size_t first = 0; first < lines.rows; first += Cells::capacity) {
    const std::size_t rows = std::min(Cells::capacity, lines.rows - first);
    for (std::size_t i = 0; i < columns; ++i) {
      const std::size_t last = lines.columns[i].count - 1;
      if (!rests[i].indices) {
        spell_batch(lines, rests[i], latest, batches[i]);
      } else if (first == 0 || last > 0) {
        look_up(rests[i].indices->take_batch(lines.bits, rows, latest), &batches[first_shared[i]],
                last, batches[i]);
      }
    }
    out = join({batches.data(), columns}, rows, lines.literals.text().data(), out, end);
    if (out == nullptr) refuse_damaged_rows();
  }
  if (out != end) refuse_damaged_rows();
}

}  // namespace bw::io
