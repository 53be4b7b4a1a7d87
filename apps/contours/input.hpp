#pragma once

// Heights and speeds from a model's files, through the census's readers and with its checks.

#include "census/input/input.hpp"
#include "contours/detector.hpp"

namespace contours {

class Input {
 public:
  // Reads only headers and coordinates. Throws bw::BadInput, with the reason and the remedy.
  Input(const bw::Dataset& dataset, const bw::ModelOptions& options,
        const bw::Selection& selection);

  // What the blocks note of their cells, for the checks that need the whole record.
  struct Survey {
    census::Survey of_heights;
    census::Survey of_velocities;

    void add(const Survey& more) {
      of_heights.add(more.of_heights);
      of_velocities.add(more.of_velocities);
    }
  };

  const Lattice& lattice() const { return lattice_; }
  const bw::ModelAxes& axes() const { return heights_.axes; }
  const std::vector<std::string>& announcements() const { return announcements_; }
  bw::Rereadable rereadable() const;
  std::vector<std::int64_t> chunk_starts() const;  // as bw::Variable::chunk_boundaries

  // Both bring a snapshot into the cache, but only the second waits for its heights.
  void prefetch(std::int64_t snapshot) const;
  void fetch(std::int64_t snapshot) const;
  // Fills the detector's planes. Throws bw::BadInput for land that has become a number.
  Survey read(std::int64_t snapshot, Detector& detector) const;
  // Throws bw::BadInput if the survey of all snapshots shows packed land, or no sea.
  void check(const Survey& survey) const;

 private:
  bw::Box box_of(std::int64_t snapshot) const;
  void copy_row(std::int64_t row, const auto& value_at, Plane& plane) const;
  void read_height(std::int64_t snapshot, Plane& height, census::Survey& survey) const;
  void read_speed(std::int64_t snapshot, Plane& speed, census::Survey& survey) const;

  bw::ModelGrid heights_;
  std::optional<census::Input> velocities_;
  Lattice lattice_;
  std::vector<std::string> announcements_;
};

}  // namespace contours
