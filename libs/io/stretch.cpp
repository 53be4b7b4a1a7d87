#include "io/stretch.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <blockwork/detail/second_plan.hpp>
#include <numeric>

#include "io/coordinates.hpp"
#include "io/formats/formats.hpp"
#include "io/index_cache.hpp"
#include "io/inspection.hpp"
#include "io/machine_memo.hpp"
#include "io/missing_values.hpp"
#include "objects/shared.hpp"

namespace bw::io {
namespace {

constexpr std::size_t several_files = 2;

std::uint64_t digest_of(const Bytes& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

bool has_axis(const VariableInfo& variable, const std::string& dimension) {
  return std::ranges::count(variable.dimensions, dimension) > 0;
}

// Numbers are either the packing, which each file may have its own of, or such remarks as
// `actual_range`. Texts all count, but for a few that are known to change from day to day.
Attributes lasting_attributes(const VariableInfo& variable, bool may_have_own_epoch) {
  Attributes attributes = variable.attributes;
  std::erase_if(attributes, [&](const auto& entry) {
    const auto& [name, value] = entry;
    if (value.text.empty()) return name != "_FillValue";
    if (name == "units")
      return may_have_own_epoch && value.text.find(" since ") != std::string::npos;
    return name == "history" || name == "comment" || name == "time_origin";
  });
  return attributes;
}

}  // namespace

std::optional<Records> Records::of(const DataFile& file) {
  const std::vector<VariableInfo>& variables = file.variables();
  const auto field = std::ranges::find_if(variables, [&](const VariableInfo& variable) {
    return variable.dimensions.size() > 2 && file.is_time(variable.dimensions[0]);
  });
  if (field == variables.end()) return std::nullopt;
  // Maps with a time axis, as WRF has them, have no digest by which files could be compared.
  const auto is_dated_map = [&](const VariableInfo& variable) {
    return variable.shape.size() == 3 && has_axis(variable, field->dimensions[0]) &&
           (angle_of(variable) || is_auxiliary_coordinate(file.index(), variable));
  };
  if (std::ranges::any_of(variables, is_dated_map)) return std::nullopt;
  const VariableInfo* time = time_coordinate(variables, field->dimensions[0]);
  if (time == nullptr) return std::nullopt;
  Records records{field->dimensions[0],
                  static_cast<std::size_t>(time - variables.data()),
                  units_of(variables, *time),
                  {}};
  const Storage& storage = file.index().storage[records.coordinate];
  if (!std::holds_alternative<InMemory>(storage.chunks) || !storage.directory.empty() ||
      !is_even(records.units)) {
    return std::nullopt;
  }
  records.times.resize(time->shape[0]);
  storage.encoding.unpack(std::get<InMemory>(storage.chunks).cells.data(), time->shape[0],
                          records.times.data());
  return records.times.empty() ? std::nullopt : std::optional(records);
}

bool Records::follow(const Records& earlier, double shift) const {
  const std::optional<Conversion> conversion = time_conversion(units, earlier.units);
  return conversion && conversion->scale == 1 &&
         std::ranges::equal(times, earlier.times, [&](double own, double before) {
           return own == before + shift - conversion->offset;
         });
}

std::uint64_t kind_of(const FileIndex& file, const std::string& dimension) {
  const auto source = file.attributes.find("source");
  std::uint64_t kind = digest_of(to_bytes(
      file.unlimited_dimensions, source == file.attributes.end() ? "" : source->second.text));
  for (std::size_t i = 0; i < file.variables.size(); ++i) {
    const VariableInfo& info = file.variables[i];
    const Storage& storage = file.storage[i];
    const std::uint64_t values = has_axis(info, dimension) ? 0 : storage.digest;
    kind = digest_of(to_bytes(kind, info.name, info.dimensions, info.shape, info.type,
                              lasting_attributes(info, values == 0), values, storage.unreadable,
                              storage.encoding.missing, storage.encoding.swapped, storage.fill,
                              storage.extent, std::holds_alternative<InMemory>(storage.chunks)));
  }
  return kind;
}

bool have_same_chunks(const Storage& one, const Storage& other) {
  return one.chunk_shape == other.chunk_shape &&
         std::ranges::equal(one.codecs, other.codecs, [](const Codec& a, const Codec& b) {
           return a.kind == b.kind && a.parameters == b.parameters;
         });
}

bool have_same_chunks(const FileIndex& one, const FileIndex& other) {
  return std::ranges::equal(one.storage, other.storage, [](const Storage& a, const Storage& b) {
    return have_same_chunks(a, b);
  });
}

Stretch::Stretch(std::shared_ptr<const FileIndex> model, Records records, Pace pace,
                 std::vector<ListedFile> files, OutsideValidRange outside)
    : FileIndex(*model),
      model_(std::move(model)),
      records_(std::move(records)),
      pace_(pace),
      files_(std::move(files)),
      outside_(outside),
      id_(digest_of(to_bytes(path, version.stamp, opening, files_.size()))) {
  is_stretch = true;
  const std::int64_t length = records_in_a_file() * std::ssize(files_);
  for (std::size_t i = 0; i < variables.size(); ++i) {
    VariableInfo& info = variables[i];
    for (std::size_t axis = 0; axis < info.shape.size(); ++axis) {
      if (info.dimensions[axis] == records_.dimension) info.shape[axis] = length;
    }
    Storage& own = storage[i];
    if (!varies_in_time(i) || !own.unreadable.empty()) continue;
    if (info.dimensions[0] != records_.dimension || own.extent != own.shape ||
        own.shape[0] % own.chunk_shape[0] != 0 || std::holds_alternative<InMemory>(own.chunks)) {
      own.unreadable = "cannot be read before all files have been inspected";
    }
    own.shape[0] = own.extent[0] = length;
  }
  const Bytes cells(length * sizeof(double));
  std::byte* next = cells.data();
  for (std::size_t file = 1; file <= files_.size(); ++file) {
    for (const double of_model : records_.times) {
      const double time = of_model + static_cast<double>(file) * pace_.step;
      std::memcpy(std::exchange(next, next + sizeof time), &time, sizeof time);
    }
  }
  Storage& times = storage[records_.coordinate];
  times = storage_for({"", {""}, {length}, DataType::float64, {}}, /*swapped=*/false);
  times.chunks = InMemory{cells};
}

const Stretch* Stretch::of(const FileIndex& file) {
  return file.is_stretch ? static_cast<const Stretch*>(&file) : nullptr;
}

bool Stretch::varies_in_time(std::size_t variable) const {
  return has_axis(variables[variable], records_.dimension);
}

double Stretch::decoded_bytes_of_a_file() const {
  double total = 0;
  for (std::size_t i = 0; const VariableInfo& variable : model_->variables) {
    const Storage& own = model_->storage[i++];
    double bytes = own.unreadable.empty() ? static_cast<double>(own.encoding.cell_bytes()) : 1;
    for (const std::int64_t length : variable.shape) bytes *= static_cast<double>(length);
    total += bytes;
  }
  return total;
}

void Stretch::rely_on(std::size_t variable) const {
  if (varies_in_time(variable) || storage[variable].digest != 0 || digests_.contains(variable))
    return;
  digests_[variable] = digest_of(model_, variable, several_files);
  id_ = digest_of(to_bytes(id_, variable));
}

std::shared_ptr<const StoredArray> Stretch::array(std::size_t file, std::size_t variable) const {
  using Arrays = std::map<std::size_t, StoredArray>;
  static auto& inspected = *new IndexCache<Arrays>(256);
  const std::shared_ptr<const Arrays> arrays = inspected.get(id_, file, [&] {
    const auto index = std::make_shared<const FileIndex>(
        from_bytes<FileIndex>(once_on_machine(id_, file, [&] { return inspect(file); })));
    Arrays all;
    for (std::size_t i = 0; i < variables.size(); ++i) {
      if (varies_in_time(i) && storage[i].unreadable.empty()) all.try_emplace(i, index, i);
    }
    return all;
  });
  return {arrays, &arrays->at(variable)};
}

// Callers keep the reference, so each packing that this process meets is kept for good.
const Encoding& Stretch::encoding(std::size_t variable, const Packing& packing) const {
  const Encoding& usual = storage[variable].encoding;
  if (packing == Packing::of(usual)) return usual;
  const Encoding own = packing.with_the_rest_of(usual);
  return *objects::Shared<std::map<std::string, Encoding>>::with([&](auto& all) {
    return &all.try_emplace(std::string(to_bytes(own).text()), own).first->second;
  });
}

FileIndex Stretch::read_header(std::size_t file) const {
  const ListedFile& listed = files_[file];
  const FileVersion listed_version{listed.stamp, listed.etag};
  if (objects::is_url(listed.path))
    return inspect_listed(RemoteFile(listed.path, listed_version, classic_header_bytes(*model_)));
  return inspect_listed(*InputFile::open_cached(listed.path, listed_version, opening));
}

// Each chunk of such a file is read again for each of the model's that meets it. If that is too
// often, or the next file is like it, starting again probably costs less. Every machine must come
// to the same answer, so it depends on nothing but the files.
bool Stretch::can_bear_other_chunks(const std::shared_ptr<const FileIndex>& index,
                                    std::size_t file) const {
  constexpr double max_reads_of_a_chunk = 64;
  for (std::size_t i = 0; i < variables.size(); ++i) {
    if (!varies_in_time(i) || !storage[i].unreadable.empty()) continue;
    const StoredArray usual(model_, i);
    const StoredArray own(index, i);
    double reads = 1;
    for (int axis = 0; axis < own.shape().size(); ++axis) {
      const std::int64_t length = own.chunk_shape()[axis];
      const std::int64_t step = usual.chunk_shape()[axis];
      const auto met =
          static_cast<double>(length + step - std::gcd(length, step)) / static_cast<double>(step);
      reads *= std::min(met, static_cast<double>(usual.chunk_counts()[axis]));
    }
    if (reads > max_reads_of_a_chunk) return false;
  }
  return file + 1 == files_.size() || have_same_chunks(read_header(file + 1), *model_);
}

// Gives only as much of the index as reading needs.
Bytes Stretch::inspect(std::size_t file) const {
  const ListedFile& listed = files_[file];
  const auto index = std::make_shared<FileIndex>(read_header(file));
  index->opening = opening;
  settle_valid_ranges(*index, outside_);
  if (const std::string what = difference(index, file); !what.empty()) {
    refuse(listed.path, fmt::format("has {}{}", what, detail::words_of_a_wrong_presumption));
  }
  index->attributes.clear();
  for (std::size_t i = 0; i < variables.size(); ++i) {
    index->variables[i].attributes.clear();
    if (!varies_in_time(i)) index->storage[i] = {};
  }
  return to_bytes(*index);
}

std::string Stretch::difference(const std::shared_ptr<const FileIndex>& index,
                                std::size_t file) const {
  if (kind_of(*index, records_.dimension) != kind_of(*model_, records_.dimension))
    return "other variables or coordinates";
  if (!have_same_chunks(*index, *model_) && !can_bear_other_chunks(index, file))
    return "other chunks";
  const std::optional<Records> own = Records::of(DataFile(index));
  if (!own || !own->follow(records_, static_cast<double>(file + 1) * pace_.step) ||
      (own->units.units != records_.units.units && !pace_.epochs_may_vary)) {
    return "other dates";
  }
  for (const auto& [variable, digest] : digests_) {
    if (digest == 0 || digest != digest_of(index, variable, several_files))
      return fmt::format("another '{}'", variables[variable].name);
  }
  return "";
}

std::list<RemoteFile::Whole> files_to_fetch_whole(std::span<const Chunk> chunks) {
  constexpr std::int64_t max_file_bytes = 4 << 20;
  constexpr double min_wanted_share = 0.96;
  std::map<std::pair<const Stretch*, std::int64_t>, std::int64_t> wanted_bytes;
  for (const Chunk& chunk : chunks) {
    const StoredArray& array = *chunk.array;
    if (array.stretch() == nullptr || !array.is_remote() || chunk.range_bytes > 0) continue;
    wanted_bytes[{array.stretch(), array.object_of(chunk.index)}] +=
        array.chunk_box(chunk.index).cells() * array.encoding().cell_bytes();
  }
  std::list<RemoteFile::Whole> wholes;
  for (const auto& [place, bytes] : wanted_bytes) {
    const ListedFile& file = place.first->files()[place.second];
    if (file.stamp.bytes <= max_file_bytes &&
        static_cast<double>(bytes) >= min_wanted_share * place.first->decoded_bytes_of_a_file()) {
      wholes.emplace_back(RemoteFile(file.path, {file.stamp, file.etag}));
    }
  }
  return wholes;
}

}  // namespace bw::io
