// A worker is a fork, so it is too late to preload anything. Instead, the slots through which its
// libraries call the C library are pointed at the hooks.

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstring>

#include "open_log.hpp"

namespace bw::open_log {
namespace {

// The loader gives addresses as numbers.
template <class T>
T* at_address(std::uintptr_t address) {
  return reinterpret_cast<T*>(address);  // NOLINT(performance-no-int-to-ptr)
}

const ElfW(Phdr) * segment_with(const dl_phdr_info& object, std::uintptr_t address, unsigned type) {
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    const std::uintptr_t offset = address - object.dlpi_addr - segment.p_vaddr;
    if (segment.p_type == type && offset < segment.p_memsz) return &segment;
  }
  return nullptr;
}

void redirect_slot(const dl_phdr_info& object, std::uintptr_t slot, const Hook& hook,
                   bool is_lazy) {
  const auto* segment = segment_with(object, slot, PT_LOAD);
  if (segment == nullptr || (segment->p_flags & PF_W) == 0) return;
  // Until its first call, a lazy slot points into its own library. Any other value is left alone.
  void*& target = *at_address<void*>(slot);
  const bool is_unbound =
      is_lazy && segment_with(object, reinterpret_cast<std::uintptr_t>(target), PT_LOAD) != nullptr;
  if (target != hook.real && !is_unbound) return;

  // The loader has protected the whole pages of this segment.
  const auto page_bytes = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const std::uintptr_t page = slot / page_bytes * page_bytes;
  const bool is_protected = segment_with(object, page + page_bytes - 1, PT_GNU_RELRO) != nullptr;
  if (is_protected && mprotect(at_address<void>(page), page_bytes, PROT_READ | PROT_WRITE) != 0)
    return;
  target = hook.ours;
  if (is_protected) mprotect(at_address<void>(page), page_bytes, PROT_READ);
}

void redirect_object(const dl_phdr_info& object, const ElfW(Dyn) * entries) {
  std::uintptr_t values[DT_NUM] = {};
  for (const auto* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag >= 0 && entry->d_tag < DT_NUM) values[entry->d_tag] = entry->d_un.d_val;
  }
  const auto address_of = [&](int tag) {  // the loader relocates it only where it can write
    return values[tag] < object.dlpi_addr ? values[tag] + object.dlpi_addr : values[tag];
  };
  const auto redirect_table = [&](int tag, std::size_t bytes) {
    const auto* table = at_address<const ElfW(Rela)>(address_of(tag));
    for (const auto& relocation : std::span(table, bytes / sizeof *table)) {
      const std::size_t index = ELF64_R_SYM(relocation.r_info);
      if (index == 0) continue;
      const auto& symbol = at_address<const ElfW(Sym)>(address_of(DT_SYMTAB))[index];
      if (symbol.st_shndx != SHN_UNDEF) continue;
      const char* name = at_address<const char>(address_of(DT_STRTAB) + symbol.st_name);
      for (const Hook& hook : hooks()) {
        if (name[0] != hook.name[0] || hook.real == nullptr || std::strcmp(name, hook.name) != 0)
          continue;
        redirect_slot(object, object.dlpi_addr + relocation.r_offset, hook, tag == DT_JMPREL);
      }
    }
  };
  if (values[DT_PLTREL] == DT_RELA) redirect_table(DT_JMPREL, values[DT_PLTRELSZ]);
  redirect_table(DT_RELA, values[DT_RELASZ]);
}

// Python reports what it opens by itself, and the engine's files are no input. A library that the
// user has preloaded may itself be what the hooks call.
bool is_passed_over(const dl_phdr_info& object) {
  for (const char* part : {"/libpython", "/blockwork/_", "/libblockwork"}) {
    if (std::strstr(object.dlpi_name, part) != nullptr) return true;
  }
  for (const Hook& hook : hooks()) {
    if (segment_with(object, reinterpret_cast<std::uintptr_t>(hook.real), PT_LOAD) != nullptr)
      return true;
  }
  return object.dlpi_name[0] == 0;
}

unsigned long long loads_seen = 0;

}  // namespace
}  // namespace bw::open_log

// A script has a log only while it computes, and its workers inherit the hooks from it.
extern "C" __attribute__((visibility("default"))) void blockwork_use_log(const char* text) {
  using namespace bw::open_log;
  if (programs_symbol(__func__) != nullptr) return;  // it was preloaded, for another job's log
  use_log(text);
  loads_seen = 0;
}

// Call it again whenever a library may have been loaded. That is cheap if none has.
extern "C" __attribute__((visibility("default"))) void blockwork_redirect_opens() {
  using namespace bw::open_log;
  static std::size_t inherited_objects = 0;  // the launcher compares those
  if (loads_seen == 0) {
    if (programs_symbol(__func__) != nullptr) return;  // it was preloaded after all
    for (Hook& hook : hooks()) hook.real = programs_symbol(hook.name);
  }
  struct Progress {
    unsigned long long loads = 0;
    std::size_t objects = 0;
  } progress;
  const auto redirect = [](dl_phdr_info* object, std::size_t, void* given) {
    auto& [loads, objects] = *static_cast<Progress*>(given);
    loads = object->dlpi_adds;
    if (loads == loads_seen) return 1;
    if (++objects > inherited_objects && loads_seen > 0) note_library(object->dlpi_name);
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_DYNAMIC || is_passed_over(*object)) continue;
      redirect_object(*object, at_address<const ElfW(Dyn)>(object->dlpi_addr + segment.p_vaddr));
    }
    return 0;
  };
  dl_iterate_phdr(redirect, &progress);
  if (loads_seen == 0) inherited_objects = progress.objects;
  loads_seen = progress.loads;
}
