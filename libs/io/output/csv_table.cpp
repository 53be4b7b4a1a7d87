// The workers print the lines, and compress them for the way. The writer's threads put each run of
// pieces at its offset in the temporary file.

#include <fcntl.h>

#include "base/task_pool.hpp"
#include "base/threads.hpp"
#include "io/output/compression.hpp"
#include "io/output/csv_printer.hpp"
#include "io/output/direct_file.hpp"
#include "io/output/table_base.hpp"

namespace bw::io {
namespace {

constexpr std::size_t max_text_bytes = 8 << 20;  // that a piece could come to
// A block's rows are often only a few pages, and the kernel handles large writes far more cheaply.
constexpr std::size_t min_write_bytes = 2 << 20;

struct TextPiece {
  std::int64_t rows = 0;
  std::uint64_t text_bytes = 0;
  Bytes compressed;
};

std::span<char> text_buffer(std::size_t bytes) {
  thread_local std::vector<char> room;
  if (room.size() < bytes) room.resize(bytes);
  return {room.data(), bytes};
}

class CsvWriter final : public OutputWriter {
 public:
  CsvWriter(TableBase& table, const std::string& header)
      : table_(table),
        temporary_(table.path(), table.destination().writer_tag()),
        file_(table.destination(), temporary_.name(), O_WRONLY),
        size_(header.size()) {
    file_.write(0, header);
    // The page cache would take a third of a single core. With more cores, it lets the threads
    // write side by side.
    if (usable_cores() == 1) direct_.emplace(file_, temporary_.name());
  }

  void write(const Bytes& bytes) override {
    const TextPiece& piece = batch_.emplace_back(from_bytes<TextPiece>(bytes));
    batch_bytes_ += piece.text_bytes;
    rows_ += piece.rows;
    if (batch_bytes_ >= min_write_bytes) write_batch();
  }

  void publish() override {
    write_batch();
    pool_.wait_for_all();
    file_.sync();
    temporary_.publish();
    table_.on_published(rows_);
  }

 private:
  void write_batch() {
    pool_.add([this, pieces = std::exchange(batch_, {}), offset = size_, bytes = batch_bytes_] {
      const std::span<char> text = align_for_direct(text_buffer(bytes + page_bytes), offset, bytes);
      for (std::size_t at = 0; const TextPiece& piece : pieces) {
        decompress_text(piece.compressed, text.subspan(at, piece.text_bytes));
        at += piece.text_bytes;
      }
      write_text(offset, {text.data(), text.size()});
    });
    size_ += std::exchange(batch_bytes_, 0);
  }

  void write_text(std::uint64_t offset, std::string_view text) const {
    if (direct_) return direct_->write(offset, text);
    file_.write(offset, text);
    file_.keep_disk_near(offset, pool_.threads() * 2 * max_text_bytes);
  }

  TableBase& table_;
  const TemporaryFile temporary_;
  const OpenFile file_;
  std::optional<DirectFile> direct_;
  std::uint64_t size_;  // without the batch
  std::vector<TextPiece> batch_;
  std::size_t batch_bytes_ = 0;
  std::int64_t rows_ = 0;
  TaskPool pool_;
};

class CsvTable final : public TableBase {
 public:
  using TableBase::TableBase;

  void add_column(Column column) override {
    TableBase::add_column(std::move(column));
    printer_.add_column(columns().back());
  }

  void encode(std::span<const void* const> values, std::size_t count,
              const EmitPiece& emit) const override {
    const std::size_t max_rows =
        std::max<std::size_t>(1, max_text_bytes / printer_.max_row_chars());
    for (std::size_t first = 0; first < count; first += max_rows) {
      const std::size_t rows = std::min(max_rows, count - first);
      char* const begin = text_buffer(rows * printer_.max_row_chars()).data();
      const std::string_view text(begin, printer_.print(from_row(values, first), rows, begin));
      emit(to_bytes(TextPiece{static_cast<std::int64_t>(rows), text.size(), compress_text(text)}));
    }
  }

  std::unique_ptr<OutputWriter> open() override {
    return std::make_unique<CsvWriter>(*this, printer_.header());
  }

 private:
  CsvPrinter printer_;
};

}  // namespace

std::shared_ptr<TableFile> make_csv_table(Destination destination) {
  return std::make_shared<CsvTable>(std::move(destination));
}

}  // namespace bw::io
