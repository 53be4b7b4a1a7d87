#include "runtime/thread_pools.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string>

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming): the ELF ABI's name
extern "C" void* __tls_get_addr(void* module_and_offset);

// This finds an OpenMP that is linked into the program itself, and so has no file of its own.
extern "C" [[gnu::weak, gnu::visibility("default")]] int omp_pause_resource_all(int kind);

namespace bw {
namespace {

struct Library {
  const char* variable;  // by which a user chooses its number of threads
  const char* get;
  const char* set;
};

// NumPy's and SciPy's wheels rename the functions of their copies of OpenBLAS.
constexpr std::array libraries{
    Library{"OMP_NUM_THREADS", "omp_get_max_threads", "omp_set_num_threads"},
    Library{"OPENBLAS_NUM_THREADS", "openblas_get_num_threads", "openblas_set_num_threads"},
    Library{"OPENBLAS_NUM_THREADS", "openblas_get_num_threads64_", "openblas_set_num_threads64_"},
    Library{"OPENBLAS_NUM_THREADS", "scipy_openblas_get_num_threads",
            "scipy_openblas_set_num_threads"},
    Library{"OPENBLAS_NUM_THREADS", "scipy_openblas_get_num_threads64_",
            "scipy_openblas_set_num_threads64_"},
    Library{"MKL_NUM_THREADS", "MKL_Get_Max_Threads", "MKL_Set_Num_Threads"},
    Library{"FLEXIBLAS_NUM_THREADS", "flexiblas_get_num_threads", "flexiblas_set_num_threads"},
};

constexpr const char* pause_function = "omp_pause_resource_all";
constexpr int omp_pause_soft = 1;

// A shared library that is loaded already. Python loads them privately, and a process may have
// several copies of one, so each must be asked for its functions by itself.
class Loaded {
 public:
  explicit Loaded(const char* path) : handle_(dlopen(path, RTLD_LAZY | RTLD_NOLOAD)) {}
  Loaded(const Loaded&) = delete;
  ~Loaded() {
    if (handle_ != nullptr) dlclose(handle_);
  }

  // Null if neither it nor a library that it needs has such a function.
  template <class Function>
  Function* find(const char* name) const {
    return handle_ == nullptr ? nullptr : reinterpret_cast<Function*>(dlsym(handle_, name));
  }

  // The calling thread's, or null if it has none.
  std::byte* thread_local_storage() const {
    std::array<std::size_t, 2> module_and_offset{};
    void* storage = nullptr;
    if (dlinfo(handle_, RTLD_DI_TLS_MODID, module_and_offset.data()) != 0) return nullptr;
    if (module_and_offset[0] == 0) return nullptr;
    __tls_get_addr(module_and_offset.data());  // until then the loader may not have noted the place
    dlinfo(handle_, RTLD_DI_TLS_DATA, static_cast<void*>(&storage));
    return static_cast<std::byte*>(storage);
  }

 private:
  void* handle_;
};

const char* file_name(const dl_phdr_info& library) {
  const char* slash = std::strrchr(library.dlpi_name, '/');
  return slash != nullptr ? slash + 1 : library.dlpi_name;
}

// Those that may have a pool. Asking each of the hundreds that an interpreter loads would be slow.
std::vector<dl_phdr_info> threaded_libraries() {
  const auto add = [](dl_phdr_info* info, std::size_t /*size*/, void* found) {
    for (const char* part : {"omp", "blas", "mkl"}) {
      if (std::strstr(file_name(*info), part) == nullptr) continue;
      static_cast<std::vector<dl_phdr_info>*>(found)->push_back(*info);
      break;
    }
    return 0;
  };
  std::vector<dl_phdr_info> found;
  dl_iterate_phdr(add, &found);
  return found;
}

bool is_set(const char* variable) { return std::getenv(variable) != nullptr; }

// A build that has no pool of its own uses that of OpenMP, and must pass the limit on to it.
int* limit_of_openblas(const Loaded& loaded, const Library& library, int present) {
  constexpr int has_own_pool = 1;
  std::string name = library.get;
  const std::string_view counts = "openblas_get_num_threads";
  if (name.find(counts) == std::string::npos) return nullptr;
  name.replace(name.find(counts), counts.size(), "openblas_get_parallel");
  auto* kind = loaded.find<int()>(name.c_str());
  int* limit = loaded.find<int>("blas_cpu_number");
  return kind != nullptr && kind() == has_own_pool && limit != nullptr && *limit == present
             ? limit
             : nullptr;
}

}  // namespace

// No limit is above the one that the pool was made for, so it has threads enough.
void ThreadLimits::Limit::set(int threads) const {
  if (variable == nullptr) return setter(threads);
  *variable = threads;
}

ThreadLimits::ThreadLimits(int threads) {
  if (is_set("OMP_NUM_THREADS")) return;  // which all of them read
  for (const dl_phdr_info& info : threaded_libraries()) {
    const Loaded loaded(info.dlpi_name);
    for (const Library& library : libraries) {
      auto* get = loaded.find<int()>(library.get);
      auto* set = loaded.find<void(int)>(library.set);
      if (get == nullptr || set == nullptr || is_set(library.variable) || get() <= threads)
        continue;
      limits_.push_back({set, limit_of_openblas(loaded, library, get()), get()});
      limits_.back().set(threads);
    }
  }
}

ThreadLimits::~ThreadLimits() {
  for (const Limit& limit : limits_) limit.set(limit.before);
}

NoOpenMpPool::NoOpenMpPool() {
  hide_pools_that_cannot_stop();
  if (omp_pause_resource_all != nullptr) omp_pause_resource_all(omp_pause_soft);
  for (const dl_phdr_info& info : threaded_libraries()) {
    if (auto* pause = Loaded(info.dlpi_name).find<int(int)>(pause_function)) pause(omp_pause_soft);
  }
}

NoOpenMpPool::~NoOpenMpPool() {
  for (const HiddenPool& pool : hidden_) std::ranges::copy(pool.before, pool.storage);
}

// Pausing came with GCC 9, but RHEL 8 and many wheels have an older GNU OpenMP. It keeps its pool
// in thread-local storage, so it starts a new pool if that is as a new thread would find it.
void NoOpenMpPool::hide_pools_that_cannot_stop() {
  for (const dl_phdr_info& info : threaded_libraries()) {
    if (std::strstr(file_name(info), "libgomp") == nullptr) continue;
    const Loaded gomp(info.dlpi_name);
    auto* get = gomp.find<int()>("omp_get_max_threads");
    auto* set = gomp.find<void(int)>("omp_set_num_threads");
    if (get == nullptr || set == nullptr || gomp.find<int(int)>(pause_function) != nullptr)
      continue;

    const std::span segments(info.dlpi_phdr, info.dlpi_phnum);
    const auto segment = std::ranges::find(segments, PT_TLS, &ElfW(Phdr)::p_type);
    std::byte* storage = gomp.thread_local_storage();
    if (storage == nullptr || segment == segments.end()) continue;
    const int limit = get();
    hidden_.push_back({storage, {storage, storage + segment->p_memsz}});
    std::memset(storage, 0, segment->p_memsz);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the loader gives addresses
    const auto* image = reinterpret_cast<const void*>(info.dlpi_addr + segment->p_vaddr);
    std::memcpy(storage, image, segment->p_filesz);
    set(limit);
  }
}

}  // namespace bw
