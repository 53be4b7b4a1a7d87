#include <fstream>
#include <string>

#include "target.hpp"

// Writes the seeds into the corpus, which is the last argument. Given a file instead, libFuzzer
// replays it, and the writes come to nothing.
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  const std::string corpus = (*argv)[*argc - 1];
  int count = 0;
  for (const bw::Bytes& seed : bw::fuzz::seeds()) {
    BW_REQUIRE(bw::fuzz::parse(seed));  // or the fuzzer would only ever see the first check
    std::ofstream(corpus + "/seed-" + std::to_string(count++), std::ios::binary) << seed.text();
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  bw::fuzz::parse(bw::Bytes::copy_of({data, size}));
  return 0;
}
