// The NetCDF library lays out the file, and then HDF5 takes chunks that are compressed already.

#define H5Dread_chunk_vers 1  // HDF5 2.0 otherwise wants one more argument.

#include "io/output/netcdf_writer.hpp"

#include <fcntl.h>
#include <hdf5.h>
#include <netcdf.h>
#include <sys/resource.h>

#include <algorithm>
#include <blockwork/detail/netcdf_closing.hpp>
#include <map>
#include <mutex>

#include "io/formats/hdf5_index.hpp"
#include "io/formats/hdf5_storage.hpp"
#include "io/output/compression.hpp"
#include "io/output/files.hpp"
#include "io/output/netcdf_hashes.hpp"

namespace bw::io {
namespace {

using Kind = ElementType::Kind;

// Neither library may be entered by two threads at once, even for different files.
std::mutex libraries_mutex;

// HDF5 closes all files when the program ends, and crashes on one that it has failed to close
// before. So we do that in its place, and only if all has gone well.
std::atomic<bool> has_failed = false;
void close_library(int status, void* /*unused*/) {
  if (status == 0 && !has_failed) H5close();
}
[[maybe_unused]] const bool closes_library =
    H5dont_atexit() >= 0 && ::on_exit(close_library, nullptr) == 0;

nc_type netcdf_type(ElementType type) {
  constexpr std::array integers{NC_BYTE, NC_SHORT, NC_INT, NC_INT64};
  constexpr std::array naturals{NC_UBYTE, NC_USHORT, NC_UINT, NC_UINT64};
  if (type.is_string()) return type.kind == Kind::text ? NC_STRING : NC_CHAR;
  if (type.kind == Kind::real) return type.bytes == 4 ? NC_FLOAT : NC_DOUBLE;
  return (type.kind == Kind::unsigned_integer ? naturals : integers)
      .at(std::countr_zero(type.bytes));
}

// Call it before the NetCDF library. At its first use, that reads settings from the working
// directory, where anybody may have left a pipe or a device on which it would wait for ever. It is
// not always told to ignore them, since the program may use the same library, and need them.
void avoid_endless_netcdf_settings() {
  for (const char* name : {".ncrc", ".daprc", ".dodsrc"}) {
    std::error_code ignored;
    if (std::filesystem::is_other(name, ignored)) setenv("NCRCENV_IGNORE", "1", /*replace=*/0);
  }
}

detail::OutputHashes hash_output(const std::string& path) {
  avoid_endless_netcdf_settings();
  return hash_netcdf(path, libraries_mutex);
}
[[maybe_unused]] const bool hashes_outputs = (detail::set_netcdf_hasher(hash_output), true);

// Writes the header and the coordinates.
class Layout {
 public:
  Layout(const Destination& destination, const std::string& path) : destination_(destination) {
    avoid_endless_netcdf_settings();
    check(nc_create(path.c_str(), NC_NETCDF4 | NC_CLOBBER, &file_));
    held_ = hold_newest_hdf5_file();
  }
  Layout(const Layout&) = delete;
  ~Layout() {
    if (file_ >= 0) close_netcdf(file_, held_);
  }

  // Returns the names that the library has given the arrays, which are in Unicode's composed form.
  std::vector<std::string> write(const DatasetDescription& dataset) {
    describe(NC_GLOBAL, dataset.attributes, NC_NAT);
    std::vector<int> variables;
    for (const ArrayDescription& array : dataset.arrays) {
      variables.push_back(define(array, dataset.is_table));
    }
    check(nc_enddef(file_));
    std::vector<std::string> names;
    for (std::size_t i = 0; i < variables.size(); ++i) {
      std::array<char, NC_MAX_NAME + 1> name{};
      check(nc_inq_varname(file_, variables[i], name.data()));
      names.emplace_back(name.data());
      if (dataset.arrays[i].chunk.empty()) put_values(variables[i], dataset.arrays[i]);
    }
    check(close_netcdf(std::exchange(file_, -1), held_));
    return names;
  }

 private:
  int dimension(const std::string& name, std::size_t length) {
    const auto [entry, is_new] = dimensions_.try_emplace(name);
    if (is_new) check(nc_def_dim(file_, name.c_str(), length, &entry->second));
    return entry->second;
  }

  int define(const ArrayDescription& array, bool is_table) {
    std::vector<int> axes;
    for (std::size_t axis = 0; axis < array.dimensions.size(); ++axis) {
      axes.push_back(dimension(array.dimensions[axis],
                               is_table && axis == 0 ? NC_UNLIMITED : array.shape[axis]));
    }
    if (array.type.kind == Kind::bytes) {  // as xarray stores them
      axes.push_back(dimension("string" + std::to_string(array.type.bytes), array.type.bytes));
    }
    int variable = 0;
    const nc_type type = netcdf_type(array.type);
    check(nc_def_var(file_, array.name.c_str(), type, static_cast<int>(axes.size()), axes.data(),
                     &variable));
    if (!array.chunk.empty()) {
      const std::vector<std::size_t> chunk(array.chunk.begin(), array.chunk.end());
      check(nc_def_var_chunking(file_, variable, NC_CHUNKED, chunk.data()));
      if (!is_table) check(nc_def_var_deflate(file_, variable, 1, 1, deflate_level));
    }
    // Every cell is written. With filling on, readers would take a byte of 255 or -127 for missing.
    if ((type == NC_BYTE || type == NC_UBYTE) && !array.attributes.contains("_FillValue"))
      check(nc_def_var_fill(file_, variable, NC_NOFILL, nullptr));
    describe(variable, array.attributes, type);
    // This is how xarray knows the bytes for booleans.
    if (array.type.kind == Kind::boolean)
      describe(variable, {{"dtype", text_attribute("bool")}}, 0);
    return variable;
  }

  void describe(int variable, const Attributes& attributes, nc_type type_of_variable) {
    for (const auto& [name, value] : attributes) {
      const bool is_fill = name == "_FillValue" && variable != NC_GLOBAL;
      check(is_number(value.type)
                ? put_numbers(variable, name.c_str(), value,
                              is_fill ? type_of_variable : netcdf_type(element_type(value.type)))
                : put_text(variable, name.c_str(), value));
    }
  }

  int put_numbers(int variable, const char* name, const Attribute& value, nc_type type) const {
    if (value.integers.empty()) {
      return nc_put_att_double(file_, variable, name, type, value.numbers.size(),
                               value.numbers.data());
    }
    if (value.type == DataType::uint64) {
      const std::vector<unsigned long long> exact(value.integers.begin(), value.integers.end());
      return nc_put_att_ulonglong(file_, variable, name, type, exact.size(), exact.data());
    }
    const std::vector<long long> exact(value.integers.begin(), value.integers.end());
    return nc_put_att_longlong(file_, variable, name, type, exact.size(), exact.data());
  }

  int put_text(int variable, const char* name, const Attribute& value) const {
    if (value.words.empty()) {
      return nc_put_att_text(file_, variable, name, value.text.size(), value.text.data());
    }
    std::vector<const char*> words(value.words.size());
    std::ranges::transform(value.words, words.begin(), &std::string::c_str);
    return nc_put_att_string(file_, variable, name, words.size(), words.data());
  }

  void put_values(int variable, const ArrayDescription& array) {
    if (array.type.kind != Kind::text)
      return check(nc_put_var(file_, variable, array.values.data()));
    std::vector<std::string> texts;
    for (std::size_t at = 0; at < array.values.size(); at += array.type.bytes) {
      texts.emplace_back(array.values.text().substr(at, array.type.bytes));
    }
    std::vector<const char*> pointers(texts.size());
    std::ranges::transform(texts, pointers.begin(), &std::string::c_str);
    check(nc_put_var_string(file_, variable, pointers.data()));
  }

  void check(int status) const {
    if (status == NC_NOERR) return;
    has_failed = true;
    destination_.fail(nc_strerror(status));
  }

  const Destination& destination_;
  int file_ = -1;
  hid_t held_ = -1;
  std::map<std::string, int> dimensions_;
};

class NetcdfWriter final : public ArrayWriter {
 public:
  NetcdfWriter(const Destination& destination, const std::string& attempt,
               DatasetDescription description)
      : destination_(destination),
        description_(std::move(description)),
        draft_(destination.area().open(attempt)),
        handle_(destination, draft_->path(), O_WRONLY | O_CREAT | O_EXCL) {}

  ~NetcdfWriter() override {
    const std::lock_guard lock(libraries_mutex);
    close();
  }

  void begin() {
    const std::lock_guard lock(libraries_mutex);
    std::uint64_t bytes = 0;
    for (const ArrayDescription& array : description_.arrays) bytes += array.values.size();
    for (const auto& [name, value] : description_.attributes) bytes += value.text.size();
    reserve(bytes);
    // The library would call a lack of descriptors "Permission denied".
    destination_.check(!!Fd(::fcntl(handle_.fd(), F_DUPFD_CLOEXEC, 0)));
    names_ = Layout(destination_, draft_->path()).write(description_);
    H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // each thread would print its own errors
    open();
    lengths_.resize(arrays_.size());
    watch_.emplace(destination_, draft_->path());
    for (std::size_t i = 0; i < arrays_.size(); ++i) {
      const ArrayDescription& array = description_.arrays[i];
      if (!array.chunk.empty() || array.type.kind == Kind::text) continue;
      const haddr_t offset = H5Dget_offset(arrays_[i]);
      if (offset != HADDR_UNDEF) watch_->expect(offset, array.values.text());
    }
  }

  void write_chunk(std::size_t array, const Shape& position, const Part& part) override {
    const Bytes encoded = read_part(destination_, part);
    const Checksum checksum = checksum_of(encoded.text());
    const Shape& chunk = description_.arrays[array].chunk;
    std::vector<hsize_t> first;
    for (std::size_t axis = 0; axis < chunk.size(); ++axis) {
      first.push_back(position[axis] * chunk[axis]);
    }
    {
      const std::lock_guard lock(libraries_mutex);
      H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
      reserve(encoded.size());
      if (description_.is_table && lengths_[array] < first[0] + chunk[0]) {
        lengths_[array] = first[0] + chunk[0];
        set_length(array, lengths_[array]);
      }
      checked(H5Dwrite_chunk(arrays_[array], H5P_DEFAULT, 0, first.data(), encoded.size(),
                             encoded.data()));
      chunks_.push_back({array, first, checksum});
    }
    ::sync_file_range(handle_.fd(), 0, 0, SYNC_FILE_RANGE_WRITE);
    handle_.keep_disk_near(handle_.size());
  }

  void set_rows_along(const std::string& dimension, std::int64_t rows) override {
    rows_along_[dimension] = rows;
  }

  fs::path scratch_path() const override { return draft_->path().string() + ".scratch"; }

  Draft& complete(std::int64_t rows) override {
    const std::lock_guard lock(libraries_mutex);
    H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
    if (!watch_) destination_.fail("it was never begun");
    watch_->check(handle_);
    close_or_fail();
    if (description_.is_table) shorten_to(rows);
    const std::optional<std::vector<Hdf5Chunks>> indexes = read_indexes();
    if (!indexes) {
      open_and_check(chunks_);
      close_or_fail();
    }
    destination_.check(::ftruncate(handle_.fd(), static_cast<off_t>(handle_.size())) ==
                       0);  // frees what was reserved
    handle_.sync();
    if (indexes) draft_->vouch_for(read_back(*indexes));
    return *draft_;
  }

 private:
  struct Chunk {
    std::size_t array = 0;
    std::vector<hsize_t> first;
    Checksum checksum;
  };

  void open() {
    file_ = checked(H5Fopen(draft_->path().c_str(), H5F_ACC_RDWR, H5P_DEFAULT));
    for (const std::string& name : names_) {
      // NetCDF stores a variable so if it has the name of a dimension, and is not its coordinate.
      const std::string aside = "_nc4_non_coord_" + name;
      const bool is_aside = H5Lexists(file_, aside.c_str(), H5P_DEFAULT) > 0;
      arrays_.push_back(checked(H5Dopen2(file_, (is_aside ? aside : name).c_str(), H5P_DEFAULT)));
    }
  }

  // It is opened anew, so that the index of the chunks is read from the file too.
  void open_and_check(std::span<const Chunk> chunks) {
    open();
    for (const Chunk& chunk : chunks) {
      if (!is_in_file(chunk)) watch_.value().fail();
    }
  }

  void set_length(std::size_t array, hsize_t rows) {
    const Shape& shape = description_.arrays[array].shape;
    std::vector<hsize_t> extent(shape.begin(), shape.end());
    extent.at(0) = rows;
    checked(H5Dset_extent(arrays_[array], extent.data()));
  }

  // HDF5 rewrites each column's last chunk, so those are checked now, and then forgotten.
  void shorten_to(hsize_t rows) {
    std::vector<hsize_t> lengths;
    for (const ArrayDescription& array : description_.arrays) {
      lengths.push_back(rows_along_.try_emplace(array.dimensions[0], rows).first->second);
    }
    const auto last = std::ranges::partition(chunks_, [&](const Chunk& chunk) {
      return chunk.first[0] + description_.arrays[chunk.array].chunk[0] <= lengths[chunk.array];
    });
    open_and_check(last);
    chunks_.erase(last.begin(), last.end());
    for (std::size_t i = 0; i < arrays_.size(); ++i) set_length(i, lengths[i]);
    close_or_fail();
  }

  // Where the closed file says that each array's chunks are. Gives nothing if our own reader cannot
  // tell, as for more than four axes. HDF5 must then read the chunks, and also judges any damage.
  std::optional<std::vector<Hdf5Chunks>> read_indexes() const try {
    const auto file = InputFile::open(draft_->path());
    std::vector<Hdf5Chunks> indexes(names_.size());
    for (std::size_t i = 0; i < indexes.size(); ++i) {
      const ArrayDescription& array = description_.arrays[i];
      if (array.chunk.empty()) continue;
      const std::optional<Hdf5BTree> tree = find_hdf5_btree(*file, names_[i]);
      if (!tree || array.chunk.size() > max_axes) return std::nullopt;
      indexes[i] = list_hdf5_chunks(*file, *tree, Coords(array.chunk));
    }
    return indexes;
  } catch (const BadInput&) {
    return std::nullopt;
  }

  // One reading both checks the chunks and gives the checksum for the seal.
  CheckedFile read_back(const std::vector<Hdf5Chunks>& indexes) const {
    DraftWatch whole(destination_, draft_->path());
    for (const Chunk& chunk : chunks_) {
      Hdf5Chunks::key_type first{};
      std::ranges::copy(chunk.first, first.begin());
      const auto found = indexes[chunk.array].find(first);
      if (found == indexes[chunk.array].end() || found->second.skipped_codecs != 0 ||
          std::cmp_not_equal(found->second.bytes, chunk.checksum.size)) {
        whole.fail();
      }
      whole.expect(found->second.offset, chunk.checksum);
    }
    const std::uint64_t size = handle_.size();
    whole.accept_the_rest(size);
    return whole.check_whole(handle_, size);
  }

  bool is_in_file(const Chunk& chunk) const {
    const hid_t array = arrays_[chunk.array];
    hsize_t bytes = 0;
    if (H5Dget_chunk_storage_size(array, chunk.first.data(), &bytes) < 0 ||
        bytes != chunk.checksum.size) {
      return false;
    }
    const Bytes found(bytes);
    std::uint32_t skipped_filters = 0;
    destination_.count_progress();
    return H5Dread_chunk(array, H5P_DEFAULT, chunk.first.data(), &skipped_filters, found.data()) >=
               0 &&
           skipped_filters == 0 && checksum_of(found.text()) == chunk.checksum;
  }

  // After a failed write HDF5 cannot close the file, and keeps it open for good. So room is
  // claimed ahead of it, also for the index that it writes last.
  void reserve(std::uint64_t bytes) {
    constexpr std::uint64_t header_bytes = 256 << 10;
    constexpr std::uint64_t index_bytes_per_chunk = 256;
    slack_bytes_ += index_bytes_per_chunk;
    const std::uint64_t start = handle_.size();
    const std::uint64_t end = start + bytes + header_bytes + slack_bytes_;
    rlimit limit{};
    if (getrlimit(RLIMIT_FSIZE, &limit) == 0 && end > limit.rlim_cur) {
      destination_.fail("it would pass the limit on the size of a file (ulimit -f)");
    }
    const int result = ::fallocate(handle_.fd(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(start),
                                   static_cast<off_t>(end - start));
    destination_.check(result == 0 || (errno != ENOSPC && errno != EDQUOT));
  }

  bool close() {
    bool is_sound = true;
    for (const hid_t array : std::exchange(arrays_, {})) is_sound &= H5Dclose(array) >= 0;
    if (file_ >= 0) is_sound &= H5Fclose(std::exchange(file_, -1)) >= 0;
    if (!is_sound) has_failed = true;
    return is_sound;
  }

  void close_or_fail() {
    if (!close()) destination_.fail("HDF5 could not close it; is the disk full?");
  }

  hid_t checked(hid_t result) const {
    if (result >= 0) return result;
    has_failed = true;
    destination_.fail("HDF5 reports an error; is the disk full?");
  }

  const Destination& destination_;
  const DatasetDescription description_;
  const std::unique_ptr<Draft> draft_;
  const OpenFile handle_;
  std::optional<DraftWatch> watch_;  // once the NetCDF library has closed the file
  hid_t file_ = -1;
  std::vector<std::string> names_;  // of the arrays
  std::vector<hid_t> arrays_;
  std::vector<hsize_t> lengths_;  // of a table's columns
  std::vector<Chunk> chunks_;     // that have been written
  std::map<std::string, hsize_t> rows_along_;
  std::uint64_t slack_bytes_ = 0;
};

}  // namespace

void require_netcdf(const std::string& /*path*/) {}

// HDF5 counts its identifiers up. It is not asked for names, since one file may be half closed.
std::int64_t hold_newest_hdf5_file() {
  std::vector<hid_t> files(std::max<ssize_t>(H5Fget_obj_count(H5F_OBJ_ALL, H5F_OBJ_FILE), 0));
  if (files.empty() || H5Fget_obj_ids(H5F_OBJ_ALL, H5F_OBJ_FILE, files.size(), files.data()) <= 0)
    return -1;
  const hid_t newest = std::ranges::max(files);
  return H5Iinc_ref(newest) > 0 ? newest : -1;
}

int close_netcdf(int file, std::int64_t held) {
  int status = nc_close(file);
  if (held >= 0 && H5Fclose(held) < 0) status = NC_EHDFERR;
  if (status != NC_NOERR) has_failed = true;
  return status;
}

std::unique_ptr<ArrayWriter> open_netcdf_writer(const Destination& destination,
                                                const std::string& attempt,
                                                DatasetDescription description) {
  auto writer = std::make_unique<NetcdfWriter>(destination, attempt, std::move(description));
  writer->begin();
  return writer;
}

}  // namespace bw::io
