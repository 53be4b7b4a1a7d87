// Each block renders one translucent layer, and radix-k lays them over each other, front to back.
// "Over" is associative but not commutative, so the picture is right only in the declared order.
//
//   compositing picture.png --machines 4
#include <png.h>

#include <blockwork/blockwork.hpp>
#include <cmath>
#include <cstdio>

constexpr int side = 512;
constexpr int layers = 48;

// With the color already multiplied by its opacity.
struct Pixel {
  float red, green, blue, opacity;
};

Pixel over(Pixel front, Pixel back) {
  const float through = 1 - front.opacity;
  return {front.red + through * back.red, front.green + through * back.green,
          front.blue + through * back.blue, front.opacity + through * back.opacity};
}

// A soft disc, on a spiral that winds away from the eye.
struct Layer {
  float depth = 0;

  void render(std::span<Pixel> image) const {
    const float angle = 15 * depth, arm = 0.36F * (1 - depth), radius = 0.13F - 0.08F * depth;
    const float x = 0.5F + arm * std::cos(angle), y = 0.5F + arm * std::sin(angle);
    for (int row = 0; row < side; ++row) {
      for (int column = 0; column < side; ++column) {
        const float distance = std::hypot(1.F * column / side - x, 1.F * row / side - y);
        const float opacity = std::clamp(12 * (1 - distance / radius), 0.F, 0.8F);
        const auto tint = [&](float shift) { return opacity * (1 + std::sin(angle + shift)) / 2; };
        image[row * side + column] = {tint(0), tint(2), tint(4), opacity};
      }
    }
  }
};

// The greatest difference from laying one layer after another. Only rounding may show.
float error_of(const std::vector<Pixel>& image) {
  std::vector<Pixel> serial(side * side), layer(side * side);
  for (int depth = 0; depth < layers; ++depth) {
    Layer{1.F * depth / layers}.render(layer);
    std::ranges::transform(serial, layer, serial.begin(), over);
  }
  float error = 0;
  for (int i = 0; i < side * side; ++i) {
    for (const auto channel : {&Pixel::red, &Pixel::green, &Pixel::blue, &Pixel::opacity}) {
      error = std::max(error, std::abs(image[i].*channel - serial[i].*channel));
    }
  }
  return error;
}

void write_png(const std::string& path, const std::vector<Pixel>& image) {
  std::vector<png_byte> bytes;
  for (const Pixel& pixel : image) {
    const Pixel seen = over(pixel, {1, 1, 1, 1});
    for (const float channel : {seen.red, seen.green, seen.blue}) {
      bytes.push_back(std::lround(255 * channel));
    }
  }
  png_image png{
      .version = PNG_IMAGE_VERSION, .width = side, .height = side, .format = PNG_FORMAT_RGB};
  if (png_image_write_to_file(&png, path.c_str(), 0, bytes.data(), 0, nullptr) == 0) {
    throw std::runtime_error(png.message);
  }
}

int main(int argc, char** argv) {
  bw::Job<Layer> job(argc, argv, {.blocks = layers});
  job.name("compositing");
  job.load([](const bw::Block& block) { return Layer{1.F * block.id().value / layers}; },
           bw::Rereadable{});
  // Without the hint, the library splits the images wherever it expects that to be faster.
  const auto picture = job.merge_arrays<Pixel>(
      side * side, [](const Layer& layer, std::span<Pixel> image) { layer.render(image); }, over,
      {}, {.split = bw::Split::always});

  const std::vector<std::string>& words = job.options().arguments;
  const std::string path = words.empty() ? "compositing.png" : words[0];
  job.run([&](bw::Result& result) {
    const float error = error_of(result.get(picture));
    if (error > 1e-5F) throw std::runtime_error("the picture differs from a serial fold");
    bw::write_by_rename(path,
                        [&](const auto& temporary) { write_png(temporary, result.get(picture)); });
    std::fprintf(stderr, "wrote %s, within %.1g of a serial fold\n", path.c_str(), error);
  });
}
