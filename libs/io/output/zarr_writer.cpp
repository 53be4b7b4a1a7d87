// A store is put together in a directory of its own, which gets its metadata last and is then
// renamed. A reader must never see a partial store, since Zarr reads a missing chunk as fill values
// without any error.

#include "io/output/zarr_writer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <fstream>
#include <mutex>
#include <set>

#include "base/task_pool.hpp"
#include "io/output/compression.hpp"
#include "io/output/zarr_metadata.hpp"

namespace bw::io {
namespace {

using nlohmann::json;

// Returns the job that wrote the store at `path`, or nothing if there is no store that a job has
// written.
std::optional<std::string> job_of_store(const fs::path& path) {
  const json group = json::parse(std::ifstream(path / "zarr.json"), nullptr, false);
  const json::json_pointer where(fmt::format("/attributes/{}", job_attribute));
  if (!group.is_object() || !group.contains(where) || !group[where].is_string()) return {};
  return group[where];
}

bool may_replace(const fs::path& path) {
  std::error_code error;
  return !exists(path, error) || (is_directory(path, error) && fs::is_empty(path, error)) ||
         job_of_store(path);
}

constexpr const char* not_ours = "it exists and is not an earlier job's output; remove it";

class ZarrWriter final : public ArrayWriter {
 public:
  ZarrWriter(const Destination& destination, DatasetDescription description)
      : destination_(destination),
        description_(std::move(description)),
        root_(temporary_prefix(destination.path(), destination.writer_tag()) + random_word() +
              ".part") {
    destination_.check(::mkdir(root_.c_str(), 0777) == 0);
  }

  ~ZarrWriter() override {
    std::error_code ignored;
    remove_all(root_, ignored);
  }

  void write_chunk(std::size_t array, const Shape& position, const Bytes& encoded) override {
    write_file(place_of(array, position), encoded.text());
  }

  // The staged file stays, since another writer may have to begin again.
  void adopt_chunk(std::size_t array, const Shape& position, const fs::path& staged) override {
    const fs::path place = place_of(array, position);
    if (::link(staged.c_str(), place.c_str()) == 0) return;
    if (errno != ENOENT) {  // some file systems have no hard links
      std::error_code error;
      if (!copy_file(staged, place, error)) destination_.fail(error.message());
      return OpenFile(destination_, place, O_RDONLY).sync();
    }
    if (job_of_store(destination_.path()) != destination_.context().job) {
      destination_.fail(fmt::format(
          "{} is missing; to compute it again: blockwork resume --from-start", staged.string()));
    }
    is_published_already_ = true;
  }

  void publish(std::int64_t rows) override {
    if (is_published_already_) return;
    json arrays = json::object();
    TaskPool pool;
    for (std::size_t index = 0; index < description_.arrays.size(); ++index) {
      ArrayDescription array = description_.arrays[index];
      if (description_.is_table) array.shape = {rows};
      if (array.chunk.empty()) {
        array.chunk = array.shape;
        pool.add([this, index] { write_whole(index); });
      }
      const std::string text = as_text(arrays[array.name] = array_metadata(array));
      pool.add([this, text, name = array.name] { write_file(made(name) / "zarr.json", text); });
    }
    pool.wait_for_all();
    for (const fs::path& dir : directories_) {
      pool.add([this, dir] { sync_directory(destination_, root_ / dir); });
    }
    write_file(root_ / "zarr.json", as_text(group_metadata(description_.attributes,
                                                           destination_.context().job, arrays)));
    pool.wait_for_all();
    sync_directory(destination_, root_);
    take_name();
  }

 private:
  static std::string as_text(const json& metadata) {
    return metadata.dump(1, ' ', false, json::error_handler_t::replace);
  }

  void write_whole(std::size_t index) {
    const ArrayDescription& array = description_.arrays[index];
    const bool is_text = array.type.kind == ElementType::Kind::text;
    const Bytes values = is_text ? text_chunk(array) : array.values;
    write_chunk(index, Shape(array.shape.size()),
                blosc_encode({values.data(), values.size()}, is_text ? 1 : array.type.bytes));
  }

  void write_file(const fs::path& path, std::string_view contents) const {
    const OpenFile file(destination_, path, O_WRONLY | O_CREAT | O_EXCL);
    file.write(0, contents);
    file.sync();
  }

  // Where a chunk's file goes. Its key has no slashes, since with those most chunks would need a
  // directory of their own to be made and synced.
  fs::path place_of(std::size_t array, const Shape& position) {
    std::string key = "c";
    for (const std::int64_t index : position) key += fmt::format(".{}", index);
    return made(description_.arrays[array].name) / key;
  }

  // Never makes the root again: if another writer has removed it, this one must fail.
  fs::path made(const fs::path& dir) {
    const std::lock_guard lock(mutex_);
    if (!directories_.contains(dir)) {
      destination_.check(::mkdir((root_ / dir).c_str(), 0777) == 0);
      directories_.insert(dir);
    }
    return root_ / dir;
  }

  // An earlier store ends up under the temporary name, and is removed with that.
  void take_name() const {
    const fs::path target = behind_links(destination_.path());
    if (::rename(root_.c_str(), target.c_str()) != 0) {
      destination_.check(errno == ENOTEMPTY || errno == EEXIST);
      if (!may_replace(target)) destination_.fail(not_ours);
      if (::renameat2(AT_FDCWD, root_.c_str(), AT_FDCWD, target.c_str(), RENAME_EXCHANGE) != 0) {
        const fs::path aside = root_.string() + ".old";  // the file system cannot exchange names
        destination_.check(::access(root_.c_str(), F_OK) == 0 &&
                           ::rename(target.c_str(), aside.c_str()) == 0 &&
                           ::rename(root_.c_str(), target.c_str()) == 0);
      }
    }
    sync_directory(destination_, absolute(target).parent_path());
  }

  const Destination& destination_;
  const DatasetDescription description_;
  const fs::path root_;
  std::mutex mutex_;
  std::set<fs::path> directories_;  // under the root; guarded by `mutex_`
  // The staged chunks have been cleaned up after this job's store was published.
  std::atomic<bool> is_published_already_ = false;
};

}  // namespace

std::unique_ptr<ArrayWriter> open_zarr_writer(const Destination& destination,
                                              DatasetDescription description) {
  return std::make_unique<ZarrWriter>(destination, std::move(description));
}

void check_zarr_writable(const std::string& path) {
  const auto refuse = [&](const std::string& reason) {
    throw BadInput(fmt::format("cannot write {}: {}, or choose another path", path, reason));
  };
  if (!may_replace(path)) refuse(not_ours);
  const std::string trial = temporary_prefix(path, random_word());
  if (::mkdir(trial.c_str(), 0777) != 0) {
    refuse(std::generic_category().message(errno) + "; see to that");
  }
  ::rmdir(trial.c_str());
}

}  // namespace bw::io
