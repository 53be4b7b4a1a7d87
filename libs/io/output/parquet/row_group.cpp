#include "io/output/parquet/row_group.hpp"

namespace bw::io::parquet {
namespace {

// It is used again and again, since fresh pages cost as much as encoding.
std::string& emptied_buffer() {
  thread_local std::string buffer;
  buffer.clear();
  return buffer;
}

}  // namespace

std::uint64_t RowsSummary::bytes() const {
  std::uint64_t total = 0;
  for (const PagesSummary& column : columns) total += column.bytes;
  return total;
}

EncodedRows encode_rows(const Schema& schema, std::span<const void* const> columns,
                        std::size_t count) {
  std::string& pages = emptied_buffer();
  RowsSummary summary{static_cast<std::int64_t>(count)};
  for (std::size_t i = 0; i < schema.size(); ++i) {
    summary.columns.push_back(add_data_pages(pages, schema[i], columns[i], count));
  }
  return {std::move(summary), Bytes::copy_of(pages)};
}

EncodedRows join_into_group(const Schema& schema, std::span<const EncodedRows> runs) {
  std::string& pages = emptied_buffer();
  RowsSummary group{0, std::vector<PagesSummary>(schema.size())};
  std::vector<std::uint64_t> offsets(runs.size());
  for (std::size_t i = 0; i < schema.size(); ++i) {
    if (schema[i].physical == Physical::text)
      group.columns[i] = add_dictionary_page(pages, schema[i]);
    for (std::size_t run = 0; run < runs.size(); ++run) {
      const PagesSummary& next = runs[run].summary.columns.at(i);
      pages += runs[run].pages.text().substr(offsets[run], next.bytes);
      offsets[run] += next.bytes;
      group.columns[i].append(next);
    }
  }
  for (const EncodedRows& run : runs) group.count += run.summary.count;
  return {std::move(group), Bytes::copy_of(pages)};
}

}  // namespace bw::io::parquet
