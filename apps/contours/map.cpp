#include "contours/map.hpp"

#include <blockwork/errors.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

namespace contours {
namespace {

constexpr int max_cells_along_a_side = 2000;  // More would not be seen.

constexpr const char* script =
#include "map.py.inc"
    ;

}  // namespace

Scene Scene::of(const Lattice& lattice, const Plane& filtered, const ByPolarity<Eddies>& eddies) {
  Scene scene{.rows = std::min(lattice.rows, max_cells_along_a_side),
              .outlines = {Outlines::of(eddies[0]), Outlines::of(eddies[1])}};
  const std::int64_t columns = std::min(lattice.columns, max_cells_along_a_side);
  for (std::int64_t j = 0; j < scene.rows; ++j) {
    const double* const row = filtered.row(static_cast<int>(j * lattice.rows / scene.rows));
    for (std::int64_t i = 0; i < columns; ++i)
      scene.heights.push_back(static_cast<float>(row[i * lattice.columns / columns]));
  }
  return scene;
}

void Map::draw(const Scene& scene, const Lattice& lattice, const std::string& when) const {
  const auto& [anticyclones, cyclones] = scene.outlines;
  const nlohmann::json about{
      {"sizes", {scene.heights.size(), anticyclones.values.size(), cyclones.values.size()}},
      {"rows", scene.rows},
      {"points", cyclones.points},
      {"extent",
       {lattice.longitude(-0.5), lattice.longitude(lattice.columns - 0.5), lattice.latitude(-0.5),
        lattice.latitude(lattice.rows - 0.5)}},
      {"when", when},
      {"comment", file_.attributes().at("blockwork").text}};
  const std::string png = python_.draw(
      script, about.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace),
      {std::as_bytes(std::span(scene.heights)), std::as_bytes(std::span(anticyclones.values)),
       std::as_bytes(std::span(cyclones.values))});
  file_.write([&](const std::string& path) {
    std::ofstream file(path, std::ios::binary);
    file << png;
    file.close();
    if (!file) throw bw::JobFailed("cannot write the map; is the disk full?");
  });
}

}  // namespace contours
