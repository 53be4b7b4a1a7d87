#include "runtime/fingerprint.hpp"

#include <fmt/format.h>
#include <link.h>
#include <sys/stat.h>

#include "protocol/plan_checks.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

std::string build_id_in(std::string_view notes) {
  const auto padded = [](std::size_t size) { return (size + 3) / 4 * 4; };
  while (notes.size() >= sizeof(ElfW(Nhdr))) {
    ElfW(Nhdr) note;
    std::memcpy(&note, notes.data(), sizeof note);
    const std::size_t start = sizeof note + padded(note.n_namesz);
    if (start + padded(note.n_descsz) > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID) return std::string(notes.substr(start, note.n_descsz));
    notes.remove_prefix(start + padded(note.n_descsz));
  }
  return "";
}

// The linker's hash of the executable, which costs nothing to read; failing that, the whole file.
std::string program_contents() {
  std::string id;
  const auto search_first_object = [](dl_phdr_info* object, std::size_t, void* found) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_NOTE) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the loader gives addresses
      const auto* notes = reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr);
      *static_cast<std::string*>(found) += build_id_in({notes, segment.p_memsz});
    }
    return 1;
  };
  dl_iterate_phdr(search_first_object, &id);
  return id.empty() ? read_file("/proc/self/exe").value_or("") : id;
}

}  // namespace

Hash stamp_of_input(const detail::Plan& plan) {
  std::vector<std::int64_t> stamps;
  for (const std::string& file : plan.rereadable.value_or(Rereadable{}).files) {
    struct stat about {};
    if (stat(file.c_str(), &about) != 0) {
      throw BadInput(fmt::format("cannot read the input {}: {}", file, std::strerror(errno)));
    }
    stamps.insert(stamps.end(), {about.st_size, about.st_mtim.tv_sec, about.st_mtim.tv_nsec});
  }
  return hash_of(to_bytes(stamps));
}

Hash fingerprint_of_job(const detail::Plan& plan, const RunOptions& options, Hash input) {
  return hash_of(to_bytes(fingerprint_of(plan), program_contents(), options.arguments,
                          options.schedule, input));
}

}  // namespace bw
