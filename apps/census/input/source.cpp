#include "census/input/source.hpp"

#include "census/kernel.hpp"

namespace census {

std::vector<std::vector<Velocities>> Source::fetch(std::span<const bw::Box> boxes) {
  std::vector<std::vector<Velocities>> nothing;
  for (const bw::Box& box : boxes) nothing.emplace_back(box.shape()[time_axis]);
  return nothing;
}

std::vector<Velocities> copy_areas(Reader& reader, const Components<Encoding>& encodings,
                                   const bw::Box& box, std::span<const Area> areas) {
  constexpr std::int64_t rows_ahead = 16;  // short rows far apart cost a wait for memory each
  const std::int64_t levels = box.shape()[depth_axis];
  const Components<std::int64_t> cell_bytes{encodings[0].cell_bytes(), encodings[1].cell_bytes()};
  std::vector<Velocities> copies;
  for (const Area& area : areas) {
    copies.push_back({bw::Bytes(levels * area.cells() * cell_bytes[0]),
                      bw::Bytes(levels * area.cells() * cell_bytes[1])});
  }
  for (std::int64_t k = 0; k < levels; ++k) {
    for (std::size_t i = 0; i < areas.size(); ++i) {
      const Components<Plane> planes = reader.read(box.lower[depth_axis] + k, areas[i]);
      for (const int c : {0, 1}) {
        const std::int64_t row_bytes = areas[i].columns * cell_bytes[c];
        std::byte* out = copies[i][c].data() + k * areas[i].rows * row_bytes;
        for (std::int64_t j = 0; j < areas[i].rows; ++j) {
          if (j + rows_ahead < areas[i].rows) prefetch(planes[c].row(j + rows_ahead), 1);
          std::memcpy(out + j * row_bytes, planes[c].row(j), row_bytes);
        }
      }
    }
  }
  return copies;
}

}  // namespace census
