#include "io/inspection.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <zstd.h>

#include <algorithm>
#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/sharing.hpp>
#include <deque>
#include <filesystem>
#include <unordered_map>

#include "base/arithmetic.hpp"
#include "base/deadline.hpp"
#include "base/threads.hpp"
#include "io/coordinates.hpp"
#include "io/forked.hpp"
#include "io/formats/formats.hpp"
#include "io/formats/mitgcm.hpp"
#include "io/formats/zarr_chunks.hpp"
#include "io/input_packings.hpp"
#include "io/missing_values.hpp"
#include "io/references/references.hpp"
#include "io/remote/remote_file.hpp"
#include "io/slow_start.hpp"
#include "io/stored_array.hpp"
#include "objects/client.hpp"
#include "objects/request.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_coordinate_bytes = 4 << 20;
constexpr std::size_t max_threads_for_a_store = 16;
constexpr std::int64_t unknown_header_bytes = 8 << 10;

// Opening a NetCDF-4 file takes milliseconds, which for years of daily files is longer than a
// census. On remote storage most of that is waiting, so even a few cores get several processes.
std::size_t count_processes(std::span<const std::string> paths) {
  constexpr std::int64_t min_files_for_a_process = 2;
  constexpr int max_processes = 32;
  if (std::ranges::any_of(paths, objects::is_url))
    return std::min<std::size_t>(paths.size(), max_processes);
  return std::min<std::int64_t>(divide_up(std::ssize(paths), min_files_for_a_process),
                                std::clamp(usable_cores(), 8, max_processes));
}

FileIndex inspect_netcdf(const InputFile& file) try {
  if (file.size() < 4) refuse(file.path(), "is empty or truncated; copy it again");
  return file.read(0, 3) == "CDF" ? inspect_netcdf_classic(file) : inspect_netcdf4(file);
} catch (const BadInput&) {
  file.check_not_being_written();
  throw;
}

FileIndex inspect_file(const InputFile& file) {
  std::optional<FileIndex> index = inspect_mitgcm(file);
  if (!index) index = inspect_json_references(file);
  return index ? std::move(*index) : inspect_netcdf(file);
}

// Nothing says whether a URL names a file or a store, so the likelier is tried first. A web server
// may answer for a store's directory with a page, or with a refusal.
FileIndex inspect_remote(const std::string& url, std::int64_t first_page_bytes) {
  const bool is_likely_zarr = url.ends_with('/') || (url + "/").find(".zarr/") != std::string::npos;
  if (std::optional<FileIndex> store = is_likely_zarr ? inspect_zarr(url) : std::nullopt)
    return std::move(*store);
  try {
    const auto file =
        url.ends_with('/') ? nullptr : RemoteFile::open_if_present(url, first_page_bytes);
    if (!file) refuse(url, "cannot be read: there is no such object or Zarr store");
    return inspect_file(*file);
  } catch (const BadInput&) {
    try {
      if (std::optional<FileIndex> store = is_likely_zarr ? std::nullopt : inspect_zarr(url))
        return std::move(*store);
    } catch (const objects::Refused&) {  // NOLINT(bugprone-empty-catch): the first error says more
    }
    throw;
  }
}

FileIndex inspect_header(const std::string& path, std::int64_t first_page_bytes) {
  if (std::optional<FileIndex> store = inspect_kept_references(path)) return std::move(*store);
  if (objects::is_url(path)) return inspect_remote(path, first_page_bytes);
  const std::shared_ptr<const InputFile> file = InputFile::open_and_cache(path);
  if (!file) refuse_unknown_scheme(path);
  if (!file) refuse(path, "cannot be read: No such file or directory");
  if (!file->is_directory()) return inspect_file(*file);
  std::optional<FileIndex> store = inspect_zarr(path);
  if (!store) refuse(path, "is a directory, but not a Zarr store; name the files in it");
  return std::move(*store);
}

// Moves the cells into memory, unless they are too large or cannot be read. That is an error only
// if someone goes on to use them.
void read_coordinate(const std::shared_ptr<FileIndex>& index, std::size_t variable) try {
  const StoredArray array(index, variable);
  const std::int64_t bytes = array.shape()[0] * array.strides()[0];
  if (bytes == 0 || std::max(bytes, array.decoded_bytes()) > max_coordinate_bytes) return;
  const std::size_t chunks = array.chunk_counts()[0];
  const std::size_t chunk_bytes = array.decoded_bytes();
  const Bytes cells(chunks * chunk_bytes);
  std::vector<std::pair<std::string, FileStamp>> sources(chunks);
  in_parallel(chunks, array.is_remote() ? max_threads_for_a_store : 1, [&](std::size_t chunk) {
    const auto file = array.load(static_cast<std::int64_t>(chunk),
                                 {cells.data() + chunk * chunk_bytes, chunk_bytes});
    if (file && !array.is_in_one_file()) sources[chunk] = {file->path(), file->stamp()};
  });
  Storage& storage = index->storage[variable];
  if (const auto* zarr = std::get_if<ZarrChunks>(&storage.chunks)) {
    std::map<std::string, std::optional<FileStamp>> files(sources.begin(), sources.end());
    files.erase("");
    // A shard may be there without any chunk in it.
    for (const std::string& key :
         zarr->shards ? std::vector<std::string>() : zarr_keys(storage, max_coordinate_bytes)) {
      files.try_emplace(storage.directory + "/" + key);
    }
    storage.metadata.insert(storage.metadata.end(), files.begin(), files.end());
  }
  if (const auto* referenced = std::get_if<ReferencedChunks>(&storage.chunks)) {
    for (const auto& [path, version] : referenced->files)
      storage.metadata.emplace_back(path, version.stamp);
  }
  storage.chunks = InMemory{cells.slice(0, bytes)};
  storage.chunk_shape = storage.extent = storage.shape;
  storage.codecs.clear();
} catch (const BadInput&) {  // NOLINT(bugprone-empty-catch)
}

// The formats have chosen the axes by their names, before they knew the coordinates. Where those
// choose others, the names are swapped, which moves no cell, since all those axes have length 1.
void leave_out_surplus_axes(VariableInfo& variable, std::span<const VariableInfo> others) {
  const std::vector<int> surplus = surplus_axes(variable);
  if (surplus.empty()) return;
  const std::vector<int> better = surplus_axes(variable, others);
  std::vector<int> to_keep;
  std::vector<int> to_drop;
  std::ranges::set_difference(surplus, better, std::back_inserter(to_keep));
  std::ranges::set_difference(better, surplus, std::back_inserter(to_drop));
  for (std::size_t i = 0; i < to_drop.size(); ++i) {
    std::swap(variable.dimensions[to_keep[i]], variable.dimensions[to_drop[i]]);
  }
  std::string named = variable.text("coordinates");
  for (const int axis : surplus) named += (named.empty() ? "" : " ") + variable.dimensions[axis];
  variable.attributes["coordinates"] = {.type = DataType::text, .text = named};
  variable.dimensions = without_axes(variable.dimensions, surplus);
  variable.shape = without_axes(variable.shape, surplus);
}

// Adds the 1-D coordinates and the digests to the header of one of so many `files`.
FileIndex completed(FileIndex header, std::size_t files) {
  const auto index = std::make_shared<FileIndex>(std::move(header));
  for (VariableInfo& variable : index->variables) {
    variable.type = meant_type(variable);
    leave_out_surplus_axes(variable, index->variables);
  }
  const std::size_t threads = objects::is_url(index->path) ? max_threads_for_a_store : 1;
  in_parallel(index->variables.size(), threads, [&](std::size_t i) {
    const VariableInfo& variable = index->variables[i];
    Storage& storage = index->storage[i];
    reserve_for_tiles(storage);
    const bool is_axis = variable.dimensions == std::vector{variable.name};
    if (is_axis || may_be_time(index->variables, variable)) read_coordinate(index, i);
    storage.is_auxiliary_coordinate = is_auxiliary_coordinate(*index, variable);
    if (holds_labels(*index, variable)) {
      storage.digest = digest_of_stored_labels(*index, i);
    } else if (is_axis || storage.is_auxiliary_coordinate) {
      storage.digest = digest_of(index, i, files);
    }
  });
  return std::move(*index);
}

// Thousands of files mostly have the same coordinates, of which this keeps one copy.
class CoordinatePool {
 public:
  void share(FileIndex& index) {
    for (Storage& storage : index.storage) {
      auto* const memory = std::get_if<InMemory>(&storage.chunks);
      if (memory == nullptr) continue;
      auto known = known_.find(memory->cells.text());
      if (known == known_.end()) {
        const Bytes copy =
            Bytes::copy_of(memory->cells.text());  // lets go of the message around it
        known = known_.emplace(copy.text(), copy).first;
      }
      memory->cells = known->second;
    }
  }

 private:
  std::unordered_map<std::string_view, Bytes> known_;
};

struct Failure {
  std::string message;
  bool is_bad_input = false;
};
using Outcome = std::variant<FileIndex, Failure>;

// Of the current exception. Any other ending of the child counts as a crash.
[[noreturn]] void send_failure(const Forked::Send& send) {
  try {
    throw;
  } catch (const BadInput& error) {
    send(to_bytes(Outcome(Failure{error.what(), true})));
  } catch (const JobFailed& error) {
    send(to_bytes(Outcome(Failure{error.what(), false})));
  } catch (...) {  // NOLINT(bugprone-empty-catch)
  }
  _exit(1);
}

FileIndex receive_index(Forked& child, const std::string& path) {
  auto outcome = from_bytes<Outcome>(child.receive_header_of(path));
  if (const auto* failure = std::get_if<Failure>(&outcome)) {
    if (failure->is_bad_input) throw BadInput(failure->message);
    throw JobFailed(failure->message);
  }
  return std::get<FileIndex>(std::move(outcome));
}

std::vector<FileIndex> inspect_here(std::span<const std::string> paths, std::size_t files) {
  const std::size_t processes = count_processes(paths);
  std::deque<Forked> children;
  for (std::size_t first = 0; first < processes; ++first) {
    children.emplace_back([&, first](const Forked::Send& send) {
      try {
        // The cells that come with the header of an object are fetched again by the job. So each
        // file gets the first page that would have suited the one before it.
        std::int64_t page_bytes =
            files > 1 ? unknown_header_bytes : RemoteFile::max_first_page_bytes;
        for (std::size_t i = first; i < paths.size(); i += processes) {
          FileIndex index = completed(inspect_header(paths[i], page_bytes), files);
          const std::int64_t size = index.version.stamp.bytes;
          page_bytes = RemoteFile::usual_first_page_bytes(size);
          // A file that fits that page is taken whole, since its coordinates may follow its cells.
          if (page_bytes < size) page_bytes = classic_header_bytes(index).value_or(page_bytes);
          send(to_bytes(Outcome(std::move(index))));
        }
      } catch (...) {
        send_failure(send);
      }
    });
  }
  CoordinatePool pool;
  std::vector<FileIndex> indexes;
  constexpr std::size_t many_files = 200;
  SlowStart progress;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    pool.share(indexes.emplace_back(receive_index(children[i % processes], paths[i])));
    if (paths.size() > many_files)
      progress.show("read the headers of {} of {} files", i + 1, paths.size());
  }
  return indexes;
}

// Divides a list of files into parts for bw::share_work. There are few parts, since every machine
// asks the ledger about each.
class Parts {
 public:
  Parts(std::span<const std::string> paths, std::size_t min_files)
      : paths_(paths), count_(std::clamp<std::size_t>(paths.size() / min_files, 1, max_parts)) {}

  std::vector<Bytes> share(std::string_view kind, auto compute) const {
    return share_work(topic(kind), count_, [&](std::size_t part) {
      const std::size_t first = paths_.size() * part / count_;
      return compute(paths_.subspan(first, paths_.size() * (part + 1) / count_ - first));
    });
  }

 private:
  static constexpr std::size_t max_parts = 16;

  // The name under which the work is shared. A machine that has other files under the same paths
  // must not take this index for theirs, so the name includes the times of a few files. If those
  // happen to agree, the workers find out when they open the files.
  Bytes topic(std::string_view kind) const {
    constexpr std::size_t max_samples = 4;
    std::vector<std::string> names{std::string(kind)};
    std::vector<std::int64_t> times;
    std::error_code ignored;
    for (const std::string& path : paths_) {
      names.insert(names.end(),
                   {path, objects::is_url(path) ? "" : std::filesystem::absolute(path, ignored)});
    }
    const std::size_t samples = std::min(paths_.size(), max_samples);
    for (std::size_t i = 0; i < samples; ++i) {
      const std::string& path =
          paths_[(paths_.size() - 1) * i / std::max<std::size_t>(samples - 1, 1)];
      times.push_back(std::filesystem::last_write_time(path, ignored).time_since_epoch().count());
    }
    return to_bytes(names, times);
  }

  std::span<const std::string> paths_;
  std::size_t count_;
};

std::vector<FileIndex> inspect_files(std::span<const std::string> paths, std::uint64_t opening,
                                     std::size_t files) {
  if (!has_several_hosts()) return inspect_here(paths, files);
  constexpr std::size_t min_files_in_a_part = 64;
  const auto inspect = [&](auto some) { return compress(to_bytes(inspect_here(some, files))); };
  CoordinatePool pool;
  std::vector<FileIndex> indexes;
  const std::string kind = "index " + std::to_string(opening);
  for (const Bytes& part : Parts(paths, min_files_in_a_part).share(kind, inspect)) {
    for (FileIndex& index : from_bytes<std::vector<FileIndex>>(decompress(part))) {
      // If this machine sees the very inode that was inspected, it need not read all of it again.
      const FileVersion& version = index.version;
      if (version.inode != FileStamp() && version.inode != version.stamp)
        detail::remember_contents(version.inode, version.stamp);
      pool.share(indexes.emplace_back(std::move(index)));
    }
  }
  return indexes;
}

// Without their paths. They are all local, or all URLs.
std::vector<ListedFile> versions_of(std::span<const std::string> paths) {
  std::vector<ListedFile> files(paths.size());
  if (!objects::is_url(paths[0])) {
    for (std::size_t i = 0; const std::optional<FileStamp>& stamp : detail::find_stamps(paths)) {
      files[i].stamp = stamp.value_or(files[i].stamp);
      ++i;
    }
    return files;
  }
  std::vector<std::optional<objects::Object>> found = objects::Client().find_listed(paths);
  in_parallel(paths.size(), 8 * max_threads_for_a_store, [&](std::size_t i) {
    const auto object = found[i] ? found[i] : objects::Client().head(paths[i]);
    if (object) files[i] = {"", FileStamp::of_object(object->bytes, object->etag), object->etag};
  });
  return files;
}

}  // namespace

Bytes compress(const Bytes& bytes) {
  const Bytes packed(ZSTD_compressBound(bytes.size()));
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 3);
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();
  return packed.slice(0, size);
}

Bytes decompress(const Bytes& packed) {
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  Bytes bytes(size < ZSTD_CONTENTSIZE_ERROR ? size : 0);
  if (ZSTD_decompress(bytes.data(), bytes.size(), packed.data(), packed.size()) != size) {
    throw Malformed("the index of the input that another machine made is damaged");
  }
  return bytes;
}

FileIndex with_coordinates(FileIndex header) { return completed(std::move(header), 1); }

FileIndex inspect_listed(const InputFile& file) {
  return completed(inspect_netcdf(file), SIZE_MAX);
}

Opening::Opening(std::size_t files, OutsideValidRange outside) : files_(files), outside_(outside) {
  static std::atomic<std::uint64_t> openings = 0;
  number_ = ++openings;  // the same on all machines, as they run one program
}

std::vector<std::shared_ptr<const FileIndex>> Opening::inspect(
    std::span<const std::string> paths) const {
  std::vector<std::shared_ptr<const FileIndex>> indexes;
  for (FileIndex& index : inspect_files(paths, number_, files_)) {
    index.opening = number_;
    note_packings_of(index);
    settle_valid_ranges(index, outside_);
    indexes.push_back(std::make_shared<const FileIndex>(std::move(index)));
  }
  return indexes;
}

std::vector<DataFile> open_files(std::span<const ListedFile> files, OutsideValidRange outside) {
  if (files.empty()) throw BadInput("a dataset needs at least one file");
  std::map<std::string_view, std::size_t> places;
  std::vector<std::string> distinct;
  for (const ListedFile& file : files) {
    if (places.emplace(file.path, distinct.size()).second) distinct.push_back(file.path);
  }
  const auto indexes = Opening(distinct.size(), outside).inspect(distinct);
  std::vector<DataFile> opened;
  for (const ListedFile& file : files) opened.emplace_back(indexes[places.at(file.path)]);
  return opened;
}

void find_versions(std::span<ListedFile> files) {
  std::vector<std::string> paths;
  for (const ListedFile& file : files) {
    if (!file.is_known()) paths.push_back(file.path);
  }
  if (paths.empty()) return;
  constexpr std::size_t min_files_in_a_part = 4096;
  const auto look = [](auto some) { return compress(to_bytes(versions_of(some))); };
  auto next = files.begin();
  for (const Bytes& part : Parts(paths, min_files_in_a_part).share("versions", look)) {
    for (ListedFile& found : from_bytes<std::vector<ListedFile>>(decompress(part))) {
      next = std::ranges::find(next, files.end(), false, &ListedFile::is_known);
      next->stamp = found.stamp;
      next++->etag = std::move(found.etag);
    }
  }
}

std::vector<Bytes> look_once(std::string_view kind, std::span<const std::string> paths,
                             const std::function<Bytes(const std::string&)>& look) {
  if (paths.empty()) return {};
  const auto look_at = [&](auto some) {
    std::vector<Bytes> found;
    std::ranges::transform(some, std::back_inserter(found), look);
    return compress(to_bytes(found));
  };
  std::vector<Bytes> all;
  for (const Bytes& part : Parts(paths, 1).share(kind, look_at)) {
    std::ranges::move(from_bytes<std::vector<Bytes>>(decompress(part)), std::back_inserter(all));
  }
  return all;
}

}  // namespace bw::io
