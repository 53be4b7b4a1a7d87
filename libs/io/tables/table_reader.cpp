#include <fmt/format.h>

#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/dataset.hpp>
#include <cmath>

#include "io/data_type.hpp"
#include "io/input_file.hpp"
#include "io/output/destination.hpp"
#include "io/tables/stored_table.hpp"

namespace bw {
namespace {

// NetCDF or Zarr, with an array for each column.
class ArraysTable final : public io::StoredTable {
 public:
  explicit ArraysTable(const std::string& its_path)
      : StoredTable(its_path),
        dataset_(Dataset::of({detail::open_named_file(its_path, OutsideValidRange::kept)})) {
    const DataFile& file = dataset_.files().front();
    attributes = file.attributes();
    for (const VariableInfo& array : file.variables()) {
      const VariableInfo& first = file.variables().front();
      if (array.shape.size() != 1 || array.shape != first.shape || !is_number(array.type)) {
        io::refuse(path, fmt::format("is not a table, since '{}' is no column of it", array.name));
      }
      rows = array.shape[0];
      columns.push_back({array.name, array.type, {array.attributes}});
    }
    if (columns.empty()) io::refuse(path, "is not a table, since it has no variables");
  }

  void read(std::int64_t first, std::int64_t count, std::span<const Wanted> all) const override {
    const Box box{{first}, {first + count}};
    for (const Wanted& wanted : all) {
      const Column& column = columns[wanted.column];
      const Variable array = dataset_.files().front().variable(column.name);
      const auto copy = [&]<class T>(T /*zero*/, auto& out) {
        const Array<T> values = array.read<T>(box);
        out.insert(out.end(), values.values().begin(), values.values().end());
      };
      if (const auto* reals = std::get_if<std::vector<double>*>(&wanted.values)) {
        copy(0.0, **reals);
        continue;
      }
      io::with_type(column.type, [&]<class T>(T zero) {
        if constexpr (std::is_integral_v<T>) copy(zero, *std::get<0>(wanted.values));
      });
    }
  }

  Rereadable rereadable() const override { return dataset_.rereadable(); }

 private:
  Dataset dataset_;
};

std::shared_ptr<const io::StoredTable> open_table(const std::string& path) {
  const io::Format format = io::format_of(path);
  if (format == io::Format::csv) return io::open_csv(path);
  if (format == io::Format::parquet)
    return io::open_parquet(path.substr(0, path.find_last_not_of('/') + 1));
  if (format != io::Format::other) return std::make_shared<ArraysTable>(path);
  io::refuse(path, "the name of a table must end in .csv, .parquet, .nc or .zarr");
}

// xarray's where() turns integers into real numbers, which hold them exactly up to 2^53.
void read_as_integers(const TableReader& table, std::int64_t first, std::int64_t count,
                      const Column& column, std::vector<std::int64_t>& integers) {
  std::vector<double> reals;
  table.read(first, count, {{column.name, &reals}});
  const double limit = column.type == DataType::float32 ? 0x1p24 : 0x1p53;
  integers.clear();
  for (const double real : reals) {
    if (!(std::abs(real) < limit) || real != std::round(real))
      io::refuse(table.path(), fmt::format("'{}' does not hold integers", column.name));
    integers.push_back(static_cast<std::int64_t>(real));
  }
}

}  // namespace

TableReader::TableReader(const std::string& path) : table_(open_table(path)) {}

const std::string& TableReader::path() const { return table_->path; }
std::int64_t TableReader::row_count() const { return table_->rows; }
const std::vector<Column>& TableReader::columns() const { return table_->columns; }
const Attributes& TableReader::attributes() const { return table_->attributes; }
Rereadable TableReader::rereadable() const { return table_->rereadable(); }

const Column* TableReader::find(const std::string& name) const {
  const auto found = std::ranges::find(columns(), name, &Column::name);
  return found == columns().end() ? nullptr : &*found;
}

void TableReader::read(std::int64_t first, std::int64_t count,
                       const std::vector<WantedColumn>& wanted) const {
  if (first < 0 || count < 0 || count > row_count() - first) {
    throw std::out_of_range(fmt::format("{} has {} rows, so {} cannot be read from row {} on",
                                        path(), row_count(), count, first));
  }
  constexpr std::array kinds{"integers", "numbers", "words"};  // as in WantedColumn::values
  std::vector<io::StoredTable::Wanted> all;
  for (const auto& [name, values] : wanted) {
    const Column* const column = find(name);
    if (column == nullptr) io::refuse(path(), fmt::format("has no column '{}'", name));
    if (values.index() == 0 && column->type <= DataType::float64) {
      read_as_integers(*this, first, count, *column, *std::get<0>(values));
      continue;
    }
    const std::array fits{is_number(column->type) && column->type > DataType::float64,
                          is_number(column->type), !is_number(column->type)};
    if (!fits[values.index()] && io::format_of(path()) != io::Format::csv) {
      io::refuse(path(), fmt::format("'{}' does not hold {}", name, kinds[values.index()]));
    }
    std::visit([](auto* vector) { vector->clear(); }, values);
    all.push_back({static_cast<std::size_t>(column - columns().data()), values});
  }
  if (count > 0) table_->read(first, count, all);
}

}  // namespace bw
