// Each block seeks its own word in a file that main() has opened, again and again, and the job
// reports how many words were another's. Linked as an analyst's job is, to the shared library.
//
//   reader_job FILE    which holds the 64-bit words 0, 1, ... 64

#include <unistd.h>

#include <blockwork/blockwork.hpp>
#include <cstdio>

int main(int argc, char** argv) {
  bw::Job<int> job(argc, argv, {.blocks = 64});
  const int file = fileno(std::fopen(job.options().arguments.at(0).c_str(), "rb"));
  const auto next_word = [file] {
    std::int64_t word = -1;
    return read(file, &word, sizeof word) == sizeof word ? word : -1;
  };
  lseek(file, 64 * sizeof(std::int64_t), SEEK_SET);

  job.load([=](const bw::Block& block) {
    static const bool starts_where_main_left_it = next_word() == 64;
    int wrong = starts_where_main_left_it ? 0 : 1;
    for (int tries = 0; tries < 100; ++tries) {
      lseek(file, static_cast<off_t>(block.id().value * sizeof(std::int64_t)), SEEK_SET);
      wrong += next_word() == block.id().value ? 0 : 1;
    }
    return wrong;
  });
  const auto wrong = job.merge([](int count) { return count; }, std::plus());
  job.name("reader job");
  job.self_contained();
  job.run([&](bw::Result& result) { result.notes["wrong"] = std::int64_t{result.get(wrong)}; });
}
