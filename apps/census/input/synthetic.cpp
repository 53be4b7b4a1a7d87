// Only the four basic operations are used here: the C library's sine differs between processors.

#include "census/input/synthetic.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <numeric>

#include "census/kernel.hpp"

namespace census {
namespace {

constexpr double latitudes = 140;  // degrees, from the southern edge to the northern
constexpr double max_tilt = 4;     // cells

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

CENSUS_KERNEL void add_blend(const float* south, const float* north, float share,
                             std::int64_t count, float* __restrict sums) {
  for (std::int64_t i = 0; i < count; ++i) sums[i] += south[i] + (north[i] - south[i]) * share;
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
        samples_.push_back(heights({row, i * columns_ / side, 1, 1})[0]);
      }
    }
    std::ranges::sort(samples_);
  }

  // The height above which `share` of the ground lies.
  float sea_level(double share) const {
    return samples_[whole((1 - share) * static_cast<double>(samples_.size()))];
  }

  std::vector<float> heights(const Rect& rect) const {
    std::vector<float> heights(rect.cells());
    float amplitude = 1;
    for (std::int64_t knots = 7; knots == 7 || knots * 2 < columns_; knots *= 3) {
      add_noise(rect, knots, amplitude, heights.data());
      amplitude *= 0.42F;
    }
    return heights;
  }

 private:
  // Interpolates between random heights on a lattice that has `knots` around the globe.
  void add_noise(const Rect& rect, std::int64_t knots, float amplitude, float* heights) const {
    const std::int64_t width = rect.columns;
    const auto line = [&](std::int64_t knot_row) {
      std::vector<float> values(width);
      for (std::int64_t i = 0; i < width;) {
        const std::int64_t knot = (rect.first_column + i) * knots / columns_;
        const double west = Dice(seed_, knots, knot_row, knot).between(0, amplitude);
        const double east = Dice(seed_, knots, knot_row, (knot + 1) % knots).between(0, amplitude);
        for (std::int64_t past = (rect.first_column + i) * knots - knot * columns_;
             i < width && past < columns_; ++i, past += knots) {
          const double share = static_cast<double>(past) / static_cast<double>(columns_);
          values[i] = static_cast<float>(west + (east - west) * share);
        }
      }
      return values;
    };
    std::int64_t knot_row = -2;
    std::vector<float> south;
    std::vector<float> north;
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j, heights += width) {
      const double place = static_cast<double>(j * knots) / static_cast<double>(2 * rows_);
      if (whole(place) != knot_row) {
        south = whole(place) == knot_row + 1 ? std::move(north) : line(whole(place));
        knot_row = whole(place);
        north = line(knot_row + 1);
      }
      const auto share = static_cast<float>(place - std::floor(place));
      add_blend(south.data(), north.data(), share, width, heights);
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

  bool may_touch(const Rect& rect) const {
    const auto near = [&](double centre, std::int64_t cells) {
      return centre > -radius - max_tilt && centre < static_cast<double>(cells) + radius + max_tilt;
    };
    return near(y - static_cast<double>(rect.first_row), rect.rows) &&
           near(static_cast<double>(column - rect.first_column) + x, rect.columns);
  }
};

// A rectangle, in rows that have room for a whole vector past their end.
struct Canvas : Rect {
  std::int64_t stride = 0;
  std::vector<float> u;
  std::vector<float> v;

  void clear(const Rect& rect) {
    static_cast<Rect&>(*this) = rect;
    stride = columns + lanes;
    u.assign(rows * stride, 0);
    v.assign(rows * stride, 0);
  }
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

CENSUS_KERNEL void finish_row(float* __restrict painted, float scale, float flow,
                              const float* __restrict heights, float sea_level,
                              std::int64_t count) {
  for (std::int64_t i = 0; i < (count & -lanes); ++i) {
    painted[i] = heights[i] > sea_level ? undefined : (painted[i] + flow) * scale;
  }
}

// Vortices stand in zonal files, each of which drifts at its own speed. All lengths are in cells.
class Currents {
 public:
  Currents(const bw::Coords& shape, std::uint64_t seed)
      : rows_(static_cast<double>(shape[y_axis])),
        columns_(static_cast<double>(shape[x_axis])),
        seed_(seed) {}

  // 1 along the middle of each of three jets, and 0 half way between them.
  double jet(double y) const {
    const double across = 0.5 + 0.5 * wave(3 * y / rows_ - 0.25);
    return across * across;
  }

  // Always in the same order, as their velocities are summed in it.
  std::vector<Vortex> vortices_near(const Rect& rect, std::int64_t snapshot) const {
    const std::int64_t count = std::max<std::int64_t>(whole(columns_ / spacing / 2 + 0.5), 1) * 2;
    const double step = columns_ / static_cast<double>(count);
    const auto steps = [](std::int64_t cell, double beyond, double size) {
      return whole((static_cast<double>(cell) + beyond) / size);
    };
    const auto time = static_cast<double>(snapshot);
    std::vector<Vortex> vortices;
    const std::int64_t last_file = steps(rect.first_row + rect.rows, reach, spacing);
    for (std::int64_t file = steps(rect.first_row, -reach, spacing); file <= last_file; ++file) {
      const double y = static_cast<double>(file) * spacing;
      const double drift = (3 * jet(y) - 1) * time;
      const std::int64_t last = steps(rect.first_column + rect.columns, reach - drift, step);
      for (std::int64_t i = steps(rect.first_column, -reach - drift, step); i <= last; ++i) {
        Dice dice(seed_, file, wrapped(i, count));
        if (dice.between(0, 1) > 0.55 + 0.9 * jet(y)) continue;
        const double x = static_cast<double>(i) * step + drift;
        vortices.push_back(make_vortex(dice, x, y, time, (file + i) % 2 == 0 ? 1 : -1));
      }
    }
    return vortices;
  }

 private:
  static constexpr double spacing = 21;
  static constexpr double reach = 30;  // from a vortex's place in its file to its furthest effect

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
            .tilt_x = static_cast<float>(dice.between(-max_tilt, max_tilt)),
            .tilt_y = static_cast<float>(dice.between(-max_tilt, max_tilt))};
  }

  double rows_;
  double columns_;
  std::uint64_t seed_;
};

struct Ocean {
  Axes axes;
  Terrain terrain;
  Currents currents;
};

// With room for a whole vector past the end.
using Heights = std::shared_ptr<const std::vector<float>>;

// A block is opened twice for each batch, and its ground takes longer to make than a level does.
class HeightCache {
 public:
  Heights of(const Terrain& terrain, const Rect& rect) {
    const std::array key{rect.first_row, rect.first_column, rect.rows, rect.columns};
    const std::scoped_lock lock(mutex_);
    if (const auto found = by_rect_.find(key); found != by_rect_.end()) return found->second;
    std::vector<float> heights = terrain.heights(rect);
    heights.resize(heights.size() + lanes);
    heights.shrink_to_fit();
    const auto bytes = static_cast<std::int64_t>(heights.size() * sizeof(float));
    Heights made = std::make_shared<const std::vector<float>>(std::move(heights));
    // Blocks come round in turn, so evicting one for another would leave none to be found.
    if (bytes_ + bytes <= synthetic_cache_bytes) {
      bytes_ += bytes;
      by_rect_.emplace(key, made);
    }
    return made;
  }

 private:
  std::mutex mutex_;
  std::map<std::array<std::int64_t, 4>, Heights> by_rect_;
  std::int64_t bytes_ = 0;
};

class Painter : public Reader {
 public:
  Painter(const Ocean& ocean, const Rect& bounds, std::int64_t snapshot, Heights heights)
      : ocean_(ocean),
        bounds_(bounds),
        heights_(std::move(heights)),
        vortices_(ocean.currents.vortices_near(bounds, snapshot)) {
    // Scaling u by the shape of a cell keeps the flow free of divergence.
    const double aspect = 360 * static_cast<double>(ocean.axes.y.values.size()) /
                          (latitudes * static_cast<double>(ocean.axes.x.values.size()));
    for (std::int64_t row = bounds.first_row; row < bounds.first_row + bounds.rows; ++row) {
      narrowing_.push_back(
          static_cast<float>(aspect * wave(ocean.axes.y.values[row] / 360 + 0.25)));
      flow_.push_back(static_cast<float>(0.2 * ocean.currents.jet(static_cast<double>(row))));
    }
  }

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    const std::int64_t levels = std::ssize(ocean_.axes.depth.values);
    const double depth = (static_cast<double>(level) + 0.5) / static_cast<double>(levels);
    const double layer = depth * static_cast<double>(divide_up(levels, layer_levels));
    const bool reversed = whole(layer) % 2 == 1;
    const double down = reversed ? 1 - (layer - std::floor(layer)) : layer - std::floor(layer);
    canvas_.clear(rect);
    for (const Vortex& vortex : vortices_) {
      if (vortex.may_touch(rect)) paint(vortex, static_cast<float>(down), canvas_);
    }

    const float sea_level = ocean_.terrain.sea_level(0.28 + 0.04 * depth);
    const auto strength = static_cast<float>((reversed ? -1 : 1) * (1 - 0.6 * depth));
    const std::int64_t count = round_up(rect.columns, lanes);
    for (std::int64_t j = 0; j < rect.rows; ++j) {
      const std::int64_t row = rect.first_row - bounds_.first_row + j;
      const float* heights =
          heights_->data() + row * bounds_.columns + rect.first_column - bounds_.first_column;
      finish_row(&canvas_.u[j * canvas_.stride], strength * narrowing_[row], flow_[row], heights,
                 sea_level, count);
      finish_row(&canvas_.v[j * canvas_.stride], strength, 0, heights, sea_level, count);
    }
    const auto plane = [&](const std::vector<float>& values) {
      return Plane{reinterpret_cast<const std::byte*>(values.data()),
                   canvas_.stride * static_cast<std::int64_t>(sizeof(float))};
    };
    return {plane(canvas_.u), plane(canvas_.v)};
  }

 private:
  // The flow reverses from one layer to the next, so a deep ocean has as many eddies for its size.
  static constexpr std::int64_t layer_levels = 16;

  const Ocean& ocean_;
  Rect bounds_;
  Heights heights_;
  std::vector<Vortex> vortices_;
  std::vector<float> narrowing_;  // of each row
  std::vector<float> flow_;       // of the jets, in each row
  Canvas canvas_;
};

Axes make_axes(const bw::Coords& shape) {
  const auto middles = [&](Axis axis, double edge, double length) {
    std::vector<double> values(shape[axis]);
    const double step = length / static_cast<double>(shape[axis]);
    for (std::size_t i = 0; i < values.size(); ++i) {
      values[i] = edge + step * (static_cast<double>(i) + 0.5);
    }
    return values;
  };
  Axes axes{.snapshots = shape[time_axis],
            .time = {std::vector<double>(shape[time_axis]), "days since 2000-01-01"},
            .depth = {std::vector<double>(shape[depth_axis]), "m"},
            .y = {middles(y_axis, -latitudes / 2, latitudes), "degrees_north", metres_per_degree},
            .x = {middles(x_axis, 0, 360), "degrees_east", metres_per_degree},
            .spherical = true};
  std::iota(axes.time.values.begin(), axes.time.values.end(), 0);
  std::iota(axes.depth.values.begin(), axes.depth.values.end(), 0);
  for (double& level : axes.depth.values) level = 5 + level * (10 + 2 * level);
  return axes;
}

class Synthetic : public Source {
 public:
  Synthetic(const bw::Coords& shape, std::uint64_t seed)
      : ocean_{make_axes(shape), Terrain(shape, seed), Currents(shape, seed)} {}

  const Axes& axes() const override { return ocean_.axes; }
  bool computes_cells() const override { return true; }
  const Components<Encoding>& encodings(std::int64_t /*snapshot*/) const override {
    return encodings_;
  }
  std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot) override {
    const Rect rect = Rect::of(box);
    return std::make_unique<Painter>(ocean_, rect, snapshot, heights_.of(ocean_.terrain, rect));
  }

 private:
  Ocean ocean_;
  HeightCache heights_;
  Components<Encoding> encodings_;
};

}  // namespace

std::unique_ptr<Source> make_synthetic(const bw::Coords& shape, std::uint64_t seed) {
  return std::make_unique<Synthetic>(shape, seed);
}

}  // namespace census
