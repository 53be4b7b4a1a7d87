#include "io/references/parquet_references.hpp"

#include <fmt/format.h>

#include "io/tables/parquet_pages.hpp"

namespace bw::io {
namespace {

using namespace parquet;

class Column {
 public:
  // Writers leave out a column that has only nulls, or give it any type.
  Column(const InputFile& file, const StoredFooter& footer, const StoredGroup& group,
         std::int64_t rows, const std::string& name, bool holds_text) {
    const auto column = std::ranges::find(footer.columns, name, &StoredColumn::name);
    if (column == footer.columns.end()) return;
    const StoredGroup::Chunk& chunk = group.chunks[column - footer.columns.begin()];
    decoded_ = decode_pages(file.read(chunk.offset, chunk.bytes), *column, chunk, 0, rows);
    const bool fits = holds_text
                          ? column->physical == Physical::text
                          : column->type == DataType::int64 || column->type == DataType::int32;
    expect(fits || std::count(decoded_.is_null.begin(), decoded_.is_null.end(), false) == 0,
           "a column of references has the wrong type");
    is_narrow_ = column->physical == Physical::int32;
  }

  bool has(std::int64_t row) const { return !decoded_.values.empty() && !decoded_.is_null[row]; }
  const std::string& text(std::int64_t row) const { return decoded_.words[decoded_.values[row]]; }
  std::int64_t size(std::int64_t row) const {
    expect(has(row), "a reference lacks its offset or its size");
    const std::int64_t value = decoded_.values[row];
    expect((is_narrow_ ? static_cast<std::int32_t>(value) : value) >= 0,
           "a reference has a negative offset or size");
    return value;
  }

 private:
  DecodedValues decoded_;
  bool is_narrow_ = false;
};

void read_record(const InputFile& file, std::int64_t chunk, std::int64_t end,
                 ReferenceSet& references, std::vector<ReferencedChunks::Entry>& entries,
                 std::string& inlined) try {
  const StoredFooter footer = read_footer(file);
  const auto is_source = [](const StoredColumn& one) {
    return one.name == "path" || one.name == "raw";
  };
  expect(std::ranges::any_of(footer.columns, is_source), "it is no table of references");
  for (const StoredGroup& group : footer.groups) {
    const std::int64_t rows = std::min(group.rows, end - chunk);
    const Column paths(file, footer, group, rows, "path", true);
    const Column offsets(file, footer, group, rows, "offset", false);
    const Column sizes(file, footer, group, rows, "size", false);
    const Column raw(file, footer, group, rows, "raw", true);
    for (std::int64_t row = 0; row < rows; ++row, ++chunk) {
      if (raw.has(row)) {
        entries.push_back({chunk, ReferenceSet::place_inline(raw.text(row), inlined)});
      } else if (paths.has(row)) {
        const std::int64_t offset = offsets.size(row);
        const std::int64_t size = sizes.size(row);
        const std::int64_t bytes =
            offset == 0 && size == 0 ? ReferenceSet::Place::whole_file : size;
        entries.push_back({chunk, references.place_in_file(paths.text(row), offset, bytes)});
      }
    }
  }
  expect(chunk == end, "it has fewer rows than its array has chunks");
  file.check_unchanged();
} catch (const Damaged& damage) {
  file.damaged(damage.what());
} catch (const Malformed& damage) {
  file.damaged(damage.what());
}

}  // namespace

ReferencedChunks read_parquet_references(const std::string& folder, std::int64_t chunks,
                                         std::int64_t record_size, ReferenceSet& references,
                                         decltype(Storage::metadata)& sources) {
  ReferencedChunks found;
  std::string inlined;
  for (std::int64_t first = 0; first < chunks; first += record_size) {
    const std::string path = fmt::format("{}/refs.{}.parq", folder, first / record_size);
    const std::shared_ptr<const InputFile> file = InputFile::open_if_present(path);
    // Kerchunk writes no file for a record without chunks, but that cannot be told from a lost one.
    if (!file) {
      refuse(path,
             "is missing; complete the copy of the references, or if none of those chunks was "
             "written, save the references as JSON");
    }
    sources.emplace_back(path, file->stamp());
    read_record(*file, first, std::min(first + record_size, chunks), references, found.entries,
                inlined);
  }
  found.inlined = Bytes::copy_of(inlined);
  return found;
}

}  // namespace bw::io
