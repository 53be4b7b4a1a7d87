#include "job/earlier_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/serialize.hpp>
#include <set>
#include <utility>

#include "base/deadline.hpp"
#include "base/fd.hpp"
#include "base/threads.hpp"
#include "core/hash.hpp"
#include "job/store_hashes.hpp"
#include "objects/client.hpp"
#include "objects/shared.hpp"

namespace bw {
namespace {

// An inode outlasts a rename. One that is used again costs only a needless hash.
using Inode = std::pair<dev_t, ino_t>;
struct Remembered {
  int number = 0;
  std::optional<std::int64_t> modified_ns;  // unless `finish` has added to it
  bool is_seen = true;                      // or else another machine has told of it
};
using WrittenByInode = std::map<Inode, Remembered>;
using WrittenInodes = objects::Shared<WrittenByInode>;

std::atomic<int> outputs_written = 0;
std::atomic<detail::HashNetcdf> netcdf_hasher = nullptr;
thread_local detail::LooseIdentity* loose_identity = nullptr;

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

std::int64_t modified_ns(const struct stat& status) {
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

OutputInode inode_of(const Output& output, const struct stat& status) {
  if (output.was_amended(output.summary())) return {status.st_ino, std::nullopt};
  return {status.st_ino, modified_ns(status)};
}

// It has no stamp yet. The other is its number.
std::optional<std::pair<EarlierOutput, int>> output_around(const std::string& path,
                                                           const WrittenByInode& written) {
  const auto is_written = [&](const std::optional<struct stat>& status) {
    return status && written.contains({status->st_dev, status->st_ino});
  };
  fs::path output = fs::absolute(path);
  std::string array;
  std::optional<struct stat> status = status_of(path);
  if (!is_written(status)) {
    if (!status || !S_ISDIR(status->st_mode)) return std::nullopt;
    if (!output.has_filename()) output = output.parent_path();
    array = output.filename();
    output = output.parent_path();
    status = status_of(output);
    if (!is_written(status)) return std::nullopt;
  }
  const Remembered& one = written.at({status->st_dev, status->st_ino});
  return std::pair(EarlierOutput{output, array, {}, one.modified_ns != modified_ns(*status)},
                   one.number);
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

// Without them, the output is still known by its bytes.
std::optional<detail::OutputHashes> parts_from(
    const std::function<detail::OutputHashes()>& hash) try {
  return hash();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

OutputContents hash_of_store(const std::string& path) {
  detail::Listing listing = detail::list_files(path);
  in_parallel(listing.size(), max_threads, [&](std::size_t i) {
    auto& [name, stamp] = listing[i];
    stamp.version = hash_of_file(path + "/" + name, stamp.bytes);
    stamp.modified_ns = 0;
  });
  return {detail::stamp_of_listing(listing).version,
          parts_from([&] { return hash_zarr(path, listing); })};
}

// To decode a file takes long, and one that only the job has written gets the same bytes again.
OutputContents hash_of_single_file(const EarlierOutput& output) {
  OutputContents contents{hash_of_file(output.path, output.stamp.bytes)};
  if (const detail::HashNetcdf hash = netcdf_hasher; hash != nullptr && output.is_amended)
    contents.parts = parts_from([&] { return hash(output.path); });
  return contents;
}

}  // namespace

std::string describe_rewriting(const std::string& path, const detail::OutputHashes& then,
                               const detail::OutputHashes& now) {
  decltype(then.attributes) differing;
  std::ranges::set_symmetric_difference(then.attributes, now.attributes,
                                        std::inserter(differing, differing.end()));
  std::vector<std::string> names;
  for (const auto& [name, hash] : differing) names.push_back(name.substr(name.starts_with(':')));
  // Equal hashes do not prove that nothing else can be seen in the file.
  return fmt::format(
      "{} has been written again with the same cells, but {}", path,
      names.empty() ? "other bytes" : fmt::format("other attributes ({})", fmt::join(names, ", ")));
}

bool EarlierOutput::has_its_stamp() const try {
  return detail::find_stamps({&path, 1}).front() == stamp;
} catch (const BadInput&) {
  return false;
}

std::optional<OutputContents> EarlierOutput::hash_if_unchanged() const try {
  if (!has_its_stamp()) return std::nullopt;
  const std::optional<struct stat> status = status_of(path);
  if (!status) return std::nullopt;
  const OutputContents hash =
      S_ISDIR(status->st_mode) ? hash_of_store(path) : hash_of_single_file(*this);
  return has_its_stamp() ? std::optional(hash) : std::nullopt;
} catch (const BadInput&) {
  return std::nullopt;
}

OutputInodes inodes_of(const std::vector<std::shared_ptr<Output>>& outputs) {
  OutputInodes inodes;
  for (const std::shared_ptr<Output>& output : outputs) {
    const std::optional<struct stat> status = status_of(output->path());
    inodes.push_back(status ? std::optional(inode_of(*output, *status)) : std::nullopt);
  }
  return inodes;
}

std::vector<int> remember_outputs(const std::vector<std::shared_ptr<Output>>& outputs,
                                  const OutputInodes& at_writer) {
  std::vector<int> numbers(outputs.size());
  for (std::size_t i = 0; i < outputs.size(); ++i) {
    std::optional<struct stat> status = status_of(outputs[i]->path());
    const bool is_seen = status.has_value();
    // A device has another number on each machine, and a rename does not leave it.
    if (!is_seen && i < at_writer.size() && at_writer[i])
      status = status_of((fs::path(".") / outputs[i]->path()).parent_path());
    if (!status) continue;
    const OutputInode inode = is_seen ? inode_of(*outputs[i], *status) : *at_writer[i];
    numbers[i] = ++outputs_written;
    WrittenInodes::with([&](auto& all) {
      // The writer's inode may be of another disk, where one of ours has the same number.
      const Inode key{status->st_dev, inode.number};
      if (is_seen || !all.contains(key) || !all.at(key).is_seen)
        all[key] = {numbers[i], inode.modified_ns, is_seen};
    });
  }
  return numbers;
}

std::vector<std::optional<EarlierOutput>> find_earlier_outputs(
    const Rereadable& input, const std::vector<FileStamp>& present) try {
  std::vector<std::optional<EarlierOutput>> found(present.size());
  const WrittenByInode written = WrittenInodes::with([](const auto& all) { return all; });
  if (written.empty()) return found;
  std::map<std::string, FileStamp> stamps;
  Rereadable within{.checks = input.checks};
  for (std::size_t i = 0; i < found.size(); ++i) {
    const std::size_t files = input.files.size();
    const std::string& path = i < files ? input.files[i] : input.inspected.at(i - files).first;
    const auto around = output_around(path, written);
    if (!around) {
      within.checks.erase(path);
      continue;
    }
    EarlierOutput& output = found[i].emplace(around->first);
    if (!stamps.contains(output.path))
      stamps[output.path] = FileStamp::of({&output.path, 1}).front();
    output.stamp = stamps[output.path];
    within.inspected.emplace_back(path, present[i]);
  }
  // The outputs' stamps must be of the very files that the job has inspected.
  if (!within.inspected.empty()) detail::check_unchanged(within);
  return found;
} catch (const BadInput&) {  // The job itself says what has changed.
  return std::vector<std::optional<EarlierOutput>>(present.size());
}

std::vector<int> detail::numbers_of_earlier_outputs(const std::vector<std::string>& paths) {
  std::vector<int> numbers(paths.size());
  const WrittenByInode written = WrittenInodes::with([](const auto& all) { return all; });
  for (std::size_t i = 0; i < paths.size() && !written.empty(); ++i) {
    if (const auto around = output_around(paths[i], written)) numbers[i] = around->second;
  }
  return numbers;
}

detail::LooseIdentityInForce::LooseIdentityInForce(LooseIdentity* identity)
    : outer_(std::exchange(loose_identity, identity)) {}

detail::LooseIdentityInForce::~LooseIdentityInForce() { loose_identity = outer_; }

detail::LooseIdentity* detail::LooseIdentityInForce::get() { return loose_identity; }

bool detail::gives_cells_their_meaning(std::string_view attribute) {
  static const std::set<std::string_view> names{
      "_FillValue",  "missing_value", "scale_factor", "add_offset",  "_Unsigned",    "_Encoding",
      "dtype",       "valid_min",     "valid_max",    "valid_range", "units",        "calendar",
      "coordinates", "bounds",        "flag_values",  "flag_masks",  "flag_meanings"};
  return names.contains(attribute);
}

void detail::set_netcdf_hasher(HashNetcdf hash) { netcdf_hasher = hash; }

}  // namespace bw
