#pragma once

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "census/geometry.hpp"

namespace census {

inline constexpr std::uint32_t no_eddy = UINT32_MAX;

// An eddy as the collector of its snapshot knows it. Floats keep sixteen times the precision that
// census.md asks for.
struct Eddy {
  std::int64_t first_cell = 0;  // in C order through its snapshot
  std::int64_t cells = 0;
  std::int64_t track = 0;
  std::uint32_t previous = no_eddy;  // on its track: an index into the snapshot before
  std::int32_t rotation = 0;
  std::uint32_t top_level = 0;
  std::uint32_t bottom_level = 0;
  float x = 0;
  float y = 0;
  float depth = 0;
  float min_w = 0;
  float mean_vorticity = 0;
  double area = 0;  // a product of two lengths, which may pass the range of a float
};

// An eddy with its place among all snapshots.
struct Row {
  std::int64_t id = 0;
  std::int64_t track = 0;
  std::int64_t snapshot = 0;
  Eddy eddy;

  double radius() const;
  bool cyclonic() const { return static_cast<float>(eddy.rotation) * eddy.y > 0; }  // on a sphere
};

// Consecutive eddies of one snapshot as they travel: packed, in about a quarter of the bytes of
// their text. Tracks are followed in order, so what that needs is kept apart from the rest.
struct Page {
  static constexpr std::size_t most_eddies = 8192;

  std::int64_t snapshot = 0;
  std::int64_t count = 0;
  bw::Bytes lineage;  // each eddy's first cell, and the eddy before it
  bw::Bytes measures;
};

// Adds at least one page. The eddies are sorted by first cell.
void add_pages(std::int64_t snapshot, std::span<const Eddy> eddies, std::vector<Page>& pages);

// All that a thread needs to make the rows of one page.
struct TrackedPage {
  const Page* page;
  std::int64_t first_id;  // of its snapshot
  std::vector<std::int64_t> tracks;

  void append_rows(std::vector<Row>& rows) const;
};

class Catalog {
 public:
  // Throws bw::JobFailed unless there are pages for each snapshot, with so many eddies in all.
  Catalog(std::vector<Page> pages, std::int64_t snapshots, std::int64_t eddies);

  std::int64_t size() const { return size_; }

  // Calls `visit` with each page in turn, following the tracks as it goes.
  void follow_tracks(const Axes& axes, const std::function<void(TrackedPage)>& visit) const;

  // Calls `visit` with the rows of each snapshot in turn.
  void read(const Axes& axes, const std::function<void(std::span<const Row>)>& visit) const;

 private:
  std::vector<Page> pages_;  // by snapshot
  std::int64_t size_;
};

}  // namespace census
