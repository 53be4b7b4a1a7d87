// A picture of the last snapshot: land, the speed of the sea, a disc for each eddy, and the tracks
// that led there.

#include <fmt/format.h>
#include <png.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <numbers>

#include "census/output/writers.hpp"

namespace census {
namespace {

using Color = std::array<std::uint8_t, 3>;
constexpr Color land{214, 205, 184};
constexpr Color still_sea{9, 24, 48};
constexpr Color fast_sea{32, 78, 112};
constexpr Color cyclonic{86, 200, 255};
constexpr Color anticyclonic{255, 130, 84};
constexpr double thinnest = 0.7;  // the radius of a dot or a line, in pixels

Color blend(Color under, const Color& over, double share) {
  for (int i = 0; i < 3; ++i) under[i] = std::lround(under[i] + (over[i] - under[i]) * share);
  return under;
}

struct Point {
  double x;
  double y;
};

// Places one coordinate on the picture, in pixels from its west or south edge.
class Scale {
 public:
  explicit Scale(const Coordinate& axis) : axis_(axis) {
    const auto [low, high] = std::minmax(axis.values.front(), axis.values.back());
    const double cell = high > low ? (high - low) / static_cast<double>(axis.values.size() - 1) : 1;
    edge_ = low - cell / 2;
    length_ = high - low + cell;
  }

  double length_metres() const { return length_ * axis_.metres; }
  double place(double value, int pixels) const { return (value - edge_) / length_ * pixels; }

  // The cell nearest to each pixel.
  std::vector<std::int64_t> cells(int pixels) const {
    const std::vector<double>& values = axis_.values;
    const std::int64_t step = values.front() < values.back() ? 1 : -1;
    std::int64_t cell = step > 0 ? 0 : std::ssize(values) - 1;
    std::vector<std::int64_t> nearest;
    for (int pixel = 0; pixel < pixels; ++pixel) {
      while (cell + step >= 0 && cell + step < std::ssize(values) &&
             place((values[cell] + values[cell + step]) / 2, pixels) < pixel + 0.5) {
        cell += step;
      }
      nearest.push_back(cell);
    }
    return nearest;
  }

 private:
  const Coordinate& axis_;
  double edge_;
  double length_;
};

class Map {
 public:
  explicit Map(const Axes& axes) : axes_(axes), x_(axes.x), y_(axes.y) {
    constexpr double longest_side = 2160;
    const double pixels_per_metre = longest_side / std::max(x_.length_metres(), y_.length_metres());
    width_ = std::max<int>(std::lround(x_.length_metres() * pixels_per_metre), 64);
    height_ = std::max<int>(std::lround(y_.length_metres() * pixels_per_metre), 64);
    pixels_.resize(width_ * height_);
  }

  void paint_sea(Source& source, bool zero_is_land) {
    const std::vector<float> speeds = sample_speeds(source, zero_is_land);
    std::vector<float> sea = speeds;
    std::erase_if(sea, [](float speed) { return std::isnan(speed); });
    const auto high = sea.begin() + std::ssize(sea) * 98 / 100;
    std::ranges::nth_element(sea, high);
    const float fast = high != sea.end() && *high > 0 ? *high : 1;
    std::ranges::transform(speeds, pixels_.begin(), [&](float speed) {
      return std::isnan(speed) ? land : blend(still_sea, fast_sea, std::min(1.0F, speed / fast));
    });
  }

  void draw_step(const Row& from, const Row& to, double opacity) {
    const Point end = place(to);
    Point start = place(from);
    if (axes_.periodic()) start.x -= width_ * std::round((start.x - end.x) / width_);
    const int dabs = static_cast<int>(std::hypot(end.x - start.x, end.y - start.y) * 2) + 1;
    for (int i = 0; i < dabs; ++i) {
      const double along = static_cast<double>(i) / dabs;
      draw_disc({std::lerp(start.x, end.x, along), std::lerp(start.y, end.y, along)}, thinnest,
                color_of(to), opacity);
    }
  }

  // With the area that the eddy covers on the picture.
  void draw_eddy(const Row& row) {
    if (std::isnan(row.eddy.y)) return;  // see place()
    const double cos = axes_.spherical ? std::cos(row.eddy.y * std::numbers::pi / 180) : 1;
    const double pixel_area = x_.length_metres() / width_ * cos * y_.length_metres() / height_;
    const double radius = row.radius() / std::sqrt(pixel_area);
    draw_disc(place(row), std::clamp(radius, thinnest, height_ / 4.0), color_of(row), 0.9);
  }

  void write(const std::string& path) const {
    png_image image{.version = PNG_IMAGE_VERSION,
                    .width = static_cast<png_uint_32>(width_),
                    .height = static_cast<png_uint_32>(height_),
                    .format = PNG_FORMAT_RGB};
    const int south_first = -3 * width_;
    if (png_image_write_to_file(&image, path.c_str(), 0, pixels_.data(), south_first, nullptr) ==
        0) {
      throw bw::JobFailed(fmt::format("cannot write {}: {}", path, image.message));
    }
  }

 private:
  // Of the first level, for each pixel; undefined on land.
  std::vector<float> sample_speeds(Source& source, bool zero_is_land) const {
    const bw::Coords shape = axes_.shape();
    const std::int64_t last = axes_.snapshots - 1;
    const std::int64_t count = shape[x_axis];
    const bw::Box box{{last, 0, 0, 0}, {last + 1, 1, shape[y_axis], count}};
    const std::unique_ptr<Reader> reader = source.open(box, last);
    const std::vector<std::int64_t> columns = x_.cells(width_);
    std::vector<float> u(count);
    std::vector<float> v(count);
    std::vector<float> speeds;
    for (const std::int64_t row : y_.cells(height_)) {
      unpack_rect(*reader, source.encodings(last), 0, {row, 0, 1, count}, zero_is_land,
                  {u.data(), v.data()});
      for (const std::int64_t i : columns) speeds.push_back(std::hypot(u[i], v[i]));
    }
    return speeds;
  }

  // A ring around the globe has no x, and an eddy on levels of no thickness no place at all.
  Point place(const Row& row) const {
    const auto or_edge = [](double place) { return std::isnan(place) ? 0 : place; };
    return {or_edge(x_.place(row.eddy.x, width_)), or_edge(y_.place(row.eddy.y, height_))};
  }

  const Color& color_of(const Row& row) const {
    return (axes_.spherical ? row.cyclonic() : row.eddy.rotation > 0) ? cyclonic : anticyclonic;
  }

  void draw_disc(Point center, double radius, const Color& color, double opacity) {
    const auto pixel_at = [](double place) { return static_cast<int>(std::floor(place)); };
    const int north = std::min(pixel_at(center.y + radius + 1), height_ - 1);
    for (int j = std::max(pixel_at(center.y - radius - 1), 0); j <= north; ++j) {
      for (int i = pixel_at(center.x - radius - 1); i <= pixel_at(center.x + radius + 1); ++i) {
        const int column = axes_.periodic() ? (i % width_ + width_) % width_ : i;
        if (column < 0 || column >= width_) continue;
        const double out = std::hypot(i + 0.5 - center.x, j + 0.5 - center.y);
        const double cover = std::clamp(radius - out + 0.5, 0.0, 1.0);
        Color& pixel = pixels_[j * width_ + column];
        pixel = blend(pixel, color, cover * opacity);
      }
    }
  }

  const Axes& axes_;
  Scale x_;
  Scale y_;
  int width_;
  int height_;
  std::vector<Color> pixels_;  // from the south
};

}  // namespace

void write_map(const Catalog& catalog, Source& source, bool zero_is_land, const std::string& path) {
  const Axes& axes = source.axes();
  Map map(axes);
  map.paint_sea(source, zero_is_land);
  std::vector<Row> before;
  catalog.read(axes, [&](std::span<const Row> rows) {
    for (const Row& row : rows) {
      if (row.eddy.previous == no_eddy) continue;
      const double recency =
          static_cast<double>(row.snapshot) / static_cast<double>(axes.snapshots);
      map.draw_step(before[row.eddy.previous], row, 0.08 + 0.5 * recency);
    }
    before.assign(rows.begin(), rows.end());
  });
  for (const Row& row : before) map.draw_eddy(row);
  map.write(path);
}

}  // namespace census
