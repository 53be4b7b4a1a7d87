// The NetCDF library says what the variables are, and HDF5 how they are stored.

#include <fcntl.h>
#include <fmt/format.h>
#include <netcdf.h>
#include <netcdf_mem.h>

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "base/fd.hpp"
#include "io/confined_inspection.hpp"
#include "io/coordinates.hpp"
#include "io/formats/formats.hpp"
#include "io/formats/hdf5_storage.hpp"
#include "io/remote/remote_image.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

// The library promises NC_MAX_NAME, but copies an attribute's whole name, which HDF5 limits only by
// the 16 bits of its length.
using Name = std::array<char, (1 << 16) + 1>;

class NetcdfHeader {
 public:
  NetcdfHeader(const InputFile& file, void* image)
      : file_(file), image_(image), path_(file.path()) {
    // The library would take a relative path that looks like a URL for one, and a backslash for a
    // slash.
    std::string name = std::filesystem::absolute(path_);
    Fd own;
    if (image == nullptr && name.find('\\') != std::string::npos) {
      own = Fd(::open(name.c_str(), O_RDONLY | O_CLOEXEC));
      name = fmt::format("/proc/self/fd/{}", own.get());
    }
    const int status = image != nullptr ? nc_open_mem("image", NC_NOWRITE, file.size(), image, &id_)
                                        : nc_open(name.c_str(), NC_NOWRITE, &id_);
    if (status == NC_NOERR) return;
    refuse_newer_hdf5(file, image);
    refuse(path_, fmt::format("cannot be read ({}); it is truncated, damaged or not NetCDF: copy "
                              "it again, or convert it (cdo -f nc4 copy)",
                              nc_strerror(status)));
  }
  NetcdfHeader(const NetcdfHeader&) = delete;
  NetcdfHeader& operator=(const NetcdfHeader&) = delete;
  ~NetcdfHeader() { nc_close(id_); }

  std::vector<std::string> unlimited_dimensions() const {
    int count = 0;
    check(nc_inq_unlimdims(id_, &count, nullptr));
    std::vector<int> dimensions(count);
    check(nc_inq_unlimdims(id_, &count, dimensions.data()));
    std::vector<std::string> names;
    for (const int dimension : dimensions) {
      check(nc_inq_dimname(id_, dimension, name_.data()));
      names.emplace_back(name_.data());
    }
    return names;
  }

  std::vector<VariableInfo> variables() const {
    int count = 0;
    check(nc_inq_nvars(id_, &count));
    std::vector<VariableInfo> all;
    for (int id = 0; id < count; ++id) all.push_back(variable(id));
    return all;
  }

  Attributes attributes(int variable) const {
    int count = 0;
    check(nc_inq_varnatts(id_, variable, &count));
    Attributes all;
    for (int number = 0; number < count; ++number) {
      check(nc_inq_attname(id_, variable, number, name_.data()));
      const std::string name = name_.data();
      // A longer name cannot be looked up, and is none that we would use.
      if (name.size() <= NC_MAX_NAME) all[name] = attribute(variable, name.c_str());
    }
    return all;
  }

  // 0 if they cannot be read, as when they are compressed by a filter that is not installed.
  std::uint64_t digest_of_text(int variable, const std::vector<std::int64_t>& shape) const {
    const std::size_t count = std::reduce(shape.begin(), shape.end(), 1L, std::multiplies());
    nc_type type = NC_NAT;
    check(nc_inq_vartype(id_, variable, &type));
    std::string cells(count, '\0');
    if (type == NC_CHAR) {
      const bool is_read = nc_get_var_text(id_, variable, cells.data()) == NC_NOERR;
      return is_read ? digest_of_labels(cells, shape.back()) : 0;
    }
    std::vector<char*> values(count);
    if (nc_get_var_string(id_, variable, values.data()) != NC_NOERR) return 0;
    std::vector<std::string> labels;
    std::size_t width = 1;
    for (const char* value : values) {
      width = std::max(width, labels.emplace_back(value != nullptr ? value : "").size());
    }
    nc_free_string(count, values.data());
    cells.clear();
    for (const std::string& label : labels) cells.append(label).append(width - label.size(), ' ');
    return digest_of_labels(cells, width);
  }

 private:
  void check(int status) const {
    if (status == NC_NOERR) return;
    refuse_newer_hdf5(file_, image_);
    refuse(path_, fmt::format("cannot be read ({})", nc_strerror(status)));
  }

  VariableInfo variable(int id) const {
    nc_type type = NC_NAT;
    int rank = 0;
    std::array<int, NC_MAX_VAR_DIMS> dimensions{};
    check(nc_inq_varndims(id_, id, &rank));
    if (rank > NC_MAX_VAR_DIMS) check(NC_EMAXDIMS);
    check(nc_inq_var(id_, id, name_.data(), &type, &rank, dimensions.data(), nullptr));
    VariableInfo info;
    info.name = name_.data();
    info.type = netcdf_type(type);
    info.attributes = attributes(id);
    for (const int dimension : std::span(dimensions).first(rank)) {
      std::size_t length = 0;
      check(nc_inq_dim(id_, dimension, name_.data(), &length));
      info.dimensions.emplace_back(name_.data());
      info.shape.push_back(static_cast<std::int64_t>(length));
    }
    return info;
  }

  Attribute attribute(int variable, const char* name) const {
    nc_type code = NC_NAT;
    std::size_t length = 0;
    check(nc_inq_att(id_, variable, name, &code, &length));
    Attribute attribute{.type = netcdf_type(code)};
    if (attribute.type == DataType::other || length == 0) return attribute;
    if (code == NC_STRING) {
      std::vector<char*> values(length);
      check(nc_get_att_string(id_, variable, name, values.data()));
      for (std::size_t i = 0; i < length; ++i) {
        attribute.text += fmt::format("{}{}", i > 0 ? " " : "", values[i] ? values[i] : "");
      }
      nc_free_string(length, values.data());
      return attribute;
    }
    std::string stored(length * bytes_of(attribute.type), '\0');
    check(nc_get_att(id_, variable, name, stored.data()));
    if (is_number(attribute.type)) return numeric_attribute(attribute.type, stored, false);
    std::erase(stored, '\0');
    attribute.text = std::move(stored);
    return attribute;
  }

  const InputFile& file_;
  void* image_;
  const std::string& path_;
  int id_ = -1;
  mutable Name name_{};  // the last that the library gave
};

// The library fills in missing records, but not reliably if an inner axis is unlimited (4.9.0), so
// other programs would disagree about what such a variable holds.
void check_extent(Storage& storage, const VariableInfo& variable, const FileIndex& index) {
  if (!storage.unreadable.empty() || storage.extent == storage.shape) return;
  for (int axis = 1; axis < storage.shape.size(); ++axis) {
    if (storage.extent[axis] != storage.shape[axis] ||
        std::ranges::count(index.unlimited_dimensions, variable.dimensions[axis]) > 0) {
      // Python tells these apart, since the library does fill a variable that has no cells.
      storage.unreadable = std::ranges::count(storage.extent, 0) > 0
                               ? "stops short of its first cell; write all of it"
                               : "stops short of the end of its unlimited axes; write all of it";
    }
  }
}

FileIndex inspect_with_libraries(const InputFile& file) {
  // The library would read settings from the working directory.
  setenv("NCRCENV_IGNORE", "1", /*replace=*/1);
  // This process does not have the descriptor that a path such as /dev/stdin names.
  const bool is_relayed = objects::is_url(file.path()) || file.path().starts_with("/dev/std") ||
                          file.path().find("/fd/") != std::string::npos;
  const auto remote = is_relayed ? std::make_unique<RemoteImage>(file) : nullptr;
  void* const image = remote ? remote->data() : nullptr;
  const NetcdfHeader header(file, image);
  FileIndex index{file.path(), file.version()};
  index.attributes = header.attributes(NC_GLOBAL);
  index.unlimited_dimensions = header.unlimited_dimensions();
  index.variables = header.variables();
  index.storage = inspect_hdf5_storage(file, image, index.variables);
  for (std::size_t i = 0; i < index.variables.size(); ++i) {
    check_extent(index.storage[i], index.variables[i], index);
    if (!holds_labels(index, index.variables[i])) continue;
    const auto fixed = digest_of_fixed_width_labels(file, image, index.variables[i].name);
    index.storage[i].digest =
        fixed ? *fixed : header.digest_of_text(static_cast<int>(i), index.variables[i].shape);
  }
  return index;
}

}  // namespace

FileIndex inspect_netcdf4(const InputFile& file) {
  return inspect_confined(file, inspect_with_libraries);
}

}  // namespace bw::io
