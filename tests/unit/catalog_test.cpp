#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "census/analysis/eddies.hpp"
#include "census/input/synthetic.hpp"
#include "census/kernel.hpp"
#include "census/output/catalog_table.hpp"
#include "labelling_rig.hpp"
#include "storage_rig.hpp"

namespace census {
namespace {

// As a job would, but with no engine between the two halves.
std::ifstream written(const std::string& path, const Axes& axes, std::span<const Row> rows) {
  const bw::TableOutput<Row> catalog = declare_catalog(path, axes);
  catalog.output()->begin_attempt("attempt-1");
  const std::unique_ptr<bw::OutputWriter> writer = catalog.output()->open("attempt-1");
  catalog.encode(rows, [&](const bw::Bytes& piece) { writer->write(piece); });
  writer->publish();
  EXPECT_EQ(catalog.row_count(), std::ssize(rows));
  return std::ifstream(path);
}

TEST(Catalog, IsWrittenInOrderByManyThreads) {
  std::vector<Row> rows(200'000);
  for (std::int64_t id = 0; id < std::ssize(rows); ++id) rows[id] = {.id = id, .track = id / 3};
  const bw::storage_rig::Scratch scratch;
  std::ifstream file = written(scratch / "catalog.csv", {.snapshots = 1}, rows);
  std::string line;
  std::getline(file, line);
  for (const Row& row : rows) {
    ASSERT_TRUE(std::getline(file, line));
    ASSERT_TRUE(line.starts_with(std::to_string(row.id) + "," + std::to_string(row.track) + ","));
  }
  EXPECT_FALSE(std::getline(file, line));
}

TEST(Catalog, NamesTheLastCellOfTheFullSize) {
  const Geometry geometry(make_synthetic({1024, 42, 2400, 3600}, 1)->axes());
  const bw::Box corner{{1023, 41, 2399, 3599}, {1024, 42, 2400, 3600}};
  BandWriter writer(1, 1);
  CandidateCursor& out = writer.start_row(0);
  *out.group++ = {0, 1};
  *out.w++ = -2;
  *out.vorticity++ = 1;
  const Slice core{writer.finish()};
  Cores cores;
  add_cores(cores, core, -1, corner, geometry);
  const bw::Coords shape = geometry.axes.shape();
  const bw::Decomposition decomposition(
      {.cells = shape, .blocks = {2, 2, 2, 2}, .boundaries = {{1023}, {41}, {2399}, {3599}}});
  const bw::Labeller labeller(decomposition, {.track_axis = time_axis}, regroup_eddies);
  bw::LabellingRig rig(decomposition);
  rig.each([&](bw::Labelling& labelling, const bw::Block& block) {
    for (const bw::RunLayout& layout : labeller.snapshots_of(block)) {
      label_cores(block.bounds() == corner ? cores : Cores(), layout, geometry, labeller, labelling,
                  block);
    }
  });
  rig.run(labeller.exchanges());
  CatalogRows rows;
  rig.each([&](bw::Labelling& labelling, const bw::Block&) {
    labelling.replace_measures([&](const auto& sums) { return describe_eddies(sums, geometry); });
    for (const bw::RegionTable& eddies : labelling.take_regions()) add_rows(eddies, rows);
  });

  const bw::storage_rig::Scratch scratch;
  std::string header;
  std::string row;
  written(scratch / "catalog.csv", geometry.axes, rows.all) >> header >> row;
  EXPECT_THAT(row, testing::StartsWith("371589119999,371589119999,1023,1,cyclonic,1,359.95"));
}

}  // namespace
}  // namespace census
