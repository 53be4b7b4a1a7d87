#include "io/tiles/raw_cells.hpp"

#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "io/inspection.hpp"

namespace bw::io {
namespace {

using Lines = RawLayout::Lines;
constexpr std::int64_t word_bits = 64;

const Encoding& encoding_of(const Variable& stored) {
  return stored.layout().segments[0].array->encoding();
}

// Holds a range of a variable of one axis, which may lie in several chunks.
class Range {
 public:
  Range(const Variable& stored, std::int64_t first, std::int64_t end)
      : views_(stored.view({first, end})), cell_bytes_(encoding_of(stored).cell_bytes()) {}

  const std::vector<ChunkView>& views() const { return views_; }

  // Some adjacent cells. They are valid until the next call, which must not go back.
  const std::byte* at(std::int64_t first, std::int64_t count) {
    if (count == 0) return nullptr;
    while (views_.at(next_).box.upper[0] <= first) ++next_;
    if (first + count <= views_[next_].box.upper[0]) return views_[next_].at(first);
    joined_.clear();
    for (const ChunkView& view : std::span(views_).subspan(next_)) {
      const Box common = view.box.intersect({first, first + count});
      if (common.cells() == 0) break;
      std::copy_n(view.at(common.lower), common.cells() * cell_bytes_, std::back_inserter(joined_));
    }
    return joined_.data();
  }

 private:
  std::vector<ChunkView> views_;
  std::int64_t cell_bytes_;
  std::size_t next_ = 0;
  std::vector<std::byte> joined_;
};

// As RawMask::bits.
std::vector<std::uint64_t> read_bits(const Variable& mask, std::int64_t side, const Lines& lines,
                                     std::int64_t columns) {
  const Encoding& encoding = encoding_of(mask);
  const bool is_packed = encoding.type() == DataType::uint8;
  const std::int64_t words = divide_up(columns, word_bits);
  const std::int64_t per_cell = is_packed ? 8 : 1;
  Range range(mask, lines.first * side / per_cell,
              divide_up((lines.end() - 1) * side + columns, per_cell));
  std::vector<std::uint64_t> bits(lines.count * words);
  std::vector<double> fractions(is_packed ? 0 : columns);
  for (std::int64_t j = 0; j < lines.count; ++j) {
    const std::int64_t first = lines.at(j) * side;
    std::uint64_t* const out = &bits[j * words];
    if (!is_packed) {
      encoding.unpack(range.at(first, columns), columns, fractions.data());
      for (std::int64_t i = 0; i < columns; ++i)
        out[i / word_bits] |= std::uint64_t{fractions[i] > 0} << i % word_bits;
      continue;
    }
    const std::int64_t shift = first % 8;
    const std::int64_t count = divide_up(shift + columns, 8);
    const std::byte* const bytes = range.at(first / 8, count);
    for (std::int64_t at = 0; 8 * at < columns; ++at) {
      const auto byte = [&](std::int64_t i) {
        return i < count ? static_cast<unsigned>(bytes[i]) : 0;
      };
      out[at / 8] |= std::uint64_t{(byte(at) | byte(at + 1) << 8) >> shift & 0xFF} << at % 8 * 8;
    }
    if (columns % word_bits != 0) out[words - 1] &= (std::uint64_t{1} << columns % word_bits) - 1;
  }
  return bits;
}

std::int64_t count_bits(std::span<const std::uint64_t> words) {
  std::int64_t count = 0;
  for (const std::uint64_t word : words) count += std::popcount(word);
  return count;
}

// Puts the values of a line's wet cells in their places, from the column `west` on. The bytes 0xFF
// are NaN in either order.
void expand(const std::byte* wet, std::span<const std::uint64_t> bits, std::int64_t west,
            std::int64_t east, std::byte* out) {
  constexpr std::int64_t cell_bytes = sizeof(float);
  for (std::int64_t i = west; i < east;) {
    const std::uint64_t word = bits[i / word_bits] >> i % word_bits;
    const bool is_wet = (word & 1) != 0;
    const std::int64_t count =
        std::min<std::int64_t>({is_wet ? std::countr_one(word) : std::countr_zero(word),
                                word_bits - i % word_bits, east - i});
    if (is_wet) {
      std::memcpy(out, wet, count * cell_bytes);
      wet += count * cell_bytes;
    } else {
      std::memset(out, 0xFF, count * cell_bytes);
    }
    out += count * cell_bytes;
    i += count;
  }
}

// The stored cells of whole lines. A row is finished by the box that has its last cell, and that
// may have run through the tiles before.
StoredBoxes boxes_of_lines(const RawLayout& layout, bool has_levels,
                           const std::function<std::int64_t(std::int64_t line)>& start_of) {
  return [=](const Box& box, bool finished) {
    std::vector<Box> boxes;
    layout.for_each_part(box, has_levels, [&](const Lines& lines, const Box& part) {
      if (finished && (!lines.ends_rows || part.upper.end()[-1] < layout.side)) return;
      const Box range{start_of(lines.first - (finished ? lines.step - 1 : 0)),
                      start_of(lines.end())};
      if (range.cells() > 0) boxes.push_back(range);
    });
    return boxes;
  };
}

// The rows of a part that a view of the stored cells has, whole or in part.
void add_rows(const ChunkView& stored, std::int64_t first, std::int64_t stride, const Box& part,
              std::vector<ChunkView>& views) {
  const int y = part.lower.size() - 2;
  const Coords shape = part.shape();
  const std::int64_t begin = stored.box.lower[0] - first;
  const std::int64_t end = stored.box.upper[0] - first;
  for (std::int64_t j = begin / stride, rows = 1; j * stride < end; j += rows) {
    const std::int64_t west = std::max<std::int64_t>(begin - j * stride, 0);
    const std::int64_t east = std::min(end - j * stride, shape[y + 1]);
    rows = east - west == shape[y + 1] ? (end - shape[y + 1]) / stride + 1 - j : 1;
    if (west >= east) continue;
    ChunkView& view = views.emplace_back(
        ChunkView{part, stored.at(first + j * stride + west), shape, nullptr, stored.pin});
    view.box.lower[y] += j;
    view.box.upper[y] = view.box.lower[y] + rows;
    view.box.upper[y + 1] = part.lower[y + 1] + east;
    view.box.lower[y + 1] += west;
    view.strides[y] = stride * stored.strides[0];
    view.strides[y + 1] = stored.strides[0];
  }
}

}  // namespace

std::optional<RawLayout> RawLayout::of(std::int64_t columns, std::int64_t rows) {
  if (rows == 13 * columns) return RawLayout{columns, {1, 1, 1, 1, 1, 1, 1, 3, 3}};
  if (rows == 6 * columns) return RawLayout{columns, {1, 1, 1, 1, 1, 1}};
  if (columns == 6 * rows) return RawLayout{rows, {6}};
  return std::nullopt;
}

std::int64_t RawLayout::tiles() const {
  return std::reduce(facet_tiles.begin(), facet_tiles.end());
}

void RawLayout::for_each_part(const Box& box, bool has_levels,
                              const std::function<void(const Lines&, const Box&)>& visit) const {
  const int y = box.lower.size() - 2;
  for_each_tile(box, side, [&](std::int64_t tile, Box part) {
    std::int64_t before = 0;
    auto facet = facet_tiles.begin();
    while (before + *facet <= tile) before += *facet++;
    const Lines in_level{before * side + part.lower[y] * *facet + tile - before, *facet,
                         part.shape()[y], tile + 1 == before + *facet};
    part.lower[y] += tile * side;
    part.upper[y] += tile * side;
    if (!has_levels) return visit(in_level, part);
    for (std::int64_t level = box.lower[y - 1]; level < box.upper[y - 1]; ++level) {
      part.lower[y - 1] = level;
      part.upper[y - 1] = level + 1;
      Lines own = in_level;
      own.first += level * lines();
      visit(own, part);
    }
  });
}

RawMask::RawMask(Variable stored, const RawLayout& layout, std::int64_t levels)
    : stored_(std::move(stored)), side_(layout.side), starts_{0} {
  const auto count = [&](const std::string& /*path*/) {
    constexpr std::int64_t cells_at_once = 1 << 22;
    const std::int64_t all = levels * layout.lines();
    const std::int64_t step = divide_up(cells_at_once, side_);
    const std::int64_t words = divide_up(side_, word_bits);
    const std::int64_t per_cell = encoding_of(stored_).type() == DataType::uint8 ? 8 : 1;
    std::vector<std::int32_t> counts;
    for (std::int64_t first = 0; first < all; first += step) {
      const Lines some{.first = first, .count = std::min(step, all - first)};
      const std::vector<std::uint64_t> wet = bits(some, side_);
      for (std::int64_t j = 0; j < some.count; ++j)
        counts.push_back(
            static_cast<std::int32_t>(count_bits(std::span(wet).subspan(j * words, words))));
      stored_.release({first * side_ / per_cell, some.end() * side_ / per_cell});
    }
    return to_bytes(counts);
  };
  const FileIndex& file = *stored_.layout().first_file;
  const std::string kind = fmt::format("wet cells {} {} {} {}", stored_.info().name, side_, levels,
                                       file.version.stamp.modified_ns);
  for (const std::int32_t wet :
       from_bytes<std::vector<std::int32_t>>(look_once(kind, {&file.path, 1}, count)[0])) {
    starts_.push_back(starts_.back() + wet);
  }
}

std::vector<std::uint64_t> RawMask::bits(const Lines& lines, std::int64_t columns) const {
  return read_bits(stored_, side_, lines, columns);
}

Supplier supply_data(const Variable& stored, const RawLayout& layout, bool has_levels) {
  const std::int64_t side = layout.side;
  Supplier supplier = supplier_from(
      stored,
      boxes_of_lines(layout, has_levels, [side](std::int64_t line) { return line * side; }));
  supplier.view = [=](const Box& box) {
    std::vector<ChunkView> views;
    layout.for_each_part(box, has_levels, [&](const Lines& lines, const Box& part) {
      const std::int64_t first = lines.first * side + part.lower.end()[-1];
      for (const ChunkView& view :
           stored.view({first, (lines.end() - 1) * side + part.upper.end()[-1]})) {
        add_rows(view, first, lines.step * side, part, views);
      }
    });
    return views;
  };
  return supplier;
}

Supplier supply_shrunk(const Variable& stored, const RawLayout& layout, bool has_levels,
                       const std::shared_ptr<const RawMask>& mask) {
  Supplier supplier = supplier_from(
      stored, boxes_of_lines(layout, has_levels, std::bind_front(&RawMask::wet_before, mask)));
  supplier.sources.push_back(mask->stored());
  supplier.view = [=](const Box& box) {
    std::vector<ChunkView> views;
    layout.for_each_part(box, has_levels, [&](const Lines& lines, const Box& part) {
      const std::int64_t west = part.lower.end()[-1];
      const std::int64_t east = part.upper.end()[-1];
      const std::int64_t words = divide_up(east, word_bits);
      const std::vector<std::uint64_t> all = mask->bits(lines, east);
      Range range(stored, mask->wet_before(lines.first), mask->wet_before(lines.end()));
      const Bytes cells(part.cells() * sizeof(float));
      for (std::int64_t j = 0; j < lines.count; ++j) {
        const std::span bits = std::span(all).subspan(j * words, words);
        const std::int64_t start = mask->wet_before(lines.at(j));
        const std::int64_t wet = count_bits(bits);
        if (start + wet > mask->wet_before(lines.at(j) + 1))
          refuse_as_changed(mask->stored().path_at(0));
        const std::int64_t skipped =
            count_bits(bits.first(west / word_bits)) +
            std::popcount(bits[west / word_bits] & ((std::uint64_t{1} << west % word_bits) - 1));
        expand(range.at(start + skipped, wet - skipped), bits, west, east,
               cells.data() + j * (east - west) * sizeof(float));
      }
      views.push_back(view_of(cells, part, sizeof(float)));
    });
    return views;
  };
  return supplier;
}

Supplier supply_bits(const Variable& stored, const RawLayout& layout, bool has_levels) {
  const auto view = [=](const Box& box) {
    std::vector<ChunkView> views;
    layout.for_each_part(box, has_levels, [&](const Lines& lines, const Box& part) {
      const std::int64_t east = part.upper.end()[-1];
      const std::vector<std::uint64_t> bits = read_bits(stored, layout.side, lines, east);
      const Bytes cells(part.cells());
      std::byte* out = cells.data();
      for (std::int64_t j = 0; j < lines.count; ++j) {
        const std::uint64_t* const line = &bits[j * divide_up(east, word_bits)];
        for (std::int64_t i = part.lower.end()[-1]; i < east; ++i)
          *out++ = static_cast<std::byte>(line[i / word_bits] >> i % word_bits & 1);
      }
      views.push_back(view_of(cells, part, 1));
    });
    return views;
  };
  return {.view = view, .is_remote = stored.is_remote(), .sources = {stored}};
}

}  // namespace bw::io
