#include "census/catalog.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/errors.hpp>
#include <fstream>

#include "census/analysis/eddies.hpp"
#include "census/input/synthetic.hpp"
#include "census/output/writers.hpp"
#include "storage_rig.hpp"

namespace census {
namespace {

constexpr std::int64_t many = 2 * Page::most_eddies + 5;

Axes axes_with(std::int64_t snapshots) {
  return {.snapshots = snapshots, .y = {{0}}, .x = {std::vector<double>(many)}};
}

// An eddy in every cell. If `linked`, each follows the one at the other end of the snapshot before.
std::vector<Eddy> row_of_eddies(bool linked) {
  std::vector<Eddy> eddies;
  for (std::int64_t cell = 0; cell < many; ++cell) {
    const auto previous = linked ? static_cast<std::uint32_t>(many - 1 - cell) : no_eddy;
    eddies.push_back({.first_cell = cell, .cells = cell + 1, .previous = previous, .rotation = 1});
  }
  return eddies;
}

// Snapshot 2 is empty, and they arrive out of order.
std::vector<Page> four_snapshots() {
  std::vector<Page> pages;
  add_pages(3, row_of_eddies(false), pages);
  add_pages(1, row_of_eddies(true), pages);
  add_pages(2, {}, pages);
  add_pages(0, row_of_eddies(false), pages);
  return pages;
}

std::int64_t track_of(std::int64_t id) { return id / many == 1 ? 2 * many - 1 - id : id; }

TEST(Catalog, FollowsTracksAcrossPages) {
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
  const Labelled labelled = label_cores({&core, 1}, std::array{-1.0F}, corner, geometry, 1);
  const Collected collected = collect_eddies({labelled.findings}, bw::BlockId(0), geometry, 1);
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
