#include "io/inspection.hpp"

#include <sched.h>

#include <algorithm>
#include <deque>

#include "io/forked.hpp"
#include "io/formats/formats.hpp"
#include "io/kernel.hpp"
#include "io/stored_array.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_coordinate_bytes = 4 << 20;

// Opening a NetCDF-4 file takes milliseconds, which for years of daily files is longer than a
// census. On remote storage most of that is waiting, so even a few cores get several processes.
std::size_t count_processes(std::size_t files) {
  constexpr std::int64_t min_files_for_a_process = 2;
  cpu_set_t allowed;
  const int cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
  return std::min<std::int64_t>(divide_up(files, min_files_for_a_process),
                                std::clamp(cores, 8, 32));
}

FileIndex inspect_header(const std::string& path) {
  const std::shared_ptr<const InputFile> file = InputFile::open_and_cache(path);
  if (!file) refuse(path, "cannot be read: No such file or directory");
  if (file->is_directory()) return inspect_zarr(path);
  if (file->size() < 4) refuse(path, "is empty or truncated; copy it again");
  return file->read(0, 3) == "CDF" ? inspect_netcdf_classic(*file) : inspect_netcdf4(*file);
}

// Nothing if it is too large, or cannot be read. That is an error only if someone goes on to use
// it.
std::optional<Bytes> read_coordinate(const std::shared_ptr<const FileIndex>& index,
                                     std::size_t variable) {
  try {
    const StoredArray array(index, variable);
    const std::int64_t bytes = array.shape()[0] * array.strides()[0];
    if (bytes == 0 || std::max(bytes, array.decoded_bytes()) > max_coordinate_bytes) return {};
    const Bytes cells(array.chunk_counts()[0] * array.decoded_bytes());
    for (std::int64_t chunk = 0; chunk < array.chunk_counts()[0]; ++chunk) {
      array.load(chunk, {cells.data() + chunk * array.decoded_bytes(),
                         static_cast<std::size_t>(array.decoded_bytes())});
    }
    return cells.slice(0, bytes);
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

}  // namespace

FileIndex inspect_file(const std::string& path) {
  const auto index = std::make_shared<FileIndex>(inspect_header(path));
  for (std::size_t i = 0; i < index->variables.size(); ++i) {
    if (index->variables[i].dimensions != std::vector{index->variables[i].name}) continue;
    if (const std::optional<Bytes> cells = read_coordinate(index, i)) {
      Storage& storage = index->storage[i];
      storage.chunks = InMemory{*cells};
      storage.chunk_shape = storage.extent = storage.shape;
      storage.codecs.clear();
    }
  }
  return std::move(*index);
}

void CoordinatePool::share(FileIndex& index) {
  for (Storage& storage : index.storage) {
    auto* const memory = std::get_if<InMemory>(&storage.chunks);
    if (memory == nullptr) continue;
    auto known = known_.find(memory->cells.text());
    if (known == known_.end()) {
      const Bytes copy = Bytes::copy_of(memory->cells.text());  // lets go of the message around it
      known = known_.emplace(copy.text(), copy).first;
    }
    memory->cells = known->second;
  }
}

std::vector<FileIndex> inspect_files(std::span<const std::string> paths) {
  using Outcome = std::variant<FileIndex, std::string>;  // or the error
  const std::size_t processes = count_processes(paths.size());
  std::deque<Forked> children;
  for (std::size_t first = 0; first < processes; ++first) {
    children.emplace_back([&](const Forked::Send& send) {
      for (std::size_t i = first; i < paths.size(); i += processes) {
        try {
          send(to_bytes(Outcome(inspect_file(paths[i]))));
        } catch (const BadInput& error) {
          return send(to_bytes(Outcome(std::string(error.what()))));
        }
      }
    });
  }
  CoordinatePool pool;
  std::vector<FileIndex> indexes;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const std::optional<Bytes> bytes = children[i % processes].receive();
    if (!bytes) refuse(paths[i], "is so damaged that reading its header crashed; copy it again");
    auto outcome = from_bytes<Outcome>(*bytes);
    if (const auto* error = std::get_if<std::string>(&outcome)) throw BadInput(*error);
    pool.share(indexes.emplace_back(std::get<FileIndex>(std::move(outcome))));
  }
  return indexes;
}

}  // namespace bw::io
