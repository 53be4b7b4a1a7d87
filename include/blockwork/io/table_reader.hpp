#pragma once

// Reads a table that a job has written: see table.hpp. Link with Blockwork::io.
//
//   const bw::TableReader peaks("peaks.parquet");
//   std::vector<std::int64_t> ids;
//   std::vector<double> heights;
//   peaks.read(0, peaks.row_count(), {{"id", &ids}, {"height", &heights}});

#include <blockwork/io/table.hpp>
#include <variant>

namespace bw {
namespace io {
class StoredTable;
}

// A column that is wanted, and the vector whose contents its values replace.
//
// Any number can be read as a double, and a whole one as an integer. Integers are as they are
// stored, so a timestamp of Parquet counts in the column's "units", and is the least integer if it
// is missing. Words can be read only as strings. The fields of a CSV are parsed as whatever is
// asked for.
struct WantedColumn {
  std::string name;
  std::variant<std::vector<std::int64_t>*, std::vector<double>*, std::vector<std::string>*> values;
};

// An immutable handle that is cheap to copy. Open it before the job runs. It may then be captured
// by callbacks, and used from any thread.
//
// Its calls throw BadInput, with one line that names the file, if that is damaged or has changed.
class TableReader {
 public:
  // The format follows from the end of `path`, which may be a URL. It reads only the headers, but
  // all of a CSV, to find its lines. Parquet that another program has written is refused.
  explicit TableReader(const std::string& path);

  const std::string& path() const;
  std::int64_t row_count() const;
  // A column of words has the type DataType::text, and so has every column of a CSV.
  const std::vector<Column>& columns() const;
  const Column* find(const std::string& name) const;  // null if there is none
  const Attributes& attributes() const;               // a CSV has none; Parquet's are all text

  // Reads `count` rows from the row `first` on, and little else. Throws BadInput if a column is
  // absent or of another kind, and std::out_of_range if the table lacks those rows.
  void read(std::int64_t first, std::int64_t count, const std::vector<WantedColumn>& wanted) const;

  // For Job::load.
  Rereadable rereadable() const;

 private:
  std::shared_ptr<const io::StoredTable> table_;
};

}  // namespace bw
