// What the chunk reader keeps for a whole process, and what becomes of that in a fork.

#include <pthread.h>
#include <sys/mman.h>

#include "io/cache/chunk_reader.hpp"

namespace bw::io {
namespace {

// For a process that is no worker. Only as much of it is touched as is needed.
constexpr std::size_t private_budget_bytes = 512 << 20;

struct ProcessState {
  std::mutex mutex;
  std::atomic<ChunkReader*> reader;  // never destroyed: a thread of its may hang in a read
  std::multimap<std::uint64_t, std::weak_ptr<const StoredArray>> offered;
  std::size_t next_sweep_size = 64;
};

ProcessState& process() {
  static ProcessState& state = *new ProcessState();
  return state;
}

void start_afresh_in_child() {
  if (ChunkReader* parents = process().reader.exchange(nullptr)) parents->cache().abandon();
  process().mutex.unlock();
}

[[maybe_unused]] const int hooks = [] {
  detail::InputService::install(
      []() -> detail::InputService& { return ChunkReader::of_this_process(); });
  return pthread_atfork([] { process().mutex.lock(); }, [] { process().mutex.unlock(); },
                        start_afresh_in_child);
}();

// Makes do with less under a limit on address space.
Buffer map_private_memory() {
  for (std::size_t budget = private_budget_bytes;; budget /= 4) {
    const std::size_t bytes = ChunkCache::overhead_bytes + budget;
    void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory != MAP_FAILED) return {static_cast<std::byte*>(memory), bytes};
    if (budget == 0) throw std::bad_alloc();
  }
}

}  // namespace

ChunkReader& ChunkReader::of_this_process() {
  ProcessState& state = process();
  if (ChunkReader* reader = state.reader) return *reader;
  const std::lock_guard lock(state.mutex);
  if (state.reader == nullptr) {
    detail::WorkerContext* worker = detail::WorkerContext::current();
    const Buffer shared = worker != nullptr ? worker->shared_memory() : Buffer();
    state.reader = new ChunkReader(shared.empty() ? map_private_memory() : shared, worker);
  }
  return *state.reader;
}

void ChunkReader::clear_private_cache() {
  ChunkReader* reader = process().reader;
  if (reader != nullptr && reader->worker_ == nullptr) reader->cache().clear();
}

void ChunkReader::offer(const std::shared_ptr<const StoredArray>& array) {
  ProcessState& state = process();
  const std::lock_guard lock(state.mutex);
  state.offered.emplace(array->id(), array);
  if (state.offered.size() < state.next_sweep_size) return;
  std::erase_if(state.offered, [](const auto& entry) { return entry.second.expired(); });
  state.next_sweep_size = 2 * state.offered.size() + 64;
}

std::shared_ptr<const StoredArray> ChunkReader::find_offered(std::uint64_t id) {
  ProcessState& state = process();
  const std::lock_guard lock(state.mutex);
  for (auto [at, end] = state.offered.equal_range(id); at != end; ++at) {
    if (std::shared_ptr<const StoredArray> array = at->second.lock()) return array;
  }
  return nullptr;
}

}  // namespace bw::io
