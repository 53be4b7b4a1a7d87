#include <blockwork/grids/staggering.hpp>

#include "io/maps/planes.hpp"

namespace bw {
namespace {

BW_KERNEL void average_row(const float* west, const float* south, const float* north,
                           std::int64_t count, float* __restrict u, float* __restrict v) {
  for (std::int64_t i = 0; i < count; ++i) {
    const std::array<float, 2> cell = cell_velocity(west[i], west[i + 1], south[i], north[i]);
    u[i] = cell[0];
    v[i] = cell[1];
  }
}

void check_leading_axes(const Box& faces, const Box& cells) {
  bool same = faces.lower.size() == cells.lower.size();
  for (int axis = 0; same && axis < cells.lower.size() - 2; ++axis) {
    same = faces.lower[axis] == cells.lower[axis] && faces.upper[axis] == cells.upper[axis];
  }
  if (!same) throw std::invalid_argument("u, v and the cells may differ only in y and x");
}

}  // namespace

std::array<Array<float>, 2> faces_to_cells(const Array<float>& u, const Array<float>& v,
                                           Stagger stagger, const Box& cells) {
  if (stagger == Stagger::none) {
    throw std::invalid_argument("without a stagger, u and v are on the cells already");
  }
  check_leading_axes(u.box(), cells);
  check_leading_axes(v.box(), cells);
  const grids::Planes at_u(u.box());
  const grids::Planes at_v(v.box());
  const grids::Planes out(cells);
  const std::int64_t shift = first_face(stagger);
  const std::int64_t south = std::max({out.first_row, at_u.first_row, at_v.first_row - shift});
  const std::int64_t north = std::min({out.end_row(), at_u.end_row(), at_v.end_row() - shift - 1});
  const std::int64_t west =
      std::max({out.first_column, at_v.first_column, at_u.first_column - shift});
  const std::int64_t east =
      std::min({out.end_column(), at_v.end_column(), at_u.end_column() - shift - 1});

  std::array result{Array<float>(cells, NAN), Array<float>(cells, NAN)};
  for (std::int64_t k = 0; k < out.count && west < east; ++k) {
    for (std::int64_t j = south; j < north; ++j) {
      const float* southern = &v.values()[at_v.offset(k, j + shift, west)];
      const std::int64_t cell = out.offset(k, j, west);
      average_row(&u.values()[at_u.offset(k, j, west + shift)], southern, southern + at_v.columns,
                  east - west, &result[0].values()[cell], &result[1].values()[cell]);
    }
  }
  return result;
}

}  // namespace bw
