// A batch of rows is spelled column by column, in vectors, and then joined row by row.

#include "io/output/packed_text.hpp"

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/kernel.hpp>
#include <blockwork/serialize.hpp>

namespace bw::io {
namespace {

constexpr std::size_t group = PackedLines::group;
constexpr std::size_t cache_line_bytes = 64;
using Batch = std::array<std::uint64_t, Cells::capacity>;

[[noreturn]] void refuse() { throw Malformed("the rows in a piece of the output are damaged"); }

// Reads whole groups, and returns how many numbers that is. A group takes `width` bytes.
[[gnu::always_inline]] inline std::size_t read(const PackedLines& lines,
                                               PackedLines::Numbers numbers, std::size_t first,
                                               std::size_t count, Batch& __restrict out) {
  count = (count + group - 1) / group * group;
  const std::size_t width = numbers.width;
  if (width == 0) {
    for (std::size_t at = 0; at < count; at += group) std::fill_n(&out[at], group, 0);
    return count;
  }
  const std::byte* bits = lines.bits.data() + numbers.offset + first / group * width;
  const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
  for (std::size_t at = 0; at < count; at += group, bits += width) {
    for (std::size_t i = 0; i < group; ++i) {
      std::uint64_t word = 0;
      std::memcpy(&word, bits + i * width / 8, sizeof word);
      out[at + i] = word >> i * width % 8 & mask;
    }
  }
  return count;
}

// A cell that is too long for its place holds the offset and the length of its text.
void set_literals(std::string_view literals, std::span<const std::uint64_t> numerals,
                  std::size_t& next, Cells& cells) {
  for (std::size_t i = 0; i < numerals.size(); ++i) {
    if (form_in(numerals[i]) != 0) continue;
    const std::size_t length = numerals[i];
    if (length == 0 || next + length + cell_chars > literals.size()) refuse();
    const std::array<std::uint64_t, 2> place{next, length};
    const void* const from =
        length > cell_chars ? static_cast<const void*>(&place) : &literals[next];
    std::memcpy(&cells.digits[2 * i], from, cell_chars);
    cells.patterns[i] = copying_pattern(std::min(length, cell_chars + 1));
    next += length;
  }
}

BW_KERNEL std::size_t read_numerals(const PackedLines& lines, const PackedLines::Column& column,
                                    std::size_t first, std::size_t count, Batch& __restrict out) {
  count = read(lines, column.numerals, first, count, out);
  const std::uint64_t least = column.least;
  const std::uint64_t width = column.digits_width;
  const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
  for (std::size_t i = 0; i < count; ++i)
    out[i] = least + (out[i] >> width << digit_bits | (out[i] & mask));
  return count;
}

// Spells the batch of a column's numerals that begins at `first`, and moves `literal` past it.
void spell_batch(const PackedLines& lines, const PackedLines::Column& column, std::size_t first,
                 std::size_t& literal, Cells& cells) {
  const std::size_t count = std::min(Cells::capacity, column.count - first);
  alignas(64) Batch batch;
  const std::span numerals(batch.data(), read_numerals(lines, column, first, count, batch));
  const bool has_literals = form_in(column.least) == 0;
  if (!has_literals || column.numerals.width > column.digits_width)
    spell(column.notation, numerals, cells);
  // Where every form should be that of a literal, one that is not would leave its cell unset.
  else if (std::ranges::any_of(numerals, form_in))
    refuse();
  if (has_literals) set_literals(lines.literals.text(), numerals.first(count), literal, cells);
}

BW_KERNEL void look_up(const PackedLines& lines, const PackedLines::Column& column,
                       const Cells* shared, std::size_t first, Cells& cells) {
  const std::size_t last = column.count - 1;
  if (first > 0 && last == 0) return;
  alignas(64) Batch indices;
  const std::size_t count =
      read(lines, *column.indices, first, std::min(Cells::capacity, lines.rows - first), indices);
  for (std::size_t i = 0; i < count; ++i) {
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
  struct Cursor {
    std::size_t literal = 0;
    std::size_t first_shared = 0;
  };
  thread_local std::vector<Cells> batches;  // one for each column, and then the shared numerals
  for (std::size_t at = 0; at < lines.bits.size(); at += cache_line_bytes)
    __builtin_prefetch(lines.bits.data() + at);
  const std::size_t columns = lines.columns.size();
  std::vector<Cursor> cursors(columns);
  for (std::size_t i = 0, used = columns; i < columns; ++i) {
    const PackedLines::Column& column = lines.columns[i];
    cursors[i] = {column.first_literal, used};
    const std::size_t shared = column.indices ? column.count : 0;
    batches.resize(std::max(batches.size(), used + shared / Cells::capacity + 1));
    for (std::size_t first = 0; first < shared; first += Cells::capacity)
      spell_batch(lines, column, first, cursors[i].literal, batches[used++]);
  }
  const char* const end = out + lines.text_bytes;
  for (std::size_t first = 0; first < lines.rows; first += Cells::capacity) {
    for (std::size_t i = 0; i < columns; ++i) {
      const PackedLines::Column& column = lines.columns[i];
      column.indices ? look_up(lines, column, &batches[cursors[i].first_shared], first, batches[i])
                     : spell_batch(lines, column, first, cursors[i].literal, batches[i]);
    }
    out = join({batches.data(), columns}, std::min(Cells::capacity, lines.rows - first),
               lines.literals.text().data(), out, end);
    if (out == nullptr) refuse();
  }
  if (out != end) refuse();
}

}  // namespace bw::io
