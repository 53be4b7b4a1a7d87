// A CSV in an object store, which joins the file from ranges of several megabytes.
//
// If a job does not slide, its blocks number the bytes of their text, as they do the rows of a Zarr
// table, and each range is put together and staged by one of them. Otherwise each call's text is
// staged as it is, and the writer has the store cut the ranges from those.

#include <numeric>

#include "io/output/chunked_table_writer.hpp"
#include "io/output/compression.hpp"
#include "io/output/csv_printer.hpp"
#include "io/output/draft_writer.hpp"
#include "io/output/range_cutter.hpp"
#include "io/output/row_router.hpp"
#include "io/output/table_base.hpp"
#include "io/tables/stored_table.hpp"

namespace bw::io {
namespace {

Bytes text_of_range(std::span<const RowSlice> slices) {
  std::size_t bytes = 0;
  for (const RowSlice& slice : slices) bytes += slice.end() - slice.begin();
  Bytes text(bytes);
  fill_chunk(slices, 0, 1, decompress_text, text.data());
  return text;
}

class TextSink final : public ChunkSink {
 public:
  TextSink(TableBase& table, const std::string& attempt)
      : table_(table), draft_(table.destination().area().open(attempt)) {}

  void begin(std::int64_t /*chunk_rows*/) override {}

  void take(const FinishedChunk& chunk, const std::vector<Part>& parts, TaskPool& pool) override {
    lines_ += chunk.lines;
    pool.add([this, chunk, text = parts.at(0)] { draft_->put_range(chunk.index, text); });
  }

  void finish(const Slices& slices, TaskPool& pool) override {
    lines_ += lines_that_begin_in(*slices);
    pool.add(
        [this, slices] { draft_->put_range(slices->front().chunk, {text_of_range(*slices)}); });
  }

  Draft& complete(std::int64_t /*rows*/) override {
    table_.on_complete(lines_);
    return *draft_;
  }

 private:
  TableBase& table_;
  const std::unique_ptr<Draft> draft_;
  std::int64_t lines_ = 0;
};

class UnnumberedWriter final : public DraftWriter {
 public:
  UnnumberedWriter(TableBase& table, const std::string& attempt, const std::string& header)
      : table_(table), draft_(table.destination().area().open(attempt)) {
    if (lines_ == 0) file_.append({Bytes::copy_of(header)});
    copy_earlier_output(table.destination(),
                        [&] { file_.keep(bytes_of_csv_rows(table.path(), lines_)); });
  }

  void write(const Bytes& piece) override {
    const auto [header, parts] = open_piece(piece);
    const auto [count, text_bytes] =
        from_bytes<TableHeader>(header).lines.value_or(UnnumberedLines());
    BW_REQUIRE(count > 0);
    lines_ += count;
    file_.append(text_bytes.empty() ? parts.at(0) : Part{text_of(text_bytes, parts)});
  }

  void catch_up() override { file_.catch_up(); }

 private:
  Draft& complete() override {
    file_.finish();
    table_.on_complete(lines_);
    return *draft_;
  }

  TableBase& table_;
  const std::unique_ptr<Draft> draft_;
  RangeCutter file_{table_.destination(), *draft_};
  std::int64_t lines_ = table_.destination().succession().kept;
};

// A job numbers all of its pieces or none, so the first tells which writer is needed.
class EitherWriter final : public OutputWriter {
 public:
  EitherWriter(TableBase& table, std::string attempt, std::string header)
      : table_(table), attempt_(std::move(attempt)), header_(std::move(header)) {}

  void write(const Bytes& piece) override {
    if (!chosen_ && !from_bytes<TableHeader>(open_piece(piece).header).lines) {
      chosen_ = open_chunked_table_writer(table_.destination(), Draft::range_bytes,
                                          std::make_unique<TextSink>(table_, attempt_));
      chosen_->write(piece_of(PackedRows{std::ssize(header_), {compress_text(header_)}}));
    }
    chosen().write(piece);
  }

  void catch_up() override {
    if (chosen_) chosen_->catch_up();
  }
  void seal() override { chosen().seal(); }
  void reserve() override { chosen().reserve(); }
  void publish() override { chosen().publish(); }

 private:
  OutputWriter& chosen() {
    if (!chosen_) chosen_ = std::make_unique<UnnumberedWriter>(table_, attempt_, header_);
    return *chosen_;
  }

  TableBase& table_;
  const std::string attempt_;
  const std::string header_;
  std::unique_ptr<OutputWriter> chosen_;
};

class BucketCsv final : public TableBase {
 public:
  using TableBase::TableBase;

  void add_column(Column column) override {
    TableBase::add_column(std::move(column));
    printer_.add_column(columns().back());
    router_ = make_router();
  }

  const RowChunker* row_chunker() const override { return &router_; }
  std::size_t rows_per_batch() const override { return 1 << 16; }

  // The larger a piece is, the less the store must copy to cut ranges from it.
  void encode(Values values, std::size_t count, const EmitPiece& emit) const override {
    constexpr std::size_t parts_in_piece = 4;
    const std::size_t part_rows = printer_.max_packed_rows();
    for_each_batch(values, count, parts_in_piece * part_rows, [&](Values some, std::size_t rows) {
      UnnumberedLines lines{static_cast<std::int64_t>(rows)};
      std::vector<Bytes> parts;
      for_each_batch(some, rows, part_rows, [&](Values batch, std::size_t batch_rows) {
        PackedLines packed = printer_.lines_of(batch, batch_rows);
        lines.text_bytes.push_back(packed.text_bytes);
        parts.push_back(pack(std::move(packed), Spare::bytes));
      });
      emit(make_piece(to_bytes(TableHeader{.lines = lines}), std::move(parts), Use::copy));
    });
  }

  // Lines are staged as text, which the store can use, but travel in the log as they were packed.
  Bytes stage(Bytes piece, const PieceOrigin& origin) override {
    const auto [header, parts] = open_piece(piece);
    const auto lines = from_bytes<TableHeader>(header).lines;
    if (!lines) return TableBase::stage(std::move(piece), origin);
    const std::uint64_t bytes = std::reduce(lines->text_bytes.begin(), lines->text_bytes.end());
    if (!destination().area().is_worth_copying(bytes)) return piece;
    const Bytes printed = make_piece(to_bytes(TableHeader{.lines = {{lines->count}}}),
                                     {text_of(lines->text_bytes, parts)}, Use::copy);
    const Bytes receipt = TableBase::stage(printed, origin);
    return contents_of(receipt) ? receipt : piece;
  }

  std::unique_ptr<OutputWriter> open(const std::string& attempt) override {
    return std::make_unique<EitherWriter>(*this, attempt, printer_.header());
  }

 private:
  RowRouter make_router() const {
    return {
        Draft::range_bytes, std::ssize(printer_.header()),
        [](std::span<const RowSlice> slices) { return piece_of(slices, {text_of_range(slices)}); }};
  }

  CsvPrinter printer_;
  RowRouter router_ = make_router();
};

}  // namespace

std::shared_ptr<TableFile> make_bucket_csv(const std::string& path) {
  return std::make_shared<BucketCsv>(path);
}

}  // namespace bw::io
