// Each case declares a job with a setting of 1 or of 2, through the same code.

#include "runtime/fingerprint.hpp"

#include <gtest/gtest.h>

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/label.hpp>
#include <blockwork/algorithms/particles.hpp>
#include <blockwork/algorithms/persistence.hpp>
#include <blockwork/algorithms/reduce.hpp>
#include <blockwork/algorithms/statistics.hpp>
#include <blockwork/io/table.hpp>
#include <fstream>

#include "protocol/plan_checks.hpp"
#include "storage_rig.hpp"

namespace bw {
namespace {

struct Tile {
  Array<float> u;
  Array<float> v;
  Labelling regions;
  MergeTree tree;
  Particles particles;
};
using TileJob = Job<Tile>;

class FingerprintTest : public testing::Test {
 protected:
  using Cases = std::map<std::string, std::function<void(TileJob&, int)>>;

  static void expect_each_to_count(const Cases& cases) {
    for (const auto& [name, declare] : cases) {
      const auto with = [&declare = declare](int setting) {
        TileJob job(RunOptions(), {.cells = {2, 4, 4}, .blocks = {1, 2, 2}, .ghost = {0, 1, 1}});
        declare(job, setting);
        return fingerprint_of(detail::plan_of(job));
      };
      EXPECT_EQ(with(1), with(1)) << name;
      EXPECT_NE(with(1), with(2)) << name;
    }
  }

  static Array<float> Tile::*member(int setting) { return setting == 1 ? &Tile::u : &Tile::v; }
  std::string path(const std::string& name) const { return folder_ / name; }

 private:
  storage_rig::Scratch folder_;
};

constexpr auto one = [](Tile&) { return 1; };
constexpr auto ignore = [](Tile&, int) {};

TEST_F(FingerprintTest, EveryArgumentOfAStepCounts) {
  expect_each_to_count({
      {"every", [](TileJob& job, int n) { job.repeat(4, [&] { job.every(n, [] {}); }); }},
      {"repeat", [](TileJob& job, int n) { job.repeat(n, [] {}); }},
      {"scan", [](TileJob& job, int n) { job.scan(one, n, std::plus(), ignore); }},
      {"ghosts", [](TileJob& job, int n) { job.swap_ghosts(member(n)); }},
      {"callback",
       [](TileJob& job, int n) { n == 1 ? job.each([](Tile&) {}) : job.each([](Tile&) {}); }},
      {"combine",
       [](TileJob& job, int n) {
         n == 1 ? job.merge(one, std::plus()) : job.merge(one, std::multiplies());
       }},
      {"hints", [](TileJob& job, int n) { job.merge(one, std::plus(), {.split = Split(n)}); }},
      {"axes", [](TileJob& job, int n) { job.merge_along({n}, one, std::plus(), ignore); }},
      {"texts",
       [](TileJob& job, int n) {
         job.add_to_fingerprint(n == 1 ? "1" : "12");
         job.add_to_fingerprint(n == 1 ? "23" : "3");
       }},
  });
}

TEST_F(FingerprintTest, EveryArgumentOfTheLibraryCounts) {
  const Field field({2, 4, 4}, DataType::float32, {});
  const auto carry = [&](TileJob& job, double scale, double end) {
    const std::vector<double> axis{0, 1, 2, 3};
    advect(job, {field, field, {0, 9}, axis, axis, Surface::plane, scale}, &Tile::particles,
           {.end = end});
  };
  const auto reduce_by = [](TileJob& job, Statistic statistic) {
    reduce(job, &Tile::u, Reduction(statistic, {2, 4, 4}, {0}), [](Tile&, const Reduced&) {});
  };
  const auto label_by = [](TileJob& job, int above, int min_cells) {
    label(job, &Tile::regions, &Tile::u, {.above = above}, {}, {.min_cells = min_cells});
  };
  expect_each_to_count({
      {"source", [](TileJob& job, int n) { value_range(job, member(n)); }},
      {"quantile", [](TileJob& job, int n) { quantile(job, &Tile::u, {n / 2.0}); }},
      {"bins", [](TileJob& job, int n) { histogram(job, &Tile::u, n); }},
      {"edges",
       [](TileJob& job, int n) {
         histogram(job, &Tile::u, std::vector{0.0, 1.0 * n});
       }},
      {"top", [](TileJob& job, int n) { top(job, &Tile::u, n); }},
      {"reduce", [&](TileJob& job, int n) { reduce_by(job, Statistic(n)); }},
      {"interval", [&](TileJob& job, int n) { label_by(job, n, 1); }},
      {"components", [&](TileJob& job, int n) { label_by(job, 1, n); }},
      {"persistence",
       [](TileJob& job, int n) {
         persistence(job, &Tile::u, &Tile::tree, {.min_persistence = 1.0 * n});
       }},
      {"flow", [&](TileJob& job, int n) { carry(job, n, 1); }},
      {"advect", [&](TileJob& job, int n) { carry(job, 1, n); }},
      {"halo",
       [&](TileJob& job, int n) {
         const FieldOutput output(path("a.nc"), job.decomposition(), {"t", "y", "x"});
         map_overlap(
             job, {field}, {{0, 0, n}}, [](const auto& arrays) { return arrays[0]; }, output);
       }},
  });
}

TEST_F(FingerprintTest, EveryPartOfAnOutputCounts) {
  const auto table = [&](TileJob& job, const std::string& name, const std::string& column) {
    TableOutput<int> output(path(name));
    output.column(column, std::identity());
    job.write_table(output, [](Tile&) { return std::vector<int>(); });
  };
  const auto field = [&](TileJob& job, const std::string& name, const std::string& variable,
                         int level) {
    FieldOutput output(path(name), job.decomposition(), {"t", "y", "x"});
    output.variable<float>(variable);
    output.coordinate("level", {}, std::vector{level});
    job.write_field(output, [](Tile& tile) { return tile.u; });
  };
  expect_each_to_count({
      {"column", [&](TileJob& job, int n) { table(job, "a.csv", n == 1 ? "lat" : "lon"); }},
      {"table", [&](TileJob& job, int n) { table(job, n == 1 ? "a.csv" : "a.nc", "lat"); }},
      {"field", [&](TileJob& job, int n) { field(job, n == 1 ? "a.zarr" : "a.nc", "u", 0); }},
      {"variable", [&](TileJob& job, int n) { field(job, "a.nc", n == 1 ? "u" : "v", 0); }},
      {"coordinate", [&](TileJob& job, int n) { field(job, "a.nc", "u", n); }},
  });
}

TEST_F(FingerprintTest, EveryFileOfAFolderCounts) {
  detail::Plan plan({.blocks = 1});
  plan.rereadable = Rereadable{{path("")}};
  std::ofstream(path("day")) << "1";
  const Hash before = stamp_of_input(plan);
  std::ofstream(path("day")) << "22";
  EXPECT_NE(stamp_of_input(plan), before);
}

}  // namespace
}  // namespace bw
