#include "storage/store/save_marks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdio>

namespace bw::storage {
namespace {

constexpr std::string_view prefix = "saved";

std::string name_of(const SaveMark& mark) {
  return fmt::format("{}-{:016x}-{:016x}-{:016x}-{:016x}", prefix, mark.run.value, mark.version,
                     mark.saves, mark.coordinator);
}

std::optional<SaveMark> mark_named(std::string_view name) {
  constexpr std::size_t digits = 16;
  if (!name.starts_with(prefix) || name.size() != prefix.size() + 4 * (1 + digits))
    return std::nullopt;
  SaveMark mark;
  const char* field = name.data() + prefix.size();
  for (std::uint64_t* value : {&mark.run.value, &mark.version, &mark.saves, &mark.coordinator}) {
    std::from_chars(field + 1, field + 1 + digits, *value, 16);
    field += 1 + digits;
  }
  return name_of(mark) == name ? std::optional(mark) : std::nullopt;
}

Path path_of(const Path& store, const SaveMark& mark) {
  return through_held(store / name_of(mark));
}

bool create(const Path& store, const SaveMark& mark) {
  return static_cast<bool>(File(store / name_of(mark), O_WRONLY | O_CREAT));
}

}  // namespace

std::vector<SaveMark> save_marks(const Path& store) {
  std::vector<SaveMark> marks;
  for (const std::string& name : names_in(store).value_or(std::vector<std::string>())) {
    if (const std::optional<SaveMark> mark = mark_named(name)) marks.push_back(*mark);
  }
  return marks;
}

bool is_marked_beyond(const Path& store, const Record& record) {
  return std::ranges::any_of(save_marks(store),
                             [&](const SaveMark& mark) { return mark.is_ahead_of(record); });
}

void add_save_mark(const Path& store, const Record& record) {
  const std::optional<SaveMark> mark = SaveMark::of(record);
  if (!mark) return;
  if (!is_marked_beyond(store, record)) create(store, *mark);
  sync_directory(store);
}

void drop_save_marks(const Path& store) {
  const std::vector<SaveMark> marks = save_marks(store);
  for (const SaveMark& mark : marks) ::unlink(path_of(store, mark).c_str());
  if (!marks.empty()) sync_directory(store);
}

void MarkWriter::set(const SaveMark& mark) {
  const std::lock_guard lock(wanted_mutex_);
  wanted_ = mark;
}

std::optional<SaveMark> MarkWriter::wanted() {
  const std::lock_guard lock(wanted_mutex_);
  return wanted_;
}

bool MarkWriter::sync() {
  const std::lock_guard lock(disk_mutex_);
  const std::optional<SaveMark> mark = wanted();
  if (!mark || mark == durable_) return true;
  is_path_synced_ = is_path_synced_ || sync_ancestors(store_);
  if (!is_path_synced_ || !write(*mark)) return false;
  durable_ = mark;
  return true;
}

// A rename needs no new inode, and leaves one of the two names after any crash. The launcher may
// have added a later mark, which stays.
bool MarkWriter::write(const SaveMark& mark) const {
  std::vector<SaveMark> older = save_marks(store_);
  std::erase_if(older, [&](const SaveMark& other) {
    return other.run == mark.run && other.version >= mark.version;
  });
  const bool is_renamed = !older.empty() && std::rename(path_of(store_, older.back()).c_str(),
                                                        path_of(store_, mark).c_str()) == 0;
  if (!(is_renamed || create(store_, mark)) || !sync_directory(store_)) return false;
  if (is_renamed) older.pop_back();
  for (const SaveMark& other : older) ::unlink(path_of(store_, other).c_str());
  return true;
}

}  // namespace bw::storage
