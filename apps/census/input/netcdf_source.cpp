#include "census/input/netcdf_source.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "census/input/netcdf_axes.hpp"
#include "census/input/netcdf_variable.hpp"

namespace census {
namespace {

struct InputFile {
  std::string path;
  std::int64_t first_snapshot = 0;
  std::vector<Axis> stored;
  Components<Storage> storages;
  Components<Encoding> encodings;
};

// Reads from one file, which it opens in the way that is first needed.
class FileReader {
 public:
  explicit FileReader(const InputFile& file) : file_(file) {}
  FileReader(const FileReader&) = delete;
  FileReader& operator=(const FileReader&) = delete;
  ~FileReader() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  const InputFile& file() const { return file_; }

  // `box` is one snapshot, counted from the file's first.
  bw::Bytes read(int component, const bw::Box& box) {
    const Storage& storage = file_.storages[component];
    bw::Bytes cells(box.cells() * file_.encodings[component].cell_bytes());
    if (storage.kind == Storage::Kind::plain) {
      read_plain(storage, box, cells.data());
    } else {
      read_opaque(storage, box, cells.data());
    }
    return cells;
  }

 private:
  void read_plain(const Storage& storage, const bw::Box& box, std::byte* out) {
    const bw::Coords& strides = storage.strides;
    const std::int64_t row_bytes = box.shape()[x_axis] * strides[x_axis];
    const std::int64_t rows_at_once = row_bytes == strides[y_axis] ? box.shape()[y_axis] : 1;
    const std::int64_t start = storage.offset + box.lower[time_axis] * strides[time_axis] +
                               box.lower[x_axis] * strides[x_axis];
    for (std::int64_t k = box.lower[depth_axis]; k < box.upper[depth_axis]; ++k) {
      for (std::int64_t j = box.lower[y_axis]; j < box.upper[y_axis]; j += rows_at_once) {
        read_at(start + k * strides[depth_axis] + j * strides[y_axis], rows_at_once * row_bytes,
                out);
        out += rows_at_once * row_bytes;
      }
    }
  }

  void read_at(std::int64_t offset, std::int64_t bytes, std::byte* out) {
    if (descriptor_ < 0) descriptor_ = open(file_.path.c_str(), O_RDONLY | O_CLOEXEC);
    for (std::int64_t done = 0; done < bytes;) {
      const ssize_t got =
          descriptor_ < 0 ? -1 : pread(descriptor_, out + done, bytes - done, offset + done);
      if (got < 0 && errno == EINTR) continue;
      if (got <= 0) {
        throw bw::BadInput(fmt::format("{}: cannot be read: {}", file_.path,
                                       got == 0 ? "it is truncated" : std::strerror(errno)));
      }
      done += got;
    }
  }

  void read_opaque(const Storage& storage, const bw::Box& box, std::byte* out) {
    if (!library_) library_.emplace(file_.path);
    std::vector<std::size_t> start;
    std::vector<std::size_t> count;
    for (const Axis axis : file_.stored) {
      start.push_back(box.lower[axis]);
      count.push_back(box.shape()[axis]);
    }
    library_->check(nc_get_vara(library_->id(), storage.variable, start.data(), count.data(), out));
  }

  const InputFile& file_;
  int descriptor_ = -1;
  std::optional<NetcdfFile> library_;
};

class NetcdfSource : public Source {
 public:
  NetcdfSource(const std::vector<std::string>& paths, const Components<std::string>& names) {
    for (const std::string& path : paths) add(path, names);
    if (axes_.snapshots == 0) {
      throw bw::BadInput(
          fmt::format("{}: holds no snapshots, as its time axis is empty", paths[0]));
    }
  }

  const Axes& axes() const override { return axes_; }
  bw::Coords grain() const override { return files_[0].storages[0].grain; }
  const Components<Encoding>& encodings(std::int64_t snapshot) const override {
    return file_of(snapshot).encodings;
  }

  std::vector<Velocities> read(const bw::Box& box) override {
    std::vector<Velocities> snapshots;
    for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
      const InputFile& file = file_of(t);
      if (!reader_ || &reader_->file() != &file) reader_.emplace(file);
      bw::Box part = box;
      part.lower[time_axis] = t - file.first_snapshot;
      part.upper[time_axis] = part.lower[time_axis] + 1;
      snapshots.push_back({reader_->read(0, part), reader_->read(1, part)});
    }
    return snapshots;
  }

 private:
  void add(const std::string& path, const Components<std::string>& names) {
    const std::optional<ClassicHeader> classic = ClassicHeader::read(path);
    const NetcdfFile file(path);
    const auto [axes, stored] =
        read_axes(file, {find_variable(file, names[0]), find_variable(file, names[1])});
    const Variable u = inspect_variable(file, classic, names[0], stored);
    const Variable v = inspect_variable(file, classic, names[1], stored);
    files_.push_back(
        {path, axes_.snapshots, stored, {u.storage, v.storage}, {u.encoding, v.encoding}});
    if (files_.size() == 1) {
      axes_ = axes;
    } else {
      join_axes(axes_, axes, files_[0].path, path);
    }
  }

  const InputFile& file_of(std::int64_t snapshot) const {
    return *std::prev(std::ranges::upper_bound(files_, snapshot, {}, &InputFile::first_snapshot));
  }

  Axes axes_;
  std::vector<InputFile> files_;
  std::optional<FileReader> reader_;  // a worker keeps only its latest file open
};

}  // namespace

std::unique_ptr<Source> open_netcdf(const std::vector<std::string>& paths,
                                    const Components<std::string>& names) {
  return std::make_unique<NetcdfSource>(paths, names);
}

}  // namespace census
