#include "io/output/folder_displaced.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "io/output/files.hpp"
#include "io/output/folder_rivals.hpp"
#include "io/output/folder_seal.hpp"

namespace bw::io {
namespace {

// The note is the name of an empty file, so it needs no room and is never half written.
constexpr std::string_view note_prefix = "expendable-";

bool is_note(const std::string& name) { return name.starts_with(note_prefix); }

bool is_expendable(const Destination& destination, const fs::path& path, const std::string& note) {
  const OutputListing found(destination, path);
  std::error_code gone;
  return note.find(found.stamp()) != std::string::npos || fs::is_empty(path, gone);
}

void sync_folder_of(const fs::path& target) {
  const Fd around(::open(target.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (around) ::fsync(around.get());
}

}  // namespace

bool put_back(const fs::path& attempt, const fs::path& target) {
  const std::vector<std::string> names = names_in(attempt);
  // Without the note the attempt has been released, and half of a store may have been deleted.
  if (std::ranges::none_of(names, is_note)) return true;
  // If the draft has had the name, then the user or a later writer has vacated it since.
  if (std::ranges::count(names, name_in_attempt) == 0 && !has_withdrawn_draft(attempt)) return true;
  return std::ranges::all_of(names, [&](const std::string& name) {
    if (!name.starts_with(aside_prefix)) return true;
    if (!take_vacant_name(attempt / name, target)) {
      return errno == EEXIST || errno == ENOTEMPTY || errno == ENOENT;
    }
    sync_folder_of(target);
    ::unlink((attempt / name).c_str());  // or it would come back whenever the user removes it
    return true;
  });
}

void note_expendable(const Destination& destination, const fs::path& attempt,
                     const std::string& stamp, const Replacement& replacement) {
  const std::string note = fmt::format("{}{}-{}", note_prefix, stamp, replacement.condemned());
  const OpenFile file(destination, attempt / note, O_WRONLY | O_CREAT);
  sync_directory(destination, attempt);
}

Spared spare_displaced(const Destination& destination, const fs::path& attempt,
                       const fs::path& target) {
  Spared spared;
  const std::vector<std::string> names = names_in(attempt, spared.error);
  const auto note = std::ranges::find_if(names, is_note);
  if (note == names.end()) return spared;
  for (const std::string& name : names) {
    const fs::path path = attempt / name;
    if (is_litter(name) || is_label_file(destination, name) || is_same_file(path, target) ||
        is_expendable(destination, path, *note)) {
      continue;
    }
    // Another launcher may have released the attempt, and deleted half of an earlier store.
    if (::access((attempt / *note).c_str(), F_OK) != 0 && errno == ENOENT) break;
    const fs::path kept = target.parent_path() / name_for_displaced(target);
    if (::rename(path.c_str(), kept.c_str()) != 0) {
      spared.error.assign(errno, std::generic_category());
      continue;
    }
    spared.kept.push_back(kept);
    sync_folder_of(target);
  }
  return spared;
}

bool release_attempt(const Destination& destination, const fs::path& attempt,
                     const fs::path& target) {
  if (!put_back(attempt, target)) return false;
  const Spared spared = spare_displaced(destination, attempt, target);
  for (const fs::path& kept : spared.kept) {
    const std::string line = fmt::format(
        "blockwork: {} had been changed when it was replaced; that version is kept as {}\n",
        destination.path(), kept.native());
    std::fputs(line.c_str(), stderr);
  }
  if (!spared.error) remove_note(attempt);
  return !spared.error;
}

void remove_note(const fs::path& attempt) {
  for (const std::string& name : names_in(attempt)) {
    if (is_note(name)) ::unlink((attempt / name).c_str());
  }
}

}  // namespace bw::io
