#include "io/formats/hdf5_storage.hpp"

#include <fmt/format.h>
#include <hdf5.h>
#include <hdf5_hl.h>

#include <bit>
#include <blockwork/io/description.hpp>
#include <map>
#include <numeric>

#include "base/arithmetic.hpp"
#include "io/coordinates.hpp"
#include "io/formats/hdf5_index.hpp"
#include "io/reorder.hpp"

namespace bw::io {
namespace {

// The numbers under which The HDF Group has registered filters.
const std::map<H5Z_filter_t, Codec::Kind> known_filters{
    {H5Z_FILTER_DEFLATE, Codec::Kind::zlib},
    {H5Z_FILTER_SHUFFLE, Codec::Kind::shuffle},
    {H5Z_FILTER_FLETCHER32, Codec::Kind::fletcher32},
    {H5Z_FILTER_SZIP, Codec::Kind::szip},
    {307, Codec::Kind::bzip2},
    {32001, Codec::Kind::blosc},
    {32015, Codec::Kind::zstd}};

// Closes an HDF5 object of any kind.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(id) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }
  operator hid_t() const { return id_; }  // NOLINT(google-explicit-constructor)

 private:
  hid_t id_;
};

template <class Status>
Status checked(Status status, const InputFile& file) {
  if (status < 0) refuse(file.path(), "cannot be read; it is truncated, damaged or not NetCDF");
  return status;
}

hid_t open_hdf5(const InputFile& file, void* image) {
  if (image == nullptr) return H5Fopen(file.path().c_str(), H5F_ACC_RDONLY, H5P_DEFAULT);
  return H5LTopen_file_image(image, file.size(),
                             H5LT_FILE_IMAGE_DONT_COPY | H5LT_FILE_IMAGE_DONT_RELEASE);
}

struct Hdf5File {
  Hdf5File(const InputFile& file, void* image)
      : input(file), id(checked(open_hdf5(file, image), file)) {
    const Handle properties(checked(H5Fget_create_plist(id), file));
    checked(H5Pget_userblock(properties, &user_block_bytes), file);
    checked(H5Pget_sizes(properties, &address_bytes, &length_bytes), file);
    checked(H5Pget_istore_k(properties, &min_btree_children), file);
  }

  // NetCDF renames a variable that has the name of a dimension without being its coordinate.
  std::string dataset_name(const std::string& variable) const {
    const std::string renamed = "_nc4_non_coord_" + variable;
    return H5Lexists(id, renamed.c_str(), H5P_DEFAULT) > 0 ? renamed : variable;
  }

  const InputFile& input;
  Handle id;
  hsize_t user_block_bytes = 0;
  std::size_t address_bytes = 0;
  std::size_t length_bytes = 0;
  unsigned min_btree_children = 0;
};

class Hdf5Dataset {
 public:
  Hdf5Dataset(const Hdf5File& file, const std::string& variable)
      : file_(file),
        name_(file.dataset_name(variable)),
        id_(check(H5Dopen2(file.id, name_.c_str(), H5P_DEFAULT))),
        type_(check(H5Dget_type(id_))),
        properties_(check(H5Dget_create_plist(id_))) {}

  Storage storage(const VariableInfo& variable) const {
    const bool is_big_endian = H5Tget_order(type_) == H5T_ORDER_BE;
    Storage storage =
        storage_for(variable, is_big_endian != (std::endian::native == std::endian::big),
                    default_fill(variable));
    storage.unreadable = why_unreadable(variable);
    if (storage.unreadable.empty()) read_extent(storage, variable);
    if (!storage.unreadable.empty()) return storage;
    read_fill(storage);
    const H5D_layout_t layout = H5Pget_layout(properties_);
    if (layout == H5D_CHUNKED) {
      read_chunking(storage, surplus_axes(variable));
    } else if (storage.extent != storage.shape) {
      storage.unreadable = "is shorter than its dimensions";
    } else if (layout == H5D_COMPACT) {
      const Bytes cells(storage.shape.product() * storage.encoding.cell_bytes());
      check(H5Dread(id_, type_, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells.data()));
      storage.chunks = InMemory{cells};
    } else if (H5Dget_storage_size(id_) > 0) {
      storage.chunks = Contiguous{static_cast<std::int64_t>(H5Dget_offset(id_))};
    }
    return storage;
  }

  std::optional<Hdf5BTree> btree() const {
    const Hdf5Index index = find_hdf5_index(file_.input, 0, header_address());
    const auto* tree = std::get_if<Hdf5BTree>(&index);
    if (tree == nullptr || tree->root == hdf5_no_address) return std::nullopt;
    return Hdf5BTree{0, tree->root, 2 * std::int64_t{file_.min_btree_children}};
  }

 private:
  template <class Status>
  Status check(Status status) const {
    return checked(status, file_.input);
  }

  std::string name_of_file(hid_t object) const {
    std::string name(check(H5Fget_name(object, nullptr, 0)) + 1, '\0');
    check(H5Fget_name(object, name.data(), name.size()));
    return name;
  }

  std::string why_unreadable(const VariableInfo& variable) const {
    // Any chain of links may end in another file.
    if (name_of_file(id_) != name_of_file(file_.id) || H5Pget_layout(properties_) == H5D_VIRTUAL ||
        H5Pget_external_count(properties_) != 0) {
      return "is stored in other files; copy it into one (nccopy)";
    }
    const std::size_t bytes = bytes_of(variable.type);
    if (H5Tget_size(type_) != bytes || H5Tget_precision(type_) != 8 * bytes) {
      return "has numbers of an unusual width; convert it (nccopy)";
    }
    return "";
  }

  void read_extent(Storage& storage, const VariableInfo& variable) const {
    const Handle space(check(H5Dget_space(id_)));
    std::array<hsize_t, H5S_MAX_RANK> sizes{};
    const int rank = check(H5Sget_simple_extent_dims(space, sizes.data(), nullptr));
    if (rank != std::ssize(variable.shape)) check(-1);
    const std::vector<int> surplus = surplus_axes(variable);
    for (int axis = 0, kept = 0; axis < rank; ++axis) {
      if (sizes[axis] > static_cast<hsize_t>(variable.shape[axis])) {
        storage.unreadable = "is longer than its dimensions";
      }
      if (storage.merged && (axis == 1 || axis == 2)) {
        if (std::cmp_less(sizes[axis], variable.shape[axis]))
          storage.unreadable = "is shorter than its dimensions";
        kept = 2;
      } else if (std::ranges::count(surplus, axis) == 0) {
        storage.extent[kept++] = static_cast<std::int64_t>(sizes[axis]);
      } else if (sizes[axis] == 0) {
        storage.unreadable = "is shorter than its dimensions";
      }
    }
  }

  // NetCDF gives HDF5 no fill value for a variable that is written without filling.
  DefaultFill default_fill(const VariableInfo& variable) const {
    H5D_fill_value_t kind{};
    check(H5Pfill_value_defined(properties_, &kind));
    const bool is_number = bytes_of(variable.type) == 1 && kind != H5D_FILL_VALUE_USER_DEFINED;
    return is_number ? DefaultFill::is_number : DefaultFill::is_missing;
  }

  // Where HDF5 would leave cells unset, NetCDF's fill value stands, and they are missing.
  void read_fill(Storage& storage) const {
    H5D_fill_time_t time{};
    H5D_fill_value_t kind{};
    check(H5Pget_fill_time(properties_, &time));
    check(H5Pfill_value_defined(properties_, &kind));
    if (time == H5D_FILL_TIME_NEVER || kind == H5D_FILL_VALUE_UNDEFINED) return;
    if (storage.extent != storage.shape) return;
    check(H5Pget_fill_value(properties_, type_, storage.fill.data()));
  }

  void read_filters(Storage& storage) const {
    for (int i = 0; i < check(H5Pget_nfilters(properties_)); ++i) {
      std::array<unsigned, 16> values{};
      std::size_t count = values.size();
      std::array<char, 64> name{};
      const H5Z_filter_t filter = check(H5Pget_filter2(
          properties_, i, nullptr, &count, values.data(), name.size(), name.data(), nullptr));
      const auto known = known_filters.find(filter);
      if (known == known_filters.end()) {
        storage.unreadable =
            fmt::format("uses the unknown codec {} (HDF5 filter {}); store it with deflate or zstd",
                        name[0] != '\0' ? name.data() : "without a name", filter);
        return;
      }
      storage.codecs.push_back(
          {known->second, {values.begin(), values.begin() + std::min(count, values.size())}});
    }
  }

  void read_chunking(Storage& storage, const std::vector<int>& surplus) const {
    std::vector<hsize_t> sizes(storage.shape.size() + surplus.size() + (storage.merged ? 1 : 0));
    const auto rank = static_cast<int>(sizes.size());
    if (H5Pget_chunk(properties_, rank, sizes.data()) != rank) check(-1);
    const std::vector<hsize_t> all_sizes = sizes;
    for (const int axis : surplus) {
      if (sizes[axis] == 1) continue;
      // HDF5 allows no chunk of 4 GiB, so these fit.
      const hsize_t slabs =
          std::reduce(sizes.begin(), sizes.begin() + axis, hsize_t{1}, std::multiplies());
      storage.codecs.push_back(
          {Codec::Kind::padding,
           {static_cast<std::uint32_t>(slabs), static_cast<std::uint32_t>(sizes[axis])}});
    }
    sizes = without_axes(sizes, surplus);
    const std::vector<std::int64_t> lengths(sizes.begin(), sizes.end());
    if (storage.merged) {
      set_merged_chunks(storage, lengths);
    } else {
      storage.chunk_shape = Coords(lengths);
    }
    read_filters(storage);
    check_chunk_shape(storage);
    if (!storage.unreadable.empty()) return;
    unsigned options = 0;
    check(H5Pget_chunk_opts(properties_, &options));
    if (options != 0) return refuse_index(storage);  // chunks at the edges are not filtered
    const auto base = static_cast<std::int64_t>(file_.user_block_bytes);
    Hdf5Index index = file_.address_bytes == 8 && file_.length_bytes == 8
                          ? find_hdf5_index(file_.input, base, header_address())
                          : Hdf5Index();
    if (auto* tree = std::get_if<Hdf5BTree>(&index)) {
      tree->max_children = 2 * std::int64_t{file_.min_btree_children};
      tree->surplus_axes = surplus;
      tree->merged = storage.merged;
      if (tree->root != hdf5_no_address) storage.chunks = *tree;
    } else if (auto* newer = std::get_if<Hdf5NewIndex>(&index)) {
      std::vector<std::int64_t> strides = without_axes(strides_of_numbers(all_sizes), surplus);
      if (storage.merged) {  // An array of chunks must number those of both axes without a gap.
        if (newer->kind != Hdf5NewIndex::Kind::btree &&
            strides[1] != strides[2] * storage.merged->objects_along(1))
          return refuse_index(storage);
        strides.erase(strides.begin() + 1);
      }
      newer->strides = Coords(strides);
      newer->merged = storage.merged;
      newer->surplus_axes = surplus;
      storage.chunks = *newer;
    } else if (!surplus.empty() || storage.merged) {
      refuse_index(storage);
    } else {
      list_chunks(storage);
    }
  }

  static void refuse_index(Storage& storage) {
    storage.unreadable = "has an unusual index of chunks; rewrite the file with nccopy";
  }

  std::array<hsize_t, H5S_MAX_RANK> max_shape() const {
    const Handle space(check(H5Dget_space(id_)));
    std::array<hsize_t, H5S_MAX_RANK> limits{};
    check(H5Sget_simple_extent_dims(space, nullptr, limits.data()));
    return limits;
  }

  // An array of chunks numbers them in C order, as if the dataset had its largest shape, and with
  // an unlimited axis moved to the front.
  std::vector<std::int64_t> strides_of_numbers(const std::vector<hsize_t>& chunk_shape) const {
    const auto limits = max_shape();
    std::vector<std::int64_t> strides(chunk_shape.size());
    std::uint64_t stride = 1;
    for (std::size_t axis = strides.size(); axis-- > 0;) {
      strides[axis] = static_cast<std::int64_t>(stride);
      if (limits[axis] == H5S_UNLIMITED) continue;
      stride *= (limits[axis] + chunk_shape[axis] - 1) / chunk_shape[axis];
    }
    for (std::size_t axis = 0; axis < strides.size(); ++axis) {
      if (limits[axis] == H5S_UNLIMITED) strides[axis] = static_cast<std::int64_t>(stride);
    }
    return strides;
  }

  std::uint64_t header_address() const {
#if H5_VERSION_GE(1, 12, 0)
    H5O_info2_t info{};
    haddr_t address = 0;
    check(H5Oget_info3(id_, &info, H5O_INFO_BASIC));
    check(H5VLnative_token_to_addr(id_, info.token, &address));
    return address;
#else
    H5O_info_t info{};
    check(H5Oget_info2(id_, &info, H5O_INFO_BASIC));
    return info.addr;
#endif
  }

  // For the rare files that are older than HDF5 1.6.3, or have short addresses. The library finds
  // each chunk by a search through all of them.
  void list_chunks(Storage& storage) const {
    const auto limits = max_shape();
    // Versions of HDF5 differ on whether these offsets count a user block, and some mix up the axes
    // if only an inner one is unlimited.
    const auto unlimited = std::ranges::count(limits, H5S_UNLIMITED);
    if (file_.user_block_bytes != 0 || (unlimited == 1 && limits[0] != H5S_UNLIMITED)) {
      return refuse_index(storage);
    }
    Coords counts = storage.shape;
    for (int axis = 0; axis < counts.size(); ++axis) {
      counts[axis] = divide_up(storage.extent[axis], storage.chunk_shape[axis]);
    }
    ChunkList list;
    for (std::int64_t chunk = 0; chunk < counts.product(); ++chunk) {
      const Coords position = cell_of(chunk, counts);
      std::array<hsize_t, max_axes> first{};
      for (int axis = 0; axis < counts.size(); ++axis) {
        first[axis] = position[axis] * storage.chunk_shape[axis];
      }
      unsigned skipped = 0;
      haddr_t offset = HADDR_UNDEF;
      hsize_t bytes = 0;
      check(H5Dget_chunk_info_by_coord(id_, first.data(), &skipped, &offset, &bytes));
      if (offset == HADDR_UNDEF) continue;
      list.entries.push_back(
          {chunk, static_cast<std::int64_t>(offset), static_cast<std::int64_t>(bytes), skipped});
    }
    storage.chunks = std::move(list);
  }

  const Hdf5File& file_;
  std::string name_;
  Handle id_;
  Handle type_;
  Handle properties_;
};

// The library tells only by the text of its last error that a message in a header, such as that of
// a layout or a type, has a version which it does not know. This then sets the release of HDF5.
void note_newer_release(std::string& release) {
  const H5E_walk2_t look = [](unsigned, const H5E_error2_t* error, void* found) {
    const std::string_view text = error->desc != nullptr ? error->desc : "";
    std::string& newest = *static_cast<std::string*>(found);
    if (text.find("version number") != std::string_view::npos && text.ends_with(" message"))
      newest = std::max<std::string>(newest, text.ends_with("layout message") ? "2.0" : "1.12");
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, look, &release);
}

void try_object(hid_t group, const char* name, std::string& release) {
  const H5A_operator2_t pass = [](hid_t, const char*, const H5A_info_t*, void*) { return 0; };
  const Handle object(H5Oopen(group, name, H5P_DEFAULT));
  if (object < 0 || H5Aiterate2(object, H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, pass, nullptr) < 0)
    note_newer_release(release);
}

}  // namespace

std::optional<Hdf5BTree> find_hdf5_btree(const InputFile& file, const std::string& variable) {
  return Hdf5Dataset(Hdf5File(file, nullptr), variable).btree();
}

void refuse_newer_hdf5(const InputFile& file, void* image) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const Handle id(open_hdf5(file, image));
  if (id < 0) return;
  const H5L_iterate_t visit = [](hid_t group, const char* name, const auto* link, void* found) {
    if (link->type == H5L_TYPE_HARD) try_object(group, name, *static_cast<std::string*>(found));
    return 0;
  };
  std::string release;
  try_object(id, ".", release);
  H5Lvisit(id, H5_INDEX_NAME, H5_ITER_NATIVE, visit, &release);
  if (release.empty()) return;
  refuse(
      file.path(),
      fmt::format("is in the format of HDF5 {} or later, which the HDF5 in this build cannot open; "
                  "give bw.census a Dataset of it, or write it in an earlier format (in h5py, "
                  "libver=\"v110\")",
                  release));
}

std::optional<std::uint64_t> digest_of_fixed_width_labels(const InputFile& file, void* image,
                                                          const std::string& variable) {
  const Hdf5File hdf5(file, image);
  const Handle dataset(
      checked(H5Dopen2(hdf5.id, hdf5.dataset_name(variable).c_str(), H5P_DEFAULT), file));
  const Handle type(checked(H5Dget_type(dataset), file));
  const std::size_t width = H5Tget_size(type);
  if (H5Tis_variable_str(type) > 0 || width <= 1) return std::nullopt;  // the latter are NC_CHAR
  const Handle space(checked(H5Dget_space(dataset), file));
  const std::size_t count = checked(H5Sget_simple_extent_npoints(space), file);
  if (count > SIZE_MAX / width) checked(-1, file);
  std::string cells(count * width, '\0');
  if (H5Dread(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells.data()) < 0) return 0;
  return digest_of_labels(cells, width);
}

std::vector<Storage> inspect_hdf5_storage(const InputFile& file, void* image,
                                          std::span<const VariableInfo> variables) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const Hdf5File hdf5(file, image);
  std::vector<Storage> all;
  for (const VariableInfo& variable : variables) {
    all.push_back(storage_for(variable, false));
    if (all.back().unreadable.empty())
      all.back() = Hdf5Dataset(hdf5, variable.name).storage(variable);
  }
  return all;
}

}  // namespace bw::io
