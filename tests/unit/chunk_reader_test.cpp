#include "io/cache/chunk_reader.hpp"

#include <gmock/gmock.h>
#include <netcdf.h>
#include <unistd.h>

#include <blockwork/io/dataset.hpp>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>

#include "io/reorder.hpp"

namespace bw::io {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t levels = 6, rows = 40, columns = 50;
constexpr std::int64_t chunk_bytes = 20 * columns * sizeof(int);

// A machine with one worker, which runs no callback and keeps what it is asked to send.
struct LoneWorker final : detail::WorkerContext {
  std::span<std::byte> shared_memory() const override { return {}; }
  detail::SpillSpace spill_space() const override { return disk; }
  int workers() const override { return 1; }
  int spare_cores() const override { return 1; }
  std::optional<BlockId> running_block() const override { return std::nullopt; }
  const Decomposition& decomposition() const override { return blocks; }
  const FileStamp* checked_stamp(const std::string&) const override { return nullptr; }
  std::uint32_t epoch() const override { return 1; }
  std::uint16_t machine() const override { return 0; }
  std::uint16_t machine_of(BlockId) const override { return 0; }
  bool has_block(BlockId) const override { return true; }
  detail::Peer peer_on(std::uint16_t other) const override { return {other, 0}; }
  std::span<const BlockId> own_blocks() const override { return {}; }
  void send(detail::Peer, Bytes header, Bytes payload) override {
    if (std::holds_alternative<CellsGiven>(from_bytes<ChunkMessage>(header)))
      answers.push_back(payload);
  }
  bool poll(Duration) override { return false; }
  bool can_poll() const override { return false; }
  Duration failure_timeout() const override { return 1s; }

  Decomposition blocks{{.blocks = 1}};
  detail::SpillSpace disk;
  std::vector<Bytes> answers;
};

class ChunkReaderTest : public testing::Test {
 protected:
  // Each cell holds its own index.
  ChunkReaderTest() {
    int file = 0;
    int variable = 0;
    std::array<int, 3> axes{};
    nc_create(path.c_str(), NC_NETCDF4, &file);
    nc_def_dim(file, "z", levels, &axes[0]);
    nc_def_dim(file, "y", rows, &axes[1]);
    nc_def_dim(file, "x", columns, &axes[2]);
    nc_def_var(file, "u", NC_INT, 3, axes.data(), &variable);
    nc_def_var_chunking(file, variable, NC_CHUNKED,
                        std::array<std::size_t, 3>{1, 20, columns}.data());
    nc_def_var_deflate(file, variable, 1, 1, 1);
    std::vector<int> cells(levels * rows * columns);
    std::iota(cells.begin(), cells.end(), 0);
    nc_put_var_int(file, variable, cells.data());
    nc_close(file);
  }
  ~ChunkReaderTest() override {
    std::filesystem::remove(path);
    std::filesystem::remove(path + ".copy");
  }

  Buffer zeros(std::size_t budget_bytes) {
    const std::size_t bytes = ChunkCache::overhead_bytes + budget_bytes;
    memory.reset(static_cast<std::byte*>(std::calloc(bytes, 1)));
    return {memory.get(), bytes};
  }

  std::int64_t chunks_inflated() const {
    return detail::input_counters().chunks_inflated - inflated_before;
  }

  // Returns how many of its views begin with the right cell.
  static int read(ChunkReader& reader, const Variable& u, const Box& box,
                  ChunkReader::Afterwards afterwards) {
    int right = 0;
    reader.for_each_view(u.layout(), box, afterwards, [&](std::size_t, const ChunkView& view) {
      right += *reinterpret_cast<const int*>(view.first) == index_of(view.box.lower, u.shape());
    });
    return right;
  }

  const std::string path =
      testing::TempDir() + "chunk_reader_" + std::to_string(std::random_device()()) + ".nc";
  std::unique_ptr<std::byte, decltype(&std::free)> memory{nullptr, std::free};
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> disk{std::tmpfile(), std::fclose};
  LoneWorker worker;
  std::int64_t inflated_before = detail::input_counters().chunks_inflated;
};

TEST_F(ChunkReaderTest, ReadersThatShareMemoryGetTheRightCellsUnderAnyBudget) {
  const Variable u = open({path}, "u");
  for (const auto& [budget_chunks, disk_chunks] :
       {std::pair(0, 0), {1, 0}, {3, 0}, {100, 0}, {1, 100}, {3, 4}, {5, 100}}) {
    worker.disk = {fileno(disk.get()), disk_chunks * SpilledChunks::room_for(chunk_bytes)};
    const Buffer shared = zeros(budget_chunks * chunk_bytes);
    const auto read_at_random = [&](unsigned seed) {
      ChunkReader reader(shared, &worker);
      std::mt19937 random(seed);
      for (int turn = 0; turn < 100; ++turn) {
        Box box = u.box();
        for (int axis = 0; axis < 3; ++axis) {
          box.lower[axis] = random() % box.upper[axis];
          box.upper[axis] -= random() % (box.upper[axis] - box.lower[axis]);
        }
        if (turn % 3 == 0) reader.prefetch(u.layout(), box);
        std::vector<ChunkView> views;  // all are pinned at once
        reader.for_each_view(u.layout(), box, ChunkReader::Afterwards(turn % 2),
                             [&](std::size_t, const ChunkView& view) { views.push_back(view); });
        reader.cache().trim();
        std::int64_t right_cells = 0;
        for (const ChunkView& view : views) {
          for_each_row(view.box, [&](const Coords& cell) {
            const auto* row = reinterpret_cast<const int*>(view.at(cell));
            for (std::int64_t i = 0; i < view.box.shape()[2]; ++i) {
              right_cells += row[i] == index_of(cell, u.shape()) + i ? 1 : 0;
            }
          });
        }
        ASSERT_EQ(right_cells, box.cells());
      }
    };
    std::vector<std::jthread> threads;
    for (unsigned seed = 0; seed < 4; ++seed) threads.emplace_back(read_at_random, seed);
  }
}

TEST_F(ChunkReaderTest, GoingThroughAVariableTouchesOnlyWhatOneChunkNeeds) {
  const Variable u = open({path}, "u");
  ChunkReader reader(zeros(100 * chunk_bytes), nullptr);
  reader.for_each_view(u.layout(), u.box(), ChunkReader::Afterwards::release, [](auto...) {});
  EXPECT_LT(reader.cache().extent_bytes(), 2U * chunk_bytes);
}

TEST_F(ChunkReaderTest, ReadingAheadGoesOnWhenRoomIsMade) {
  const Variable u = open({path}, "u");
  ChunkReader reader(zeros(6 * chunk_bytes), &worker);
  reader.prefetch(u.layout(), u.box());
  for (const ChunkPart& part : u.layout().chunks_in(u.box())) {
    while (reader.cache().state(part.chunk) != ChunkCache::State::ready) std::this_thread::yield();
    EXPECT_EQ(read(reader, u, part.box, ChunkReader::Afterwards::release), 1);
  }
  EXPECT_EQ(chunks_inflated(), 2 * levels);
}

TEST_F(ChunkReaderTest, WantedChunksGoToTheDiskAndAreInflatedAgainOnlyIfItFails) {
  const Variable u = open({path}, "u");
  worker.disk = {fileno(disk.get()), 1 << 20};
  ChunkReader reader(zeros(2 * chunk_bytes + 128), &worker);
  for (int pass = 0; pass < 3; ++pass) {
    EXPECT_EQ(read(reader, u, u.box(), ChunkReader::Afterwards::keep), 2 * levels);
  }
  EXPECT_EQ(chunks_inflated(), 2 * levels);
  ASSERT_EQ(ftruncate(fileno(disk.get()), 0), 0);
  EXPECT_EQ(read(reader, u, u.box(), ChunkReader::Afterwards::keep), 2 * levels);
  EXPECT_GT(chunks_inflated(), 2 * levels);
}

TEST_F(ChunkReaderTest, ThoseWhoWaitedForAChunkGetItsErrorAndLaterCallersTryAgain) {
  const auto chunk_of = [](const Variable& u) { return u.layout().chunks_in(u.box())[3].chunk; };
  const Chunk sound = chunk_of(open({path}, "u"));
  const std::string copy = path + ".copy";
  std::filesystem::copy_file(path, copy);
  std::fstream(copy).seekp(sound.array->locate(sound.index).offset) << "damage";
  const Chunk chunk = chunk_of(open({copy}, "u"));
  ChunkCache cache(zeros(10 * chunk_bytes), {}, ChunkReader::find_offered);
  const auto error_since = [&](std::uint64_t version) -> std::string {
    try {
      cache.try_get(chunk, {}, version);
    } catch (const BadInput& error) {
      return error.what();
    }
    return "";
  };
  const std::uint64_t began_at = cache.version();
  const std::string error = error_since(began_at);
  EXPECT_THAT(error, testing::HasSubstr(copy));
  const std::int64_t reads = detail::input_counters().reads;
  EXPECT_EQ(error_since(began_at), error);
  EXPECT_EQ(detail::input_counters().reads, reads);
  EXPECT_EQ(error_since(cache.version()), error);
  EXPECT_GT(detail::input_counters().reads, reads);
}

TEST_F(ChunkReaderTest, ARequestIsAnsweredOnlyIfItLiesWithinAKnownChunk) {
  const Variable u = open({path}, "u");
  ChunkReader reader(zeros(10 * chunk_bytes), &worker);
  const auto answer_to = [&](const CellsWanted& wanted) {
    worker.answers.clear();
    reader.on_message({1, 0}, to_bytes(ChunkMessage(wanted)), {});
    while (worker.answers.empty()) reader.step(/*is_idle=*/true);
    return worker.answers[0];
  };
  // The second chunk's last column, in its last two rows.
  const CellsWanted good{.chunk = {u.layout().segments[0].array->id(), 1},
                         .offset = chunk_bytes - (columns + 1) * 4,
                         .strides = {4, columns * 4},
                         .shape = {1, 2}};
  EXPECT_EQ(answer_to(good), to_bytes(int{39 * columns - 1}, int{40 * columns - 1}));
  const std::vector<std::function<void(CellsWanted&)>> flaws{
      [](CellsWanted& wanted) { ++wanted.chunk.array; },
      [](CellsWanted& wanted) { wanted.chunk.index = 2 * levels; },
      [](CellsWanted& wanted) { ++wanted.offset; },
      [](CellsWanted& wanted) { wanted.offset = -4; },
      [](CellsWanted& wanted) { wanted.shape[0] = INT64_MAX; },
      [](CellsWanted& wanted) { wanted.strides[1] = -chunk_bytes; },
      [](CellsWanted& wanted) { wanted.strides = {4}; }};
  for (const auto& spoil : flaws) {
    CellsWanted wanted = good;
    spoil(wanted);
    EXPECT_TRUE(answer_to(wanted).empty());
  }
}

}  // namespace
}  // namespace bw::io
