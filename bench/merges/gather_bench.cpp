// Gathers a long list and checks it.
//
//   gather_bench BLOCKS MEGABYTES [RUN OPTIONS]

#include <blockwork/blockwork.hpp>

int main(int argc, char** argv) {
  const std::int64_t blocks = std::stol(argv[1]);
  const std::uint64_t each = (std::stoull(argv[2]) << 20) / sizeof(std::uint64_t) / blocks;
  const auto value_at = [](std::uint64_t index) { return index * 0x9E3779B97F4A7C15; };

  bw::Job<int> job(argc, argv, {.blocks = {blocks}});
  job.load([] { return 0; }, bw::Rereadable{});
  const auto gathered = job.gather([=](int&, const bw::Block& block) {
    std::vector<std::uint64_t> list(each);
    for (std::uint64_t i = 0; i < each; ++i) list[i] = value_at(block.id().value * each + i);
    return list;
  });

  const std::vector<std::uint64_t> list = job.run().get(gathered);
  for (std::uint64_t i = 0; i < list.size(); ++i) {
    if (list[i] != value_at(i)) return 1;
  }
  return list.size() == each * blocks ? 0 : 1;
}
