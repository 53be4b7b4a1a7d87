#pragma once

// A job whose one-word answer changes if anything is lost, repeated or reordered. It is defined in
// docs/spec/drill.md, whose names for its numbers are kept here.

#include <blockwork/blockwork.hpp>
#include <cstdint>
#include <vector>

namespace drill {

enum class Hot : std::uint8_t { none, fixed, moving };

struct Options {
  bw::Coords blocks{4, 8, 8};
  std::int64_t rounds = 20;
  std::uint64_t ghost_bytes = 4096;
  Hot hot = Hot::none;
  std::uint64_t state_bytes = 65536;
  std::uint64_t passes = 1;
  std::int64_t merge_every = 10;
  std::uint64_t merge_bytes = 64;
  std::uint64_t seed = 1;
};

struct State {
  std::uint64_t h = 0;
  std::vector<std::uint64_t> s;
};

// Declares the whole plan on a job over `bw::Grid{.blocks = options.blocks}`. The merge that it
// returns gives D, the answer.
bw::Merged<std::uint64_t> declare(bw::Job<State>& job, const Options& options);

// `blockwork drill`. Throws bw::BadInput or bw::JobFailed.
int main(bw::RunOptions options);

}  // namespace drill
