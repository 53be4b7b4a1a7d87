#include "io/output/parquet/kept_rows.hpp"

#include "io/tables/stored_table.hpp"

namespace bw::io::parquet {

KeptRows::KeptRows(const Destination& destination, const Schema& schema) : rest(schema.size()) {
  const auto is_same = [](const StoredColumn& stored, const ColumnSchema& column) {
    return stored.name == column.name && stored.physical == column.physical &&
           stored.time_unit == column.time_unit;
  };
  const std::int64_t kept = destination.succession().kept;
  for (std::int64_t rows = 0; const std::string& file : files_of_parquet(destination.path())) {
    StoredFooter footer = read_footer(*InputFile::open(file));
    if (!footer.is_ours())
      refuse(file, "has been saved by another program, so it cannot be added to");
    if (!std::ranges::equal(footer.columns, schema, is_same)) refuse(file, "has other columns");
    for (StoredGroup& group : footer.groups) {
      rows += group.rows;
      if (rows > kept) break;
      rows_in_groups = rows;
      groups.push_back({file, std::move(group)});
    }
    destination.count_progress();
  }
  if (rows_in_groups == kept) return;
  std::vector<WantedColumn> wanted;
  for (const ColumnSchema& column : schema) {
    if (column.physical != Physical::int64) refuse(destination.path(), "has other row groups");
    wanted.push_back({column.name, &rest[wanted.size()]});
  }
  TableReader(destination.path()).read(rows_in_groups, kept - rows_in_groups, wanted);
}

}  // namespace bw::io::parquet
