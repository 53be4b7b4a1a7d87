#include "runtime/fingerprint.hpp"

#include <fmt/format.h>
#include <link.h>
#include <sys/stat.h>

#include "objects/signed_urls.hpp"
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

struct LoadedObject {
  std::string build_id;  // the linker's hash of it, which costs nothing to read
  bool holds_blockwork = false;
};

// The executable comes first, and then its shared libraries.
std::vector<LoadedObject> loaded_objects() {
  const auto add = [](dl_phdr_info* info, std::size_t, void* objects) {
    LoadedObject& object = static_cast<std::vector<LoadedObject>*>(objects)->emplace_back();
    for (const auto& segment : std::span(info->dlpi_phdr, info->dlpi_phnum)) {
      const std::uintptr_t start = info->dlpi_addr + segment.p_vaddr;
      if (segment.p_type == PT_LOAD) {
        const auto our_code = reinterpret_cast<std::uintptr_t>(&build_id_in);
        object.holds_blockwork |= our_code >= start && our_code < start + segment.p_memsz;
      } else if (segment.p_type == PT_NOTE) {
        // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the loader gives addresses
        object.build_id += build_id_in({reinterpret_cast<const char*>(start), segment.p_memsz});
      }
    }
    return 0;
  };
  std::vector<LoadedObject> objects;
  dl_iterate_phdr(add, &objects);
  return objects;
}

}  // namespace

// Blockwork counts even as a shared library, since messages and saved states have no version.
std::string program_contents() {
  const std::vector<LoadedObject> objects = loaded_objects();
  std::string contents = objects.front().build_id;
  if (contents.empty()) contents = read_file("/proc/self/exe").value_or("");
  for (const LoadedObject& object : objects) {
    if (object.holds_blockwork) contents += object.build_id;
  }
  return contents;
}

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
  std::vector<FileStamp> inspected;
  if (plan.rereadable) {
    for (const auto& [path, stamp] : plan.rereadable->inspected) inspected.push_back(stamp);
  }
  std::vector<std::string> arguments = options.arguments;  // a resume may have new signatures
  for (std::string& word : arguments) word = objects::without_signatures(word);
  return hash_of(to_bytes(fingerprint_of(plan), program_contents(), arguments, options.schedule,
                          input, inspected));
}

}  // namespace bw
