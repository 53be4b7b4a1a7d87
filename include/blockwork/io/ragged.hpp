#pragma once

// A NetCDF file of groups of rows, such as the CF conventions' contiguous ragged array. Link with
// Blockwork::io.
//
// Blocks emit records in sorted runs. The writer keeps the runs on its disk and merges them, so
// that memory need only hold the records of one key at a time.

#include <blockwork/io/table.hpp>

namespace bw {

// One value of a record or a row: an integer, or the bits of a double for a column of real numbers.
using Word = std::int64_t;

struct RaggedLayout {
  struct Table {
    std::string dimension;
    std::vector<Column> columns;  // without any, the file lacks this dimension
  };
  // Variables that have `count` values in each row, along a second dimension. In a row, their
  // values follow those of the other columns, one variable after another.
  struct Samples {
    Table table;
    std::int64_t count = 0;
  };
  // Given all records of one key, in the order in which they were emitted, it appends any number of
  // rows to `rows`, and one to `groups`. It leaves the key out by appending nothing. `number`
  // counts the groups before this one. It runs in the writer, for rising keys, and must be
  // deterministic.
  using Finish = std::function<void(std::span<const Word> records, std::int64_t number,
                                    std::vector<Word>& rows, std::vector<Word>& groups)>;

  Attributes attributes;
  Table rows;
  Table groups;
  Samples samples{};
  std::size_t record_words = 1;
  std::size_t key_word = 0;
  std::int64_t expected_rows = 0;  // keeps the chunks of a small file small
  Finish finish;
};

class RaggedFile : public Output {
 public:
  // Throws BadInput unless `path` ends in .nc and can be written, and the names are distinct.
  static std::shared_ptr<RaggedFile> make(const std::string& path, RaggedLayout layout);

  // Sorts some records, and passes each piece of the result to `emit`. `words` has an entry for
  // each word of a record, with that word of every record.
  virtual void encode(std::span<const std::vector<Word>> words, const EmitPiece& emit) const = 0;

  // How many groups the finished file has. It is known wherever Job::run's `finish` is called.
  virtual std::int64_t group_count() const = 0;
};

}  // namespace bw
