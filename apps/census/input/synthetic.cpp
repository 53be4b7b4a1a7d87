// Only the four basic operations are used here, since the C library's sine differs between
// processors.

#include "census/input/synthetic.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <numeric>

#include "census/input/vortex_canvas.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

constexpr double latitudes = 140;  // degrees, from the southern edge to the northern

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

BW_KERNEL void add_blend(const float* south, const float* north, float share, std::int64_t count,
                         float* __restrict sums) {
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

  // Heights are given out as their rank among the sea levels, which fits a byte. A cell is land if
  // its rank is above the sea level's. `depth` is from 0 at the surface to 1 at the bottom.
  std::uint8_t sea_level(double depth) const { return sample_at(depth) - sample_at(1); }

  // In C order.
  std::vector<std::uint8_t> ground(const Rect& rect) const {
    const std::span levels(&samples_[sample_at(1)], &samples_[sample_at(0) + 1]);
    std::vector<std::uint8_t> ranks(rect.cells());
    std::ranges::transform(heights(rect), ranks.begin(), [&](float height) -> std::size_t {
      if (height <= levels.front()) return 0;
      if (height > levels.back()) return levels.size();
      return std::ranges::lower_bound(levels, height) - levels.begin();
    });
    return ranks;
  }

 private:
  // Of the ground, 28% is land at the surface, and 32% at the bottom.
  std::int64_t sample_at(double depth) const {
    return whole((1 - (0.28 + 0.04 * depth)) * static_cast<double>(samples_.size()));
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
  [[gnu::flatten]] BW_KERNEL std::vector<Vortex> vortices_near(const Rect& rect,
                                                               std::int64_t snapshot) const {
    const std::int64_t count = std::max<std::int64_t>(whole(columns_ / spacing / 2 + 0.5), 1) * 2;
    const double step = columns_ / static_cast<double>(count);
    const auto steps = [](std::int64_t cell, double beyond, double size) {
      return whole((static_cast<double>(cell) + beyond) / size);
    };
    const auto time = static_cast<double>(snapshot);
    std::vector<Vortex> vortices;
    vortices.reserve((rect.rows / whole(spacing) + 4) * (rect.columns / whole(spacing) + 4));
    const std::int64_t last_file = steps(rect.first_row + rect.rows, reach, spacing);
    for (std::int64_t file = steps(rect.first_row, -reach, spacing); file <= last_file; ++file) {
      const double y = static_cast<double>(file) * spacing;
      const double in_jet = jet(y);
      const double drift = (3 * in_jet - 1) * time;
      const std::int64_t last = steps(rect.first_column + rect.columns, reach - drift, step);
      for (std::int64_t i = steps(rect.first_column, -reach - drift, step); i <= last; ++i) {
        Dice dice(seed_, file, wrapped(i, count));
        if (dice.between(0, 1) > 0.55 + 0.9 * in_jet) continue;
        const double x = static_cast<double>(i) * step + drift;
        vortices.push_back(make_vortex(dice, x, y, in_jet, time, (file + i) % 2 == 0 ? 1 : -1));
      }
    }
    return vortices;
  }

 private:
  static constexpr double spacing = 21;
  static constexpr double reach = 30;  // from a vortex's place in its file to its furthest effect

  static Vortex make_vortex(Dice& dice, double x, double y, double in_jet, double time,
                            double sign) {
    const auto swing = [&](double shortest, double longest) {
      const double period = dice.between(shortest, longest);
      return wave(time / period + dice.between(0, 1));
    };
    const double life = std::clamp(2.5 + 2.7 * swing(30, 90), 0.0, 1.0);
    return {.column = whole(x),
            .x = static_cast<float>(x - std::floor(x) + 4.5 * swing(25, 60)),
            .y = y + 4.5 * swing(25, 60),
            .radius = static_cast<float>(dice.between(12, Vortex::max_radius)),
            .spin = static_cast<float>(sign * life * dice.between(0.05, 0.07) * (1 + 0.3 * in_jet)),
            .tilt_x = static_cast<float>(dice.between(-Vortex::max_tilt, Vortex::max_tilt)),
            .tilt_y = static_cast<float>(dice.between(-Vortex::max_tilt, Vortex::max_tilt))};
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

// What is the same at every level of a block's snapshot.
struct Scene {
  Rect bounds;
  std::shared_ptr<const Ground> ground;
  std::vector<Vortex> vortices;  // but for those that stand still, or are all under land
  std::vector<float> narrowing;  // of each row
  std::vector<float> flow;       // of the jets, in each row
};

// A block is opened twice for each batch, and its scene takes longer to make than a level does. So
// scenes are kept until their blocks are finished, and the ground for good.
class SceneCache {
 public:
  std::shared_ptr<const Scene> of(const Ocean& ocean, const Rect& rect, std::int64_t snapshot) {
    const std::scoped_lock lock(mutex_);
    const std::pair key(key_of(rect), snapshot);
    if (const auto found = scenes_.find(key); found != scenes_.end()) return found->second;
    auto scene = std::make_shared<const Scene>(make_scene(ocean, rect, snapshot));
    if (scenes_.size() < max_scenes && grounds_.contains(key.first)) scenes_.emplace(key, scene);
    return scene;
  }

  void forget(const bw::Box& box) {
    const std::scoped_lock lock(mutex_);
    const Key key = key_of(Rect::of(box));
    scenes_.erase(scenes_.lower_bound({key, box.lower[time_axis]}),
                  scenes_.lower_bound({key, box.upper[time_axis]}));
  }

 private:
  using Key = std::array<std::int64_t, 4>;
  static constexpr std::size_t max_scenes = 1024;

  static Key key_of(const Rect& rect) {
    return {rect.first_row, rect.first_column, rect.rows, rect.columns};
  }

  Scene make_scene(const Ocean& ocean, const Rect& rect, std::int64_t snapshot) {
    Scene scene{rect, ground_of(ocean.terrain, rect), ocean.currents.vortices_near(rect, snapshot)};
    std::erase_if(scene.vortices, [&](const Vortex& vortex) {
      const Rect near = Rect{whole(vortex.y), vortex.column, 1, 1}.widened(Vortex::reach);
      return vortex.spin == 0 || !scene.ground->may_have_sea(near, ocean.terrain.sea_level(0));
    });
    // Scaling u by the shape of a cell keeps the flow free of divergence.
    const double aspect = 360 * static_cast<double>(ocean.axes.y.values.size()) /
                          (latitudes * static_cast<double>(ocean.axes.x.values.size()));
    scene.narrowing.reserve(rect.rows);
    scene.flow.reserve(rect.rows);
    for (std::int64_t row = rect.first_row; row < rect.first_row + rect.rows; ++row) {
      scene.narrowing.push_back(
          static_cast<float>(aspect * wave(ocean.axes.y.values[row] / 360 + 0.25)));
      scene.flow.push_back(static_cast<float>(0.2 * ocean.currents.jet(static_cast<double>(row))));
    }
    return scene;
  }

  std::shared_ptr<const Ground> ground_of(const Terrain& terrain, const Rect& rect) {
    if (const auto found = grounds_.find(key_of(rect)); found != grounds_.end())
      return found->second;
    auto ground = std::make_shared<const Ground>(rect, terrain.ground(rect));
    // Blocks come round in turn, so evicting one for another would leave none to be found.
    if (ground_bytes_ + rect.cells() <= synthetic_cache_bytes) {
      ground_bytes_ += rect.cells();
      grounds_.emplace(key_of(rect), ground);
    }
    return ground;
  }

  std::mutex mutex_;
  std::map<std::pair<Key, std::int64_t>, std::shared_ptr<const Scene>> scenes_;
  std::map<Key, std::shared_ptr<const Ground>> grounds_;
  std::int64_t ground_bytes_ = 0;
};

class Painter : public Reader {
 public:
  Painter(const Ocean& ocean, std::shared_ptr<const Scene> scene)
      : ocean_(ocean), scene_(std::move(scene)) {}

  Components<Plane> read(std::int64_t level, const Rect& rect) override {
    const std::int64_t unit = PaintedRows::column_unit();
    const std::int64_t extra = (rect.first_column - scene_->bounds.first_column) % unit;
    const Rect wide{rect.first_row, rect.first_column - extra, rect.rows,
                    round_up(rect.columns + extra, unit)};
    const std::int64_t stride = round_up(wide.columns, lanes);
    float* const u = aligned(planes_.make_room(2 * wide.rows * stride + lanes));
    float* const v = u + wide.rows * stride;
    paint(level, wide, [&](std::int64_t j) {
      return Components<float*>{u + j * stride, v + j * stride};
    });
    const auto plane = [&](const float* values) {
      return Plane{reinterpret_cast<const std::byte*>(values + extra),
                   stride * std::int64_t{sizeof(float)}};
    };
    return {plane(u), plane(v)};
  }

  bool make_rows(std::int64_t level, std::int64_t row,
                 std::span<const Components<float*>> out) override {
    const Rect& own = scene_->bounds;
    paint(level, {row, own.first_column, std::ssize(out), own.columns},
          [&](std::int64_t j) { return out[j]; });
    return true;
  }

 private:
  // The flow reverses from one layer to the next, so a deep ocean has as many eddies for its size.
  static constexpr std::int64_t layer_levels = 16;

  void start_level(std::int64_t level) {
    const std::int64_t levels = std::ssize(ocean_.axes.depth.values);
    const double depth = (static_cast<double>(level) + 0.5) / static_cast<double>(levels);
    const double layer = depth * static_cast<double>(divide_up(levels, layer_levels));
    const bool reversed = whole(layer) % 2 == 1;
    const double down = reversed ? 1 - (layer - std::floor(layer)) : layer - std::floor(layer);
    canvas_.start_level(static_cast<float>(down));
    level_ = level;
    sea_level_ = ocean_.terrain.sea_level(depth);
    strength_ = static_cast<float>((reversed ? -1 : 1) * (1 - 0.6 * depth));
  }

  // `row_of(j)` says where each row of `rect` goes.
  void paint(std::int64_t level, const Rect& rect, const auto& row_of) {
    if (level != level_) start_level(level);
    PaintedRows rows{.v_scale = strength_, .sea_level = sea_level_};
    for (std::int64_t done = 0; done < rect.rows; done += PaintedRows::most) {
      const Rect rest{rect.first_row + done, rect.first_column, rect.rows - done, rect.columns};
      rows.rect = rest.first_rows(PaintedRows::most);
      const std::int64_t in_block = rest.first_row - scene_->bounds.first_row;
      for (std::int64_t j = 0; j < rows.rect.rows; ++j) {
        rows.out[j] = row_of(done + j);
        rows.flow[j] = scene_->flow[in_block + j];
        rows.u_scale[j] = strength_ * scene_->narrowing[in_block + j];
      }
      canvas_.paint(rows);
    }
  }

  const Ocean& ocean_;
  std::shared_ptr<const Scene> scene_;
  VortexCanvas canvas_{*scene_->ground, scene_->vortices};
  // These three are of the level on the canvas.
  std::int64_t level_ = -1;
  std::uint8_t sea_level_ = 0;
  float strength_ = 0;
  Scratch<float> planes_;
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
            .spherical = true,
            .x_is_closed = shape[x_axis] > 1};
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
  std::unique_ptr<Reader> open(const bw::Box& box, std::int64_t snapshot) override {
    return std::make_unique<Painter>(ocean_, scenes_.of(ocean_, Rect::of(box), snapshot));
  }
  void finish(const bw::Box& bounds) override { scenes_.forget(bounds); }

 private:
  Ocean ocean_;
  SceneCache scenes_;
};

}  // namespace

std::unique_ptr<Source> make_synthetic(const bw::Coords& shape, std::uint64_t seed) {
  return std::make_unique<Synthetic>(shape, seed);
}

}  // namespace census
