// Which ways of forking leave GNU OpenMP working in the child? See journal/threads.md.
//   g++ -O2 -std=c++20 -I../../src fork_openmp.cpp ../../src/runtime/thread_pools.cpp -o
//   fork_openmp
//   ./fork_openmp PATH/libgomp.so

#include <dlfcn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <functional>
#include <thread>

#include "runtime/thread_pools.hpp"

namespace {

void* gomp = nullptr;

int count_threads() {
  using Parallel = void(void (*)(void*), void*, unsigned, unsigned);
  std::atomic<int> count = 0;
  const auto region = [](void* data) { ++*static_cast<std::atomic<int>*>(data); };
  reinterpret_cast<Parallel*>(dlsym(gomp, "GOMP_parallel"))(region, &count, 4, 0);
  return count;
}

pid_t fork_and_count() {
  const pid_t child = fork();
  if (child != 0) return child;
  alarm(2);
  _exit(count_threads());
}

void trial(const char* name, const std::function<pid_t()>& start) {
  count_threads();
  const auto before = std::chrono::steady_clock::now();
  const pid_t child = start();
  const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - before;
  int status = 0;
  waitpid(child, &status, 0);
  std::printf("%-20s %s, %.2f ms to fork\n", name,
              WIFEXITED(status) && WEXITSTATUS(status) == 4 ? "4 threads" : "hangs", took.count());
}

}  // namespace

int main(int /*argc*/, char** argv) {
  gomp = dlopen(argv[1], RTLD_NOW);
  trial("plain", fork_and_count);
  trial("pause", [] {
    if (void* pause = dlsym(gomp, "omp_pause_resource_all"))
      reinterpret_cast<int (*)(int)>(pause)(1);
    return fork_and_count();
  });
  trial("from a new thread", [] {
    pid_t child = 0;
    std::thread([&] { child = fork_and_count(); }).join();
    return child;
  });
  trial("pause, or else hide", [] {
    const bw::NoOpenMpPool no_pool;
    return fork_and_count();
  });
}
