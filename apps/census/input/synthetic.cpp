// Only the four basic operations are used here: the C library's sine differs between processors.

#include "census/input/synthetic.hpp"

#include <algorithm>
#include <cmath>

#include "census/kernel.hpp"

namespace census {
namespace {

// Random numbers that are a function of a few whole numbers.
class Dice {
 public:
  explicit Dice(std::uint64_t seed, auto... keys) : state_(seed) {
    ((state_ = next() + static_cast<std::uint64_t>(keys)), ...);
  }

  double between(double low, double high) {
    return low + (high - low) * static_cast<double>(next() >> 11) * 0x1p-53;
  }

 private:
  std::uint64_t next() {
    std::uint64_t x = state_ += 0x9E3779B97F4A7C15;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
  }

  std::uint64_t state_;
};

// Close to the sine of an angle in turns.
double wave(double turns) {
  const double phase = 2 * (turns - std::floor(turns + 0.5));
  const double parabola = 4 * phase * (1 - std::abs(phase));
  return parabola * (0.775 + 0.225 * std::abs(parabola));
}

std::int64_t whole(double value) { return static_cast<std::int64_t>(std::floor(value)); }
std::int64_t wrapped(std::int64_t index, std::int64_t count) {
  return (index % count + count) % count;
}

// The height of the ground: noise at every scale from continents down to a few cells.
class Terrain {
 public:
  Terrain(const bw::Coords& shape, std::uint64_t seed)
      : rows_(shape[y_axis]), columns_(shape[x_axis]), seed_(seed) {
    constexpr std::int64_t side = 64;
    for (std::int64_t j = 0; j < side; ++j) {
      for (std::int64_t i = 0; i < side; ++i) {
        const std::int64_t row = (2 * j + 1) * rows_ / (2 * side);
        samples_.push_back(
            heights({{row, i * columns_ / side}, {row + 1, i * columns_ / side + 1}})[0]);
      }
    }
    std::ranges::sort(samples_);
  }

  // The height above which `share` of the ground lies.
  float sea_level(double share) const {
    return samples_[whole((1 - share) * static_cast<double>(samples_.size()))];
  }

  // Over rows and columns.
  std::vector<float> heights(const bw::Box& area) const {
    std::vector<float> heights(area.cells());
    float amplitude = 1;
    for (std::int64_t knots = 7; knots == 7 || knots * 2 < columns_; knots *= 3) {
      add_noise(area, knots, amplitude, heights.data());
      amplitude *= 0.42F;
    }
    return heights;
  }

 private:
  // Interpolates between random heights on a lattice that has `knots` around the globe.
  void add_noise(const bw::Box& area, std::int64_t knots, float amplitude, float* heights) const {
    const std::int64_t width = area.shape()[1];
    const auto line = [&](std::int64_t knot_row) {
      std::vector<float> values(width);
      for (std::int64_t i = 0; i < width;) {
        const std::int64_t knot = (area.lower[1] + i) * knots / columns_;
        const double west = Dice(seed_, knots, knot_row, knot).between(0, amplitude);
        const double east = Dice(seed_, knots, knot_row, (knot + 1) % knots).between(0, amplitude);
        for (std::int64_t past = (area.lower[1] + i) * knots - knot * columns_;
             i < width && past < columns_; ++i, past += knots) {
          const double share = static_cast<double>(past) / static_cast<double>(columns_);
          values[i] = static_cast<float>(west + (east - west) * share);
        }
      }
      return values;
    };
    std::int64_t knot_row = -1;
    std::vector<float> south;
    std::vector<float> north;
    for (std::int64_t j = area.lower[0]; j < area.upper[0]; ++j, heights += width) {
      const double place = static_cast<double>(j * knots) / static_cast<double>(2 * rows_);
      if (whole(place) != knot_row) {
        knot_row = whole(place);
        south = line(knot_row);
        north = line(knot_row + 1);
      }
      const auto share = static_cast<float>(place - std::floor(place));
      for (std::int64_t i = 0; i < width; ++i)
        heights[i] += south[i] + (north[i] - south[i]) * share;
    }
  }

  std::int64_t rows_;
  std::int64_t columns_;
  std::uint64_t seed_;
  std::vector<float> samples_;
};

// In cells. Its speed rises from the centre, and falls to nothing at the radius.
struct Vortex {
  std::int64_t column = 0;  // the whole part of x, kept apart so that it is exact on any grid
  float x = 0;
  double y = 0;
  float radius = 0;
  float spin = 0;
  float tilt_x = 0;  // from the top of a layer to its bottom
  float tilt_y = 0;
};

// One level of a box, in rows that have room for a whole vector past their end.
struct Canvas {
  std::int64_t first_row;
  std::int64_t first_column;
  std::int64_t rows;
  std::int64_t columns;
  std::int64_t stride = columns + lanes;
  std::vector<float> u = std::vector<float>(rows * stride);
  std::vector<float> v = u;
};

CENSUS_KERNEL void paint(const Vortex& vortex, float depth_share, Canvas& canvas) {
  const float x = vortex.x + vortex.tilt_x * depth_share;
  const double y = vortex.y + vortex.tilt_y * depth_share;
  const std::int64_t column = vortex.column - canvas.first_column;
  const std::int64_t west = std::max<std::int64_t>(column + whole(x - vortex.radius) + 1, 0);
  const std::int64_t east = std::min(column + whole(x + vortex.radius) + 1, canvas.columns);
  const std::int64_t south = std::max(whole(y - vortex.radius) + 1, canvas.first_row);
  const std::int64_t north = std::min(whole(y + vortex.radius) + 1, canvas.first_row + canvas.rows);
  const float spin = vortex.spin;
  const float inverse_square = 1 / (vortex.radius * vortex.radius);
  const auto last = static_cast<int>(east - column);
  for (std::int64_t i = west; i < east; i += lanes) {
    for (std::int64_t j = south; j < north; ++j) {
      const auto dy = static_cast<float>(static_cast<double>(j) - y);
      float* u = &canvas.u[(j - canvas.first_row) * canvas.stride + i];
      float* v = &canvas.v[(j - canvas.first_row) * canvas.stride + i];
      const auto first = static_cast<int>(i - column);
#pragma GCC ivdep
#pragma GCC unroll 1
      for (int lane = 0; lane < lanes; ++lane) {
        const float dx = static_cast<float>(first + lane) - x;
        const float inside = 1 - (dx * dx + dy * dy) * inverse_square;
        const float turn = ((inside > 0) & (first + lane < last)) ? spin * inside * inside : 0;
        u[lane] -= turn * dy;
        v[lane] += turn * dx;
      }
    }
  }
}

CENSUS_KERNEL void finish_row(const float* __restrict painted, float scale, float flow,
                              const float* __restrict heights, float sea_level, std::int64_t count,
                              float* __restrict out) {
  for (std::int64_t i = 0; i < count; ++i) {
    out[i] = heights[i] > sea_level ? undefined : (painted[i] + flow) * scale;
  }
}

class Synthetic : public Source {
 public:
  Synthetic(const bw::Coords& shape, std::uint64_t seed)
      : shape_(shape), seed_(seed), terrain_(shape, seed) {
    const auto evenly = [&](Axis axis, double first, double step) {
      std::vector<double> values(shape[axis]);
      for (std::size_t i = 0; i < values.size(); ++i)
        values[i] = first + step * static_cast<double>(i);
      return values;
    };
    const double dx = 360 / extent(x_axis);
    const double dy = 140 / extent(y_axis);
    axes_ = {.snapshots = shape[time_axis],
             .time = {evenly(time_axis, 0, 1), "days since 2000-01-01"},
             .depth = {evenly(depth_axis, 0, 1), "m"},
             .y = {evenly(y_axis, dy / 2 - 70, dy), "degrees_north", metres_per_degree},
             .x = {evenly(x_axis, dx / 2, dx), "degrees_east", metres_per_degree},
             .spherical = true};
    for (double& level : axes_.depth.values) level = 5 + level * (10 + 2 * level);
  }

  const Axes& axes() const override { return axes_; }
  const Components<Encoding>& encodings(std::int64_t /*snapshot*/) const override {
    return encodings_;
  }

  std::vector<Velocities> read(const bw::Box& box) override {
    const bw::Box area{{box.lower[y_axis], box.lower[x_axis]},
                       {box.upper[y_axis], box.upper[x_axis]}};
    const std::vector<float> heights = terrain_.heights(area);
    const std::size_t bytes = box.shape()[depth_axis] * area.cells() * sizeof(float);
    Canvas canvas{area.lower[0], area.lower[1], area.shape()[0], area.shape()[1]};
    std::vector<Velocities> snapshots;
    for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
      const Velocities& out =
          snapshots.emplace_back(Velocities{bw::Bytes(bytes), bw::Bytes(bytes)});
      const std::vector<Vortex> vortices = vortices_near(area, t);
      for (std::int64_t k = box.lower[depth_axis]; k < box.upper[depth_axis]; ++k) {
        const std::int64_t offset = (k - box.lower[depth_axis]) * area.cells();
        make_level(k, vortices, heights, canvas, reinterpret_cast<float*>(out[0].data()) + offset,
                   reinterpret_cast<float*>(out[1].data()) + offset);
      }
    }
    return snapshots;
  }

 private:
  // Vortices stand in zonal files, each of which drifts at its own speed. All in cells.
  static constexpr double spacing = 21;
  static constexpr double reach = 30;  // from a vortex's place in its file to its furthest effect
  // The flow reverses from one layer to the next, so a deep ocean has as many eddies for its size.
  static constexpr std::int64_t layer_levels = 16;

  double extent(Axis axis) const { return static_cast<double>(shape_[axis]); }

  // 1 along the middle of each of three jets, and 0 half way between them.
  double jet(double y) const {
    const double across = 0.5 + 0.5 * wave(3 * y / extent(y_axis) - 0.25);
    return across * across;
  }

  std::vector<Vortex> vortices_near(const bw::Box& area, std::int64_t snapshot) const {
    const std::int64_t count =
        std::max<std::int64_t>(whole(extent(x_axis) / spacing / 2 + 0.5), 1) * 2;
    const double step = extent(x_axis) / static_cast<double>(count);
    const auto from = [&](int axis) { return static_cast<double>(area.lower[axis]) - reach; };
    const auto to = [&](int axis) { return static_cast<double>(area.upper[axis]) + reach; };
    const auto time = static_cast<double>(snapshot);
    std::vector<Vortex> vortices;
    for (std::int64_t file = whole(from(0) / spacing); file <= whole(to(0) / spacing); ++file) {
      const double y = static_cast<double>(file) * spacing;
      const double drift = (3 * jet(y) - 1) * time;
      for (std::int64_t i = whole((from(1) - drift) / step); i <= whole((to(1) - drift) / step);
           ++i) {
        Dice dice(seed_, file, wrapped(i, count));
        const bool present = dice.between(0, 1) < 0.55 + 0.9 * jet(y);
        if (!present) continue;
        const double x = static_cast<double>(i) * step + drift;
        vortices.push_back(make_vortex(dice, x, y, time, (file + i) % 2 == 0 ? 1 : -1));
      }
    }
    return vortices;
  }

  Vortex make_vortex(Dice& dice, double x, double y, double time, double sign) const {
    const auto swing = [&](double shortest, double longest) {
      const double period = dice.between(shortest, longest);
      return wave(time / period + dice.between(0, 1));
    };
    const double life = std::clamp(2.5 + 2.7 * swing(30, 90), 0.0, 1.0);
    return {.column = whole(x),
            .x = static_cast<float>(x - std::floor(x) + 4.5 * swing(25, 60)),
            .y = y + 4.5 * swing(25, 60),
            .radius = static_cast<float>(dice.between(12, 18)),
            .spin = static_cast<float>(sign * life * dice.between(0.05, 0.07) * (1 + 0.3 * jet(y))),
            .tilt_x = static_cast<float>(dice.between(-4, 4)),
            .tilt_y = static_cast<float>(dice.between(-4, 4))};
  }

  void make_level(std::int64_t level, const std::vector<Vortex>& vortices,
                  const std::vector<float>& heights, Canvas& canvas, float* u, float* v) const {
    const std::int64_t layers = divide_up(shape_[depth_axis], layer_levels);
    const double depth = (static_cast<double>(level) + 0.5) / extent(depth_axis);
    const double layer = depth * static_cast<double>(layers);
    const bool reversed = whole(layer) % 2 == 1;
    const double down = reversed ? std::ceil(layer) - layer : layer - std::floor(layer);
    std::ranges::fill(canvas.u, 0);
    std::ranges::fill(canvas.v, 0);
    for (const Vortex& vortex : vortices) paint(vortex, static_cast<float>(down), canvas);

    const float sea_level = terrain_.sea_level(0.28 + 0.04 * depth);
    const double strength = (reversed ? -1 : 1) * (1 - 0.6 * depth);
    const double aspect = (360 / extent(x_axis)) / (140 / extent(y_axis));
    for (std::int64_t j = 0; j < canvas.rows; ++j) {
      // Scaling u by the shape of a cell keeps the flow free of divergence.
      const std::int64_t row = canvas.first_row + j;
      const double narrowing = aspect * wave(axes_.y.values[row] / 360 + 0.25);
      const std::int64_t at = j * canvas.columns;
      finish_row(&canvas.u[j * canvas.stride], static_cast<float>(strength * narrowing),
                 static_cast<float>(0.2 * jet(static_cast<double>(row))), &heights[at], sea_level,
                 canvas.columns, u + at);
      finish_row(&canvas.v[j * canvas.stride], static_cast<float>(strength), 0, &heights[at],
                 sea_level, canvas.columns, v + at);
    }
  }

  bw::Coords shape_;
  std::uint64_t seed_;
  Terrain terrain_;
  Axes axes_;
  Components<Encoding> encodings_;
};

}  // namespace

std::unique_ptr<Source> make_synthetic(const bw::Coords& shape, std::uint64_t seed) {
  return std::make_unique<Synthetic>(shape, seed);
}

}  // namespace census
