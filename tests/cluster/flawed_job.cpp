// One job, with the flaw that its argument names.

#include <unistd.h>

#include <blockwork/blockwork.hpp>
#include <thread>
#include <unordered_map>

namespace {

using Counts = std::unordered_map<int, int>;

struct Tile {
  std::int64_t sum = 0;
  std::int64_t scratch = 0;  // not saved
  Counts counts;
  void serialize(auto& archive) { archive(sum, counts); }
};

// Where a whole number lies beside a real one, the bytes alone look like a rounded double.
struct Mixed {
  std::int32_t count = 0;
  float total = 0;
};

struct Forgetful {
  std::int64_t sum = 0;
  std::int64_t pairs = 0;  // not saved
  void serialize(auto& archive) { archive(sum); }
};

void declare_loop(bw::Job<Tile>& job, const std::string& flaw) {
  job.exchange<std::int64_t>(  // step 1
      bw::Links::adjacent(job.decomposition(), bw::Neighbors::faces),
      [=](Tile& tile, bw::Outbox<std::int64_t>& outbox, const bw::Block& block) {
        const bool errs = flaw == "send" && block.id().value == 3;
        for (const bw::BlockId to : outbox.links()) outbox.send(to, errs ? getpid() : tile.sum);
        tile.scratch = 7;
      },
      [](Tile& tile, bw::Inbox<std::int64_t>& inbox) {
        for (const auto [from, sum] : inbox) tile.sum += sum % 1000;
        ++tile.counts[static_cast<int>(tile.sum % 5)];
      });
  job.each([=](Tile& tile, const bw::Block& block) {  // step 2
    static std::int64_t calls = 0;
    if (flaw == "static") tile.sum += ++calls;
    if (flaw == "unsaved" && block.id().value == 4) tile.sum += tile.scratch;
    if (block.id().value != 5 || block.iteration() != 2) return;
    if (flaw == "each") tile.sum += getpid();
    if (flaw == "slow-block") std::this_thread::sleep_for(std::chrono::seconds(2));
    if (flaw == "throws") throw std::runtime_error("</script><b>no</b>");
  });
}

// Step 3.
void declare_merge(bw::Job<Tile>& job, const std::string& flaw) {
  const auto real = [](Tile& tile) { return 1 / (3.0 + static_cast<double>(tile.sum)); };
  if (flaw == "mean") {
    job.merge(real, [](double a, double b) { return (a + b) / 2; });
  } else if (flaw == "rounding") {
    job.merge(real, std::plus());
  } else if (flaw == "combine") {
    job.merge(real, [](double a, double b) { return a + b + std::rand(); });
  } else if (flaw == "later") {
    job.merge(real, [](double a, double b) { return b += a, a; });
  } else if (flaw == "mixed") {
    job.merge(
        [](Tile&) {
          return Mixed{1, 1};
        },
        [](Mixed a, Mixed b) {
          return Mixed{a.count - b.count, a.total + b.total};
        });
  } else if (flaw == "array") {
    job.merge_arrays<float>(
        4, [=](Tile& tile, std::span<float> all) { std::ranges::fill(all, real(tile)); },
        std::minus());
  } else if (flaw == "value") {
    job.merge([](Tile& tile) { return Forgetful{tile.sum}; },
              [](Forgetful a, Forgetful b) {
                return Forgetful{a.sum + b.sum + a.pairs, a.pairs + 1};
              });
  } else {
    job.merge([](Tile& tile) { return tile.counts; },
              [](Counts& earlier, const Counts& later) {
                for (const auto& [key, count] : later) earlier[key] += count;
              });
  }
}

}  // namespace

int main(int argc, char** argv) {
  bw::Job<Tile> job(argc, argv, {.blocks = 16});
  job.name("flawed job");
  const std::string flaw = job.options().arguments.at(0);
  job.load([=](const bw::Block& block) {
    return Tile{flaw == "load" && block.id().value == 9 ? getpid() : block.id().value};
  });
  job.repeat(4, [&] { declare_loop(job, flaw); });
  declare_merge(job, flaw);
  job.run();
}
