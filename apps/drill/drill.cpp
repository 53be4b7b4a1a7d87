#include "drill/drill.hpp"

#include <algorithm>
#include <span>

namespace drill {
namespace {

using Word = std::uint64_t;
using Words = std::span<const Word>;

constexpr Word G = 0x9E3779B97F4A7C15;
constexpr Word A = 0xD1342543DE82EF95;
constexpr Word hot_factor = 50;

Word mix(Word x) {
  x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
  x = (x ^ x >> 27) * 0x94D049BB133111EB;
  return x ^ x >> 31;
}

Word weigh(Words words) {
  Word sum = 0;
  for (Word i = 0; i < words.size(); ++i) sum += (2 * i + 1) * words[i];
  return sum;
}

bool is_hot(const Options& options, Word block, Word round) {
  if (options.hot == Hot::none) return false;
  const Word count = options.blocks.product();
  const Word first = options.hot == Hot::fixed ? count / 2 : mix(options.seed + round) % count;
  return (block + count - first) % count < std::max<Word>(1, count / 64);
}

State start(const Options& options, bw::BlockId block) {
  const Word h = mix(options.seed * G + block.value + 1);
  std::vector<Word> s(options.state_bytes / sizeof(Word));
  for (Word i = 0; i < s.size(); ++i) s[i] = (h + i) * G;
  return {h, std::move(s)};
}

void send(const Options& options, const State& state, bw::Outbox<Words>& outbox,
          const bw::Block& block) {
  const Word round = block.iteration() + 1;
  const Word count = options.ghost_bytes / sizeof(Word) *
                     (is_hot(options, block.id().value, round) ? hot_factor : 1);
  for (const bw::BlockId to : outbox.links()) {
    const Word first = mix(state.h + round * G + to.value);
    const std::span<Word> words = outbox.make(to, count);
    for (Word i = 0; i < count; ++i) words[i] = first + i * G;
  }
}

void receive(State& state, const bw::Inbox<Words>& inbox) {
  for (const auto [from, words] : inbox) state.h = mix(state.h ^ weigh(words));
}

void sweep(State& state, Word passes) {
  const Word h = state.h;  // a copy, or every store below might change it
  for (Word pass = 0; pass < passes; ++pass) {
    for (Word& word : state.s) word = word * A + h;
  }
}

bw::Links links_of(const Options& options, const bw::Decomposition& blocks) {
  if (options.ghost_bytes > 0) return bw::Links::adjacent(blocks, bw::Neighbors::faces);
  const auto none = [](bw::BlockId) { return std::vector<bw::BlockId>(); };
  return bw::Links::by_rule(blocks.block_count(), {bw::Bytes::copy_of("none"), none});
}

// What is merged: maps x -> x*p + q, whose composition does not commute.
struct Pair {
  Word p;
  Word q;
};

void fill(const State& state, std::span<Pair> pairs) {
  const Word c = mix(state.h + weigh(state.s));
  for (Word j = 0; j < pairs.size(); ++j) pairs[j] = {mix(c + j) | 1, mix(c - j - 1)};
}

constexpr auto then = [](Pair earlier, Pair later) {
  return Pair{earlier.p * later.p, earlier.q * later.p + later.q};
};

Word digest(std::span<const Pair> pairs) {
  Word sum = 0;
  for (Word j = 0; j < pairs.size(); ++j) sum += (2 * j + 1) * mix(pairs[j].p ^ mix(pairs[j].q));
  return sum;
}

}  // namespace

bw::Merged<Word> declare(bw::Job<State>& job, const Options& options) {
  const std::size_t pairs = options.merge_bytes / sizeof(Pair);

  bw::Merged<Word> merged;
  job.load([options](const bw::Block& block) { return start(options, block.id()); },
           bw::Rereadable{});
  job.repeat(options.rounds, [&] {
    job.exchange<Words>(links_of(options, job.decomposition()), std::bind_front(send, options),
                        &receive);
    job.each([passes = options.passes](State& state) { sweep(state, passes); });
    job.every(options.merge_every, [&] {
      merged = job.merge_arrays<Pair>(pairs, &fill, then, &digest,
                                      {.fill_sets_all = true, .pure = true});
      job.each([merged](State& state, const bw::Block& block) {
        state.h = mix(state.h ^ block.get(merged));
      });
    });
  });
  return merged;
}

}  // namespace drill
