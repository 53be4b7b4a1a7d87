#include <set>

#include "base/task_pool.hpp"
#include "io/data_type.hpp"
#include "io/output/array_writer.hpp"
#include "io/output/draft_writer.hpp"
#include "io/output/sorted_runs.hpp"
#include "io/output/staged_output.hpp"

namespace bw {
namespace io {
namespace {

constexpr std::size_t piece_bytes = 4 << 20;
constexpr std::int64_t max_chunk_rows = 1 << 14;
constexpr std::size_t writing_threads = 2;  // one turns rows into columns while the other writes

// A variable, and where a row has its values.
struct PlacedColumn {
  std::size_t end_word() const { return first_word + words; }

  Column column;
  std::vector<std::string> dimensions;
  std::size_t first_word = 0;
  std::size_t words = 1;
};

std::vector<PlacedColumn> place(const RaggedLayout::Table& table,
                                const RaggedLayout::Samples& samples = {}) {
  std::vector<PlacedColumn> all;
  const auto next_word = [&] { return all.empty() ? 0 : all.back().end_word(); };
  for (const Column& column : table.columns)
    all.push_back({column, {table.dimension}, next_word()});
  for (const Column& column : samples.table.columns) {
    all.push_back({column,
                   {table.dimension, samples.table.dimension},
                   next_word(),
                   static_cast<std::size_t>(samples.count)});
  }
  return all;
}

class RaggedWriter final : public DraftWriter {
 public:
  RaggedWriter(const Destination& destination, std::string attempt, const RaggedLayout& layout,
               std::int64_t& group_count)
      : destination_(destination),
        attempt_(std::move(attempt)),
        layout_(layout),
        group_count_(group_count),
        chunk_rows_(std::clamp<std::int64_t>(layout.expected_rows, 1, max_chunk_rows)) {}

  void write(const Bytes& piece) override {
    begun().add(read_part(destination_, open_piece(piece).parts.at(0)));
  }

  Draft& complete() override {
    Unwritten rows{row_columns_, 0};
    Unwritten groups{group_columns_, row_columns_.size()};
    std::int64_t row_count = 0;
    std::int64_t group_count = 0;
    begun().merge([&](std::span<const Word> records) {
      const std::int64_t words = std::ssize(rows.words);
      layout_.finish(records, group_count, rows.words, groups.words);
      if (std::ssize(rows.words) == words) return;
      row_count += (std::ssize(rows.words) - words) / static_cast<std::int64_t>(rows.width());
      ++group_count;
      write_chunks(rows, chunk_rows_);
      write_chunks(groups, chunk_rows_);
    });
    runs_.reset();
    write_chunks(rows, 1);
    write_chunks(groups, 1);
    pool_.wait_for_all();
    group_count_ = group_count;
    arrays_->set_rows_along(layout_.groups.dimension, group_count);
    return arrays_->complete(row_count);
  }

 private:
  struct Unwritten {
    std::size_t width() const { return columns.empty() ? 0 : columns.back().end_word(); }

    std::span<const PlacedColumn> columns;
    std::size_t first_array = 0;
    std::int64_t chunk = 0;
    std::vector<Word> words{};  // row after row
  };

  SortedRuns& begun() {
    if (runs_) return *runs_;
    DatasetDescription dataset{layout_.attributes, {}, true};
    for (const std::vector<PlacedColumn>* table : {&row_columns_, &group_columns_}) {
      for (const auto& [column, dimensions, first_word, words] : *table) {
        Shape shape{0, static_cast<std::int64_t>(words)};
        shape.resize(dimensions.size());
        Shape chunk = shape;
        chunk[0] = chunk_rows_;
        dataset.arrays.push_back({column.name, dimensions, shape, element_type(column.type),
                                  column.options.attributes, chunk});
      }
    }
    arrays_ = open_array_writer(destination_, attempt_, std::move(dataset));
    return runs_.emplace(destination_, arrays_->scratch_path(), layout_.record_words,
                         layout_.key_word);
  }

  void write_chunks(Unwritten& table, std::int64_t min_rows) {
    const std::size_t width = table.width();
    const std::size_t chunk_words = chunk_rows_ * width;
    while (!table.words.empty() && table.words.size() >= min_rows * width) {
      const auto full = std::make_shared<Unwritten>(Unwritten{
          table.columns, table.first_array, table.chunk++, std::exchange(table.words, {})});
      table.words.reserve(chunk_words + chunk_words / 8);
      const auto rest = std::span(full->words).subspan(std::min(chunk_words, full->words.size()));
      table.words.assign(rest.begin(), rest.end());
      full->words.resize(chunk_words);
      pool_.add([this, full] { write_chunk(*full); });
    }
  }

  void write_chunk(const Unwritten& table) const {
    constexpr std::int64_t tile_rows = 128;  // these stay in the cache for all of their columns
    const std::size_t width = table.width();
    std::vector<Bytes> chunks;
    for (const PlacedColumn& placed : table.columns) {
      chunks.emplace_back(chunk_rows_ * placed.words * element_type(placed.column.type).bytes);
    }
    for (std::int64_t first = 0; first < chunk_rows_; first += tile_rows) {
      const std::int64_t end = std::min(first + tile_rows, chunk_rows_);
      for (std::size_t column = 0; column < chunks.size(); ++column) {
        const PlacedColumn& placed = table.columns[column];
        with_type(placed.column.type, [&]<class T>(T /*zero*/) {
          using Held = std::conditional_t<std::is_integral_v<T>, Word, double>;
          T* const values = reinterpret_cast<T*>(chunks[column].data());
          const Word* const words = table.words.data() + placed.first_word;
          const std::size_t count = placed.words;
          for (std::size_t k = 0; k < count; ++k) {
            for (std::int64_t row = first; row < end; ++row)
              values[row * count + k] = static_cast<T>(std::bit_cast<Held>(words[row * width + k]));
          }
        });
      }
    }
    for (std::size_t column = 0; column < chunks.size(); ++column) {
      Shape position(table.columns[column].dimensions.size());
      position[0] = table.chunk;
      arrays_->write_chunk(table.first_array + column, position, {chunks[column]});
    }
  }

  const Destination& destination_;
  const std::string attempt_;
  const RaggedLayout& layout_;
  const std::vector<PlacedColumn> row_columns_ = place(layout_.rows, layout_.samples);
  const std::vector<PlacedColumn> group_columns_ = place(layout_.groups);
  std::int64_t& group_count_;
  const std::int64_t chunk_rows_;
  std::unique_ptr<ArrayWriter> arrays_;
  std::optional<SortedRuns> runs_;
  TaskPool pool_{writing_threads};
};

class StagedRagged final : public StagedOutput<RaggedFile> {
 public:
  StagedRagged(const std::string& path, RaggedLayout layout)
      : StagedOutput(path), layout_(std::move(layout)) {
    BW_REQUIRE(layout_.key_word < layout_.record_words && !layout_.rows.columns.empty());
    check_attributes(destination_, layout_.attributes);
    std::set<std::string> names;
    for (const RaggedLayout::Table* table :
         {&layout_.rows, &layout_.samples.table, &layout_.groups}) {
      for (const Column& column : table->columns) {
        check_name(destination_, column.name);
        check_attributes(destination_, column.options.attributes);
        if (names.insert(column.name).second) continue;
        throw BadInput(fmt::format("{} would have two variables named {}", path, column.name));
      }
    }
  }

  Bytes description() const override {
    std::vector<Bytes> columns;
    for (const RaggedLayout::Table* table :
         {&layout_.rows, &layout_.samples.table, &layout_.groups}) {
      for (const auto& [name, type, options] : table->columns) {
        columns.push_back(
            to_bytes(table->dimension, name, type, without_remarks(options.attributes)));
      }
    }
    return to_bytes(columns, layout_.samples.count, layout_.record_words, layout_.key_word);
  }

  void encode(std::span<const std::vector<Word>> words, const EmitPiece& emit) const override {
    BW_REQUIRE(words.size() == layout_.record_words);
    const std::vector<Word>& keys = words[layout_.key_word];
    for (const std::vector<Word>& word : words) BW_REQUIRE(word.size() == keys.size());
    std::vector<std::pair<Word, std::size_t>> order(keys.size());
    for (std::size_t i = 0; i < keys.size(); ++i) order[i] = {keys[i], i};
    std::ranges::stable_sort(order, [](auto& one, auto& other) { return one.first < other.first; });
    const std::size_t record_bytes = words.size() * sizeof(Word);
    for (std::span rest(order); !rest.empty();) {
      const std::size_t count = std::min(rest.size(), 1 + piece_bytes / record_bytes);
      const Bytes records(count * record_bytes);
      auto* next = reinterpret_cast<Word*>(records.data());
      for (const auto& [key, index] : rest.first(count)) {
        for (const std::vector<Word>& word : words) *next++ = word[index];
      }
      emit(make_piece({}, {records}, Use::copy));
      rest = rest.subspan(count);
    }
  }

  std::unique_ptr<OutputWriter> open(const std::string& attempt) override {
    return std::make_unique<RaggedWriter>(destination_, attempt, layout_, row_count_);
  }

  std::int64_t group_count() const override { return row_count_; }

 private:
  const RaggedLayout layout_;
};

}  // namespace
}  // namespace io

std::shared_ptr<RaggedFile> RaggedFile::make(const std::string& path, RaggedLayout layout) {
  if (io::format_of(path) != io::Format::netcdf) {
    throw BadInput(fmt::format("the name of this output must end in .nc, and '{}' does not", path));
  }
  return std::make_shared<io::StagedRagged>(path, std::move(layout));
}

}  // namespace bw
