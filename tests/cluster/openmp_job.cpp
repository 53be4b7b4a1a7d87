// Uses OpenMP in main() and then in its callbacks, as any program does that calls TTK.

#include <omp.h>

#include <blockwork/blockwork.hpp>

namespace {

// How many threads really ran a parallel region.
std::int64_t count_threads(int wanted = omp_get_max_threads()) {
  std::int64_t count = 0;
#pragma omp parallel num_threads(wanted) reduction(+ : count)
  ++count;
  return count;
}

}  // namespace

int main(int argc, char** argv) {
  const std::int64_t before = count_threads();
  count_threads(3);
  bw::Job<int> job(argc, argv, {.blocks = 8});
  job.load([] { return 0; }, bw::Rereadable{});
  const auto asked = job.merge([](int&) { return count_threads(3); }, std::plus());
  const auto unasked = job.merge([](int&) { return count_threads(); }, std::plus());
  job.run([&](bw::Result& result) {
    result.notes = {{"before", before},
                    {"asked", result.get(asked)},
                    {"unasked", result.get(unasked)},
                    {"after", count_threads()}};
  });
}
