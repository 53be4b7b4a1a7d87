#include "runtime/dependency_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "storage/file.hpp"
#include "transport/secret.hpp"

namespace bw {
namespace {

// Begins each entry, so that a reader finds the next one after a damaged one.
constexpr std::string_view mark = "\nblockwork dependency\n";

constexpr std::string_view mark_of_beginning = "blockwork beginning\n";

struct Entry {
  Hash hash;
  Bytes dependency;
};

std::optional<detail::Dependency> dependency_at(const Bytes& rest) try {
  Entry entry;
  Reader in(rest);
  in(entry);
  if (hash_of(entry.dependency) != entry.hash) return std::nullopt;
  return from_bytes<detail::Dependency>(entry.dependency);
} catch (const Malformed&) {
  return std::nullopt;
}

std::string entry_for(const detail::Dependency& dependency) {
  const Bytes bytes = to_bytes(dependency);
  return std::string(to_bytes(Entry{hash_of(bytes), bytes}).text());
}

std::mutex mutex_of_worker;
std::optional<DependencyFile> file_of_worker;

}  // namespace

std::vector<detail::Dependency> DependencyFile::read() const {
  return try_to_read().value_or(std::vector<detail::Dependency>());
}

std::optional<std::vector<detail::Dependency>> DependencyFile::try_to_read() const {
  const std::optional<std::string> text = read_file(path_);
  if (!text && (storage::status_of(path_) || errno != ENOENT)) return std::nullopt;
  const Bytes all = Bytes::copy_of(text.value_or(""));
  std::vector<detail::Dependency> found;
  std::set<detail::Dependency> known;
  for (std::size_t at = 0; (at = all.text().find(mark, at)) != std::string_view::npos;) {
    at += mark.size();
    std::optional<detail::Dependency> one = dependency_at(all.slice(at, all.size() - at));
    if (one && known.insert(*one).second) found.push_back(std::move(*one));
  }
  return found;
}

std::uint64_t DependencyFile::bytes() const {
  std::error_code absent;
  const std::uintmax_t size = fs::file_size(through_held(path_), absent);
  return absent ? 0 : size;
}

void DependencyFile::append(std::span<const detail::Dependency> dependencies) {
  constexpr std::size_t max_unwritten_bytes = 16 << 20;
  for (const detail::Dependency& dependency : dependencies) {
    if (unwritten_.size() > max_unwritten_bytes) break;
    unwritten_.append(mark).append(entry_for(dependency));
  }
  if (unwritten_.empty()) return;
  const Fd file(open(through_held(path_).c_str(),
                     O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600));
  const ssize_t written = file ? write(file.get(), unwritten_.data(), unwritten_.size()) : -1;
  if (written == std::ssize(unwritten_)) unwritten_.clear();
  // Any other error, as of a directory that was deleted, would not pass when the disk works again.
  is_refused_by_disk_ = !unwritten_.empty() && (written >= 0 || errno == ENOSPC ||
                                                errno == EDQUOT || errno == EFBIG || errno == EIO);
}

void DependencyFile::sync() {
  const std::uint64_t size = bytes();
  if (size == synced_bytes_) return;
  const Fd file(open(through_held(path_).c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  const Fd folder(
      open(through_held(path_.parent_path()).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (file && fdatasync(file.get()) == 0 && (synced_bytes_ > 0 || fsync(folder.get()) == 0)) {
    synced_bytes_ = size;
  }
}

std::vector<std::string> DependencyFile::names_of_beginnings() const {
  const std::string prefix = path_.filename().native() + "-begun-";
  std::vector<std::string> names;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(through_held(path_.parent_path()), ignored)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix)) names.push_back(name);
  }
  return names;
}

void DependencyFile::begin() {
  std::error_code ignored;
  fs::remove(through_held(path_), ignored);
  fs::remove(through_held(mark_of_lack()), ignored);
  for (const std::string& name : names_of_beginnings())
    fs::remove(through_held(path_.parent_path() / name), ignored);
  const std::string name =
      fmt::format("{}-begun-{:016x}", path_.filename().native(), random_number());
  unwritten_ = std::string(mark_of_beginning).append(entry_for({name, ""}));
  append({});
  const Fd beside(open(through_held(path_.parent_path() / name).c_str(),
                       O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
}

// A file that is absent or damaged says nothing.
bool DependencyFile::is_from_backup() const {
  const Bytes all = Bytes::copy_of(read_file(path_).value_or(""));
  if (!all.text().starts_with(mark_of_beginning)) return false;
  const std::size_t at = mark_of_beginning.size();
  const std::optional<detail::Dependency> own = dependency_at(all.slice(at, all.size() - at));
  return own && std::ranges::any_of(names_of_beginnings(),
                                    [&](const std::string& name) { return name != own->name; });
}

void DependencyFile::mark_as_lacking() const {
  const Fd file(open(through_held(mark_of_lack()).c_str(),
                     O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  if (file) return;
  // A rename needs no new inode.
  std::error_code ignored;
  for (const std::string& name : names_of_beginnings())
    fs::rename(through_held(path_.parent_path() / name), through_held(mark_of_lack()), ignored);
}

bool DependencyFile::is_marked_as_lacking() const {
  std::error_code ignored;
  return fs::exists(through_held(mark_of_lack()), ignored);
}

void note_dependencies_in(const fs::path& path) { file_of_worker.emplace(path); }

bool write_kept_dependencies() {
  const std::scoped_lock lock(mutex_of_worker);
  if (!file_of_worker) return true;
  file_of_worker->append({});
  return !file_of_worker->is_refused_by_disk();
}

void write_last_dependencies() {
  if (!write_kept_dependencies()) file_of_worker->mark_as_lacking();
}

std::uint64_t bytes_of_noted_dependencies() { return file_of_worker ? file_of_worker->bytes() : 0; }

void detail::note_dependency(const Dependency& dependency) {
  const std::scoped_lock lock(mutex_of_worker);
  if (file_of_worker) file_of_worker->append({&dependency, 1});
}

}  // namespace bw
