#include "launcher/earlier_output.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/serialize.hpp>
#include <set>

#include "base/deadline.hpp"
#include "base/fd.hpp"
#include "base/threads.hpp"
#include "core/hash.hpp"
#include "objects/client.hpp"
#include "objects/shared.hpp"

namespace bw {
namespace {

// An inode outlasts a rename. One that is used again costs only a needless hash.
using Inode = std::pair<dev_t, ino_t>;
using WrittenInodes = objects::Shared<std::set<Inode>>;

constexpr std::size_t max_threads = 8;
constexpr std::int64_t piece_bytes = 4 << 20;

std::optional<struct stat> status_of(const std::string& path) {
  if (objects::is_url(path)) return std::nullopt;
  const auto found = std::make_shared<std::optional<struct stat>>();
  const bool has_answered = call_with_deadline([path, found] {
    if (struct stat status{}; stat(path.c_str(), &status) == 0) *found = status;
  });
  return has_answered ? *found : std::nullopt;
}

std::optional<EarlierOutput> output_around(const std::string& path, const std::set<Inode>& written,
                                           std::map<std::string, FileStamp>& stamps) {
  const auto is_written = [&](const std::optional<struct stat>& status) {
    return status && written.contains({status->st_dev, status->st_ino});
  };
  fs::path output = fs::absolute(path);
  std::string array;
  if (const std::optional<struct stat> status = status_of(path); !is_written(status)) {
    if (!status || !S_ISDIR(status->st_mode)) return std::nullopt;
    if (!output.has_filename()) output = output.parent_path();
    array = output.filename();
    output = output.parent_path();
    if (!is_written(status_of(output))) return std::nullopt;
  }
  if (!stamps.contains(output)) stamps[output] = FileStamp::of({&output.native(), 1}).front();
  return EarlierOutput{output, array, stamps[output]};
}

// Each piece has a deadline of its own, since the whole may take any time. Throws BadInput.
std::uint64_t hash_of_file(const std::string& path, std::int64_t bytes) {
  const auto file = std::make_shared<Fd>();
  std::uint64_t hash = 0;
  for (std::int64_t done = 0; done < bytes; done += piece_bytes) {
    const auto piece = std::make_shared<Bytes>(std::min(piece_bytes, bytes - done));
    wait_for_storage<BadInput>(path, [path, bytes, file, piece] {
      if (!*file) *file = Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
      if (struct stat status{}; fstat(file->get(), &status) != 0 || status.st_size != bytes)
        throw BadInput(path + ": has changed, or cannot be opened");
      for (std::size_t filled = 0; filled < piece->size();) {
        const ssize_t count = read(file->get(), piece->data() + filled, piece->size() - filled);
        if (count < 0 && errno == EINTR) continue;
        if (count <= 0) throw BadInput(path + ": cannot be read to its end");
        filled += count;
      }
    });
    hash = digest_of(to_bytes(hash, digest_of(*piece)));
  }
  return hash;
}

std::uint64_t hash_of_store(const std::string& path) {
  detail::Listing listing = detail::list_files(path);
  in_parallel(listing.size(), max_threads, [&](std::size_t i) {
    auto& [name, stamp] = listing[i];
    stamp.version = hash_of_file(path + "/" + name, stamp.bytes);
    stamp.modified_ns = 0;
  });
  return detail::stamp_of_listing(listing).version;
}

}  // namespace

bool EarlierOutput::has_its_stamp() const try {
  return detail::find_stamps({&path, 1}).front() == stamp;
} catch (const BadInput&) {
  return false;
}

std::optional<std::uint64_t> EarlierOutput::hash_if_unchanged() const try {
  if (!has_its_stamp()) return std::nullopt;
  const std::optional<struct stat> status = status_of(path);
  if (!status) return std::nullopt;
  const std::uint64_t hash =
      S_ISDIR(status->st_mode) ? hash_of_store(path) : hash_of_file(path, stamp.bytes);
  return has_its_stamp() ? std::optional(hash) : std::nullopt;
} catch (const BadInput&) {
  return std::nullopt;
}

void remember_outputs(const detail::Plan& plan) {
  for (const std::shared_ptr<Output>& output : plan.outputs) {
    const std::optional<struct stat> status = status_of(output->path());
    if (status)
      WrittenInodes::with([&](auto& all) { all.emplace(status->st_dev, status->st_ino); });
  }
}

std::vector<std::optional<EarlierOutput>> find_earlier_outputs(
    const Rereadable& input, const std::vector<FileStamp>& present) try {
  std::vector<std::optional<EarlierOutput>> found(present.size());
  const std::set<Inode> written = WrittenInodes::with([](const auto& all) { return all; });
  if (written.empty()) return found;
  std::map<std::string, FileStamp> stamps;
  Rereadable within{.checks = input.checks};
  for (std::size_t i = 0; i < found.size(); ++i) {
    const std::size_t files = input.files.size();
    const std::string& path = i < files ? input.files[i] : input.inspected.at(i - files).first;
    found[i] = output_around(path, written, stamps);
    if (found[i]) within.inspected.emplace_back(path, present[i]);
    if (!found[i]) within.checks.erase(path);
  }
  // The outputs' stamps must be of the very files that the job has inspected.
  if (!within.inspected.empty()) detail::check_unchanged(within);
  return found;
} catch (const BadInput&) {  // The job itself says what has changed.
  return std::vector<std::optional<EarlierOutput>>(present.size());
}

}  // namespace bw
