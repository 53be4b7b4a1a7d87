#include "census/catalog.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/errors.hpp>
#include <fstream>

#include "census/analysis/eddies.hpp"
#include "census/analysis/tracks.hpp"
#include "census/input/synthetic.hpp"
#include "census/output/writers.hpp"
#include "storage_rig.hpp"

namespace census {
namespace {

constexpr std::int64_t many = 2 * Page::most_eddies + 5;

Axes axes_with(std::int64_t snapshots) {
  return {.snapshots = snapshots, .y = {{0}}, .x = {std::vector<double>(many)}};
}

std::int64_t track_of(std::int64_t id) { return id / many == 1 ? 2 * many - 1 - id : id; }

// An eddy in every cell.
std::vector<Eddy> row_of_eddies(std::int64_t snapshot) {
  std::vector<Eddy> eddies;
  for (std::int64_t cell = 0; cell < many; ++cell) {
    const std::int64_t track = track_of(snapshot * many + cell);
    eddies.push_back({.first_cell = cell, .cells = cell + 1, .track = track, .rotation = 1});
  }
  return eddies;
}

// Snapshot 2 is empty, and they arrive out of order.
std::vector<Page> four_snapshots() {
  std::vector<Page> pages;
  add_pages(3, row_of_eddies(3), pages);
  add_pages(1, row_of_eddies(1), pages);
  add_pages(2, {}, pages);
  add_pages(0, row_of_eddies(0), pages);
  return pages;
}

TEST(Catalog, GivesTheRowsOfEachSnapshotInTurn) {
  std::int64_t snapshot = 0;
  Catalog(four_snapshots(), 4, 3 * many).read(axes_with(4), [&](std::span<const Row> rows) {
    ASSERT_EQ(std::ssize(rows), snapshot == 2 ? 0 : many);
    for (std::int64_t cell = 0; cell < std::ssize(rows); ++cell) {
      ASSERT_EQ(rows[cell].id, snapshot * many + cell);
      ASSERT_EQ(rows[cell].track, track_of(rows[cell].id));
      ASSERT_EQ(rows[cell].eddy.cells, cell + 1);
    }
    ++snapshot;
  });
  EXPECT_EQ(snapshot, 4);
}

TEST(Catalog, IsPrintedInOrderByManyThreads) {
  const bw::storage_rig::Scratch scratch;
  write_csv(Catalog(four_snapshots(), 4, 3 * many), axes_with(4), scratch / "catalog.csv");
  std::ifstream file(scratch / "catalog.csv");
  std::string line;
  std::getline(file, line);
  for (std::int64_t id = 0; id < 4 * many; ++id) {
    if (id / many == 2) continue;
    ASSERT_TRUE(std::getline(file, line));
    ASSERT_TRUE(line.starts_with(std::to_string(id) + "," + std::to_string(track_of(id)) + ","));
  }
  EXPECT_FALSE(std::getline(file, line));
}

TEST(Catalog, NamesTheLastCellOfTheFullSize) {
  const Geometry geometry(make_synthetic({1024, 42, 2400, 3600}, 1)->axes());
  const bw::Box corner{{1023, 41, 2399, 3599}, {1024, 42, 2400, 3600}};
  const Slice core{.mask = {1}, .candidates = {{.w = -2, .vorticity = 1}}};
  Cores cores;
  add_cores(cores, core, -1, corner, geometry);
  const Labelled labelled = label_cores(cores, corner, geometry, 1);
  Collected collected = collect_eddies({labelled.findings}, bw::BlockId(0), geometry, 1);
  const std::int64_t first_id = 1023 * per_snapshot(geometry.axes.shape());
  collected.eddies.at(0).track = Tracks(collected.eddies, first_id).track_of(0);
  std::vector<Page> pages;
  for (std::int64_t t = 0; t < 1023; ++t) add_pages(t, {}, pages);
  add_pages(1023, collected.eddies, pages);

  const bw::storage_rig::Scratch scratch;
  write_csv(Catalog(pages, 1024, 1), geometry.axes, scratch / "catalog.csv");
  std::ifstream file(scratch / "catalog.csv");
  std::string header;
  std::string row;
  file >> header >> row;
  EXPECT_THAT(row, testing::StartsWith("371589119999,371589119999,1023,1,cyclonic,1,359.95"));
}

TEST(Catalog, RefusesToLackAnyPage) {
  for (std::size_t lost = 0; lost < four_snapshots().size(); ++lost) {
    std::vector<Page> pages = four_snapshots();
    pages.erase(pages.begin() + lost);
    EXPECT_THROW(Catalog(pages, 4, 3 * many), bw::JobFailed) << lost;
  }
}

}  // namespace
}  // namespace census
