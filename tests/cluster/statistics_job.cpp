// The library's statistics and stencils from C++, in one plan.
//
//   statistics_job INPUT FOLDER     INPUT has sst(time, lat, lon); the outputs go to FOLDER

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/reduce.hpp>
#include <blockwork/algorithms/statistics.hpp>
#include <blockwork/blockwork.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/grid_like.hpp>

struct Tile {
  bw::Reduced mean;
};

bw::Array<float> eastward_rise(const std::vector<bw::Array<float>>& fields,
                               const bw::Block& block) {
  bw::Array<float> rise(block.bounds());
  const auto [lower, upper] = block.bounds();
  for (auto t = lower[0]; t < upper[0]; ++t) {
    for (auto y = lower[1]; y < upper[1]; ++y) {
      for (auto x = lower[2]; x < upper[2]; ++x) {
        rise(t, y, x) = fields[0](t, y, x + 1) - fields[0](t, y, x - 1);
      }
    }
  }
  return rise;
}

int main(int argc, char** argv) {
  const bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const bw::Variable sst = bw::open({options.arguments.at(0)}, "sst");
  const std::string folder = options.arguments.at(1);
  const bw::GridChoices choices{.blocks = {{"time", 3}, {"lon", 4}}, .periodic = {"lon"}};
  bw::Job<Tile> job(options, bw::grid_like(sst, options.resources(), choices));
  job.load([](const bw::Block&) { return Tile(); }, sst.rereadable());

  bw::FieldOutput rise(folder + "/rise.nc", job.decomposition(), sst.dimensions());
  rise.variable<float>("rise");
  bw::map_overlap(job, {sst}, {.depth = {0, 0, 1}}, eastward_rise, rise);

  const bw::Reduction over_time(bw::Statistic::mean, sst.shape(), {0});
  bw::ReducedOutput mean(folder + "/mean.nc", job.decomposition(), over_time, {"", "lat", "lon"});
  mean.file().variable<double>("mean");
  bw::write_reduced(job, sst, over_time, &Tile::mean, mean);

  const auto median = bw::quantile(job, sst, {0.5});
  const auto counts = bw::histogram(job, sst, 4);
  const auto highest = bw::top(job, sst, 1);
  job.name("statistics job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    result.notes["median"] = result.get(median).values().at(0);
    result.notes["first_bin"] = result.get(counts).counts.at(0);
    result.notes["highest"] = result.get(highest).cells().at(0).id;
  });
}
