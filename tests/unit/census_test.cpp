// The census's parts by themselves. tests/cluster/ checks the whole against the reference.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <blockwork/serialize.hpp>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>
#include <set>

#include "census/analysis/stages.hpp"
#include "census/analysis/stencils.hpp"
#include "census/input/input.hpp"
#include "census/input/synthetic.hpp"
#include "census/kernel.hpp"
#include "census/layout.hpp"
#include "census/output/writers.hpp"
#include "layout/placement.hpp"
#include "runtime/input.hpp"

namespace census {
namespace {

TEST(CensusStencils, MomentsSurviveAMeanFarGreaterThanSigma) {
  Moments moments;
  for (int row = 0; row < 1000; ++row) {
    alignas(64) std::array<float, 64 + lanes> w;
    w.fill(-0.0F);
    for (int i = row % 7; i < row % 7 + 50; ++i) w[i] = 8'000'000.0F + static_cast<float>(i % 2);
    PendingW pending{w.data(), nullptr, 64, 50};
    add_moments(pending, moments);
  }
  EXPECT_EQ(moments.count, 50'000);
  EXPECT_NEAR(moments.squares / moments.count, 0.25, 1e-12);
}

// Only has a shape.
class Chunked : public Source {
 public:
  Chunked(const bw::Coords& shape, const bw::Coords& chunk_shape)
      : ocean_(make_synthetic(shape, 1)), chunk_shape_(chunk_shape) {}

  const Axes& axes() const override { return ocean_->axes(); }
  bw::Coords chunk_shape() const override { return chunk_shape_; }
  std::unique_ptr<Reader> open(const bw::Box&, std::int64_t) override { return nullptr; }

 private:
  std::unique_ptr<Source> ocean_;
  bw::Coords chunk_shape_;
};

constexpr bw::Resources ample{.machines = 4, .workers = 4, .memory_bytes = 1ULL << 40};
const bw::Coords full_size{1024, 42, 2400, 3600};
const std::array<bw::Coords, 4> usual_chunks{
    {{1, 1, 1, 1}, {1, 1, 2400, 3600}, {1, 7, 800, 1200}, {57, 1, 134, 200}}};

TEST(CensusLayout, NoWindowOrBatchEndsInsideAChunk) {
  for (const bw::Coords& chunk : usual_chunks) {
    for (const auto& blocks :
         {std::optional<bw::Coords>(), {{1024, 1, 8, 8}}, {{1, 1, 8, 8}}, {{341, 2, 3, 5}}}) {
      const Layout layout = choose_layout(Chunked(full_size, chunk), {}, {blocks}, ample);
      const bw::Decomposition first(layout.grid);
      EXPECT_EQ(layout.grid.blocks, blocks.value_or(layout.grid.blocks));
      EXPECT_EQ(layout.hints.windows_at_once, 0);  // one for each core
      EXPECT_TRUE(layout.hints.cuts.empty());
      EXPECT_GE(first.window_count(), 2);
      for (std::int64_t window = 0; window < first.window_count() - 1; ++window) {
        EXPECT_EQ(first.in_window(window).window_bounds().upper[time_axis] % chunk[time_axis], 0);
      }
      EXPECT_TRUE(layout.batches == 1 || layout.batch_levels % chunk[depth_axis] == 0);
    }
  }
}

TEST(CensusLayout, MemoryDoesNotGrowWithTheSnapshots) {
  for (const bw::Coords& chunk : std::span(usual_chunks).first(3)) {
    const auto bytes_for = [&](std::int64_t snapshots) {
      const Chunked source({snapshots, 42, 2400, 3600}, chunk);
      return choose_layout(source, {}, {{{snapshots, 1, 8, 8}}}, ample).memory_bytes;
    };
    EXPECT_EQ(bytes_for(16), bytes_for(1024));
  }
}

TEST(CensusLayout, ShrinksToFitTheMemory) {
  for (const bw::Coords& chunk : usual_chunks) {
    // Chunks are decoded whole, so those that span levels or snapshots need more.
    const std::uint64_t least = chunk[time_axis] > 1 ? 12'000 : chunk[depth_axis] > 1 ? 2000 : 600;
    for (const std::uint64_t megabytes : {least, 3 * least, std::uint64_t{32'000}}) {
      const bw::Resources host{.workers = 16, .memory_bytes = megabytes << 20};
      EXPECT_LE(choose_layout(Chunked(full_size, chunk), {}, {}, host).memory_bytes,
                host.memory_bytes);
    }
  }
}

TEST(CensusLayout, ThatOfALongRecordDoesNotDependOnTheMachines) {
  for (const bw::Coords& chunk : std::span(usual_chunks).first(3)) {
    for (const auto& blocks : {std::optional<bw::Coords>(), {{1024, 1, 8, 8}}}) {
      const auto layout_on = [&](int machines) {
        return choose_layout(Chunked(full_size, chunk), {}, {blocks},
                             {.machines = machines,
                              .workers = 8,
                              .memory_bytes = 16ULL << 30,
                              .over_network = true});
      };
      const Layout few = layout_on(2);
      const Layout many = layout_on(100);
      EXPECT_EQ(bw::Decomposition(few.grid).window_count(), 1024);
      EXPECT_EQ(bw::to_bytes(few.grid, few.batch_levels),
                bw::to_bytes(many.grid, many.batch_levels));
    }
  }
}

TEST(CensusLayout, AWindowHasManySnapshotsIfTheyAreTiny) {
  const Chunked source({100'000, 1, 32, 64}, {1, 1, 1, 1});
  EXPECT_LT(bw::Decomposition(choose_layout(source, {}, {}, ample).grid).window_count(), 1000);
}

TEST(CensusLayout, OnlyALargeWindowIsSharedByManyMachines) {
  const auto team_for = [](const bw::Coords& cells) {
    const bw::Resources cluster{
        .machines = 256, .workers = 1, .memory_bytes = 3ULL << 30, .over_network = true};
    return choose_layout(Chunked(cells, {1, 1, 1, 1}), {}, {{{4, 1, 8, 8}}}, cluster)
        .hints.machines_per_window;
  };
  EXPECT_EQ(team_for({4, 2, 256, 512}), 8);
  EXPECT_EQ(team_for({4, 42, 2400, 3600}), 64);
}

TEST(CensusLayout, WorkersThatShareACoreShareAWindow) {
  const bw::Resources cluster{.machines = 256,
                              .workers = 16,
                              .memory_bytes = 3ULL << 30,
                              .over_network = true,
                              .workers_per_core = 16};
  const Chunked source(full_size, {1, 1, 1, 1});
  EXPECT_LT(choose_layout(source, {}, {{{1024, 1, 8, 8}}}, cluster).memory_bytes, 600 << 20);
}

TEST(CensusLayout, WithLessMemoryWorkersAndThenMachinesShareAWindow) {
  const auto sharing_with = [](std::uint64_t megabytes) {
    const bw::Resources cluster{.machines = 8, .workers = 4, .memory_bytes = megabytes << 20};
    const bw::SlideHints hints =
        choose_layout(Chunked(full_size, {1, 1, 1, 1}), {}, {}, cluster).hints;
    return std::pair(hints.windows_at_once, hints.machines_per_window);
  };
  EXPECT_EQ(sharing_with(8000), std::pair(0U, 1U));
  EXPECT_EQ(sharing_with(700), std::pair(1U, 1U));
  EXPECT_EQ(sharing_with(200), std::pair(1U, 3U));
}

TEST(CensusLayout, SegmentsBeginWithChunksThatAreLongerThanAWindow) {
  const Chunked source({150, 2, 600, 900}, {57, 1, 134, 200});
  EXPECT_EQ(choose_layout(source, {}, {.window_snapshots = 1}, ample).hints.cuts,
            (std::vector<std::int64_t>{0, 57, 114}));
}

TEST(CensusLayout, SaysWhatItNeedsAndWhenItReadsChunksAgain) {
  const auto choose = [](const bw::Coords& chunk, std::uint64_t megabytes) {
    return choose_layout(Chunked(full_size, chunk), {}, {},
                         {.workers = 16, .memory_bytes = megabytes << 20});
  };
  const auto figure_in = [](const std::string& text) {
    return std::stoull(text.substr(text.find("--memory ") + 9));
  };
  for (const bw::Coords& chunk : usual_chunks) {
    try {
      choose(chunk, 50);
      ADD_FAILURE() << "it was not refused";
    } catch (const bw::BadInput& refusal) {
      EXPECT_THROW(choose(chunk, figure_in(refusal.what()) - 2), bw::BadInput);
      const std::string warning = choose(chunk, figure_in(refusal.what())).warning;
      EXPECT_TRUE(chunk[time_axis] == 1 || !warning.empty());
      if (warning.empty()) continue;
      EXPECT_EQ(choose(chunk, figure_in(warning)).warning, "");
    }
    EXPECT_EQ(choose(chunk, 32'000).warning, "");
  }
}

TEST(CensusStages, OnlyALayerThatIsLargeAgainstItsBlockIsSplit) {
  const bw::Coords standard{16, 16, 1024, 2048};
  EXPECT_TRUE(Stages::choose(standard, {16, 1, 8, 8}, 8).single);
  EXPECT_FALSE(Stages::choose(standard, {1, 1, 64, 64}, 8).single);
  for (const std::int64_t smooth : {48, 65, 66, 200, 10'000}) {
    for (const std::int64_t cut : {1, 8, 1024}) {
      const Stages stages = Stages::choose(standard, {16, 1, cut, cut}, smooth);
      const std::int64_t last_passes = smooth - stages.early_swaps * stages.ghost_width;
      EXPECT_LE(stages.ghost_width,
                std::max<std::int64_t>(std::min<std::int64_t>(512 / cut, 17), 4));
      EXPECT_GE(last_passes, 0);
      EXPECT_LT(last_passes, stages.ghost_width);
    }
  }
}

TEST(CensusInput, AFileThatChangesAfterItWasLoadedIsNoticed) {
  const std::string path = fmt::format("{}census-{}.nc", testing::TempDir(), getpid());
  write_field(*make_synthetic({1, 1, 8, 8}, 1), SynthGrid::rectilinear, 0, 1, path);
  const std::unique_ptr<Source> source = open_input({path}, {}).source;
  bw::detail::Plan plan(bw::Grid{.blocks = 1});
  plan.rereadable = source->rereadable();
  source->open({{0, 0, 0, 0}, {1, 1, 8, 8}}, 0)->read(0, {0, 0, 8, 8});
  EXPECT_NO_THROW(bw::check_inspected_input(plan));
  std::ofstream(path, std::ios::app).put(0);
  EXPECT_THROW(bw::check_inspected_input(plan), bw::BadInput);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace census
