// Merges two values of 2.25 GiB each, hands the result back, and checks every word of it.

#include <blockwork/blockwork.hpp>

namespace {

using Words = std::vector<std::uint64_t>;
constexpr std::size_t word_count = std::size_t{9} << 25;

Words value_of(bool& /*right*/, const bw::Block& block) {
  Words words(word_count);
  for (std::size_t i = 0; i < word_count; ++i) words[i] = (block.id().value + 1) * i;
  return words;
}

void combine(Words& earlier, const Words& later) {
  for (std::size_t i = 0; i < word_count; ++i) earlier[i] += later[i] << 32;
}

bool is_right(const Words& words) {
  std::size_t i = 0;
  while (i < words.size() && words[i] == i + (2 * i << 32)) ++i;
  return i == word_count;
}

}  // namespace

int main(int argc, char** argv) {
  bw::Job<bool> job(argc, argv, {.blocks = {2}});
  job.load([] { return false; }, bw::Rereadable{});
  const auto merged = job.merge(value_of, combine);
  job.each([=](bool& right, const bw::Block& block) { right = is_right(block.get(merged)); });
  const auto all_right = job.merge([](bool right) { return right; }, std::logical_and());
  const bw::Result result = job.run();
  return result.get(all_right) && is_right(result.get(merged)) ? 0 : 1;
}
