#pragma once

// The picture of the last snapshot's outlines. map.py draws it.

#include <blockwork/io/whole_file.hpp>

#include "census/output/python.hpp"
#include "contours/lattice.hpp"
#include "contours/overlap.hpp"

namespace contours {

// What the picture shows, in a size that does not grow with the record.
struct Scene {
  static Scene of(const Lattice& lattice, const Plane& filtered, const ByPolarity<Eddies>& eddies);

  std::int64_t rows = 0;
  std::vector<float> heights{};  // of every so many rows and columns
  ByPolarity<Outlines> outlines{};
};

class Map {
 public:
  // `python` is the interpreter to try first, or "". Throws bw::BadInput if none has matplotlib, or
  // if the path cannot be written.
  Map(const std::string& path, const bw::Provenance& provenance, const std::string& python)
      : python_(census::Python::with_matplotlib(python)), file_(path, provenance) {}

  // Throws bw::JobFailed.
  void draw(const Scene& scene, const Lattice& lattice, const std::string& when) const;

 private:
  census::Python python_;
  bw::WholeFile file_;
};

}  // namespace contours
