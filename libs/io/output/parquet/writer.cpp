#include "io/output/parquet/writer.hpp"

#include "base/threads.hpp"
#include "io/output/draft_writer.hpp"
#include "io/output/parquet/footer.hpp"
#include "io/output/parquet/kept_rows.hpp"
#include "io/output/range_cutter.hpp"

namespace bw::io::parquet {
namespace {

// Joins the small pieces into row groups, and leaves it to a subclass where the groups go.
class GroupWriter : public DraftWriter {
 public:
  GroupWriter(TableBase& table, const Schema& schema, const Attributes& attributes,
              const std::string& attempt)
      : destination_(table.destination()),
        schema_(schema),
        attributes_(destination_.with_provenance(attributes)),
        draft_(destination_.area().open(attempt)),
        table_(table) {}

  void write(const Bytes& bytes) final {
    const Piece piece = open_piece(bytes);
    auto [form, rows] = from_bytes<PieceHeader>(piece.header);
    all_rows_ += rows.count;
    if (form == Form::group) {
      end_group();
      return put_finished(rows, piece.parts.at(0));
    }
    rows_in_group_ += rows.count;
    if (form == Form::pages) {
      encode_values();
      unread_.emplace_back(runs_.size(), piece.parts.at(0));
      runs_.push_back({std::move(rows), {}});
    } else {
      const auto columns =
          from_bytes<std::vector<Bytes>>(read_part(destination_, piece.parts.at(0)));
      for (std::size_t i = 0; i < values_.size(); ++i) values_[i] += columns.at(i).text();
    }
    if (rows_in_group_ >= limits_.in_joined_group) end_group();
  }

  void write_kept_rows() {
    const KeptRows kept(destination_, schema_);
    all_rows_ = kept.rows_in_groups;
    put_kept(kept.groups);
    std::vector<const void*> starts(kept.rest.size());
    std::ranges::transform(kept.rest, starts.begin(), [](auto& values) { return values.data(); });
    table_.encode(starts, kept.rest.front().size(), [&](const Bytes& piece) { write(piece); });
  }

  void catch_up() final {
    read_runs();
    wait_for_groups();
  }

 protected:
  virtual void wait_for_groups() = 0;  // until none that has been put needs its staged file
  virtual void put_finished(const RowsSummary& rows, const Part& part) = 0;  // see Form::group
  virtual void put_kept(std::span<const KeptRows::Group> groups) = 0;        // before all others
  virtual void put_joined(EncodedRows group) = 0;
  virtual void put_end() = 0;

  const Destination& destination_;
  const Schema& schema_;
  const Attributes attributes_;
  const std::unique_ptr<Draft> draft_;

 private:
  Draft& complete() final {
    end_group();
    put_end();
    table_.on_complete(all_rows_);
    return *draft_;
  }

  void encode_values() {
    if (values_.front().empty()) return;
    std::vector<const void*> columns(values_.size());
    std::ranges::transform(values_, columns.begin(), &std::string::c_str);
    runs_.push_back(
        encode_rows(schema_, columns, values_.front().size() / schema_.front().given.bytes));
    for (std::string& column : values_) column.clear();
  }

  // Several staged pieces are read at once, since shared storage is slow to answer.
  void read_runs() {
    in_parallel(unread_.size(), destination_.area().threads(), [&](std::size_t i) {
      runs_[unread_[i].first].pages = read_part(destination_, unread_[i].second);
    });
    unread_.clear();
  }

  void end_group() {
    if (std::exchange(rows_in_group_, 0) == 0) return;
    encode_values();
    read_runs();
    put_joined(join_into_group(schema_, std::exchange(runs_, {})));
  }

  TableBase& table_;
  const RowLimits limits_{schema_};
  std::int64_t all_rows_ = 0;
  // The group that is being joined has these runs, and then these values.
  std::vector<EncodedRows> runs_;
  std::vector<std::string> values_{schema_.size()};
  std::size_t rows_in_group_ = 0;
  std::vector<std::pair<std::size_t, Part>> unread_;  // the pages of the runs with these indices
};

// In a file system each group is a file, so one that a worker has staged needs only a link.
class FolderWriter final : public GroupWriter {
 public:
  using GroupWriter::GroupWriter;

 private:
  void wait_for_groups() override { pool_.wait_for_all(); }

  // Only the first file has the table's attributes, since they may list thousands of inputs.
  void put_finished(const RowsSummary& rows, const Part& file) override {
    if (files_ > 0) return put(file);
    put_joined({rows, read_part(destination_, file).slice(magic.size(), rows.bytes())});
  }

  void put_joined(EncodedRows group) override {
    put({file_of_one_group(schema_, group, files_ == 0 ? attributes_ : Attributes())});
  }

  void put_kept(std::span<const KeptRows::Group> groups) override {
    if (groups.empty()) return;
    const auto& [file, first] = groups.front();
    const Bytes pages(first.end());
    InputFile::open(file)->read(0, {pages.data(), pages.size()});
    Footer footer(schema_);
    footer.add(first.entry, first.rows, first.end());
    put({Bytes::joined(std::vector{pages, footer.encoded(attributes_)})});
    std::vector<std::string> names;
    while (files_ < std::ssize(groups)) names.push_back(name_of_part(files_++));
    draft_->keep(names);
  }

  void put_end() override {
    if (files_ == 0) put({empty_file(schema_, attributes_)});
    pool_.wait_for_all();
  }

  void put(const Part& file) {
    pool_.add([this, file, number = files_++] { draft_->put(name_of_part(number), file); });
  }

  std::int64_t files_ = 0;
  TaskPool pool_;
};

// In a bucket only one object can appear at once, so all groups make one file.
class BucketWriter final : public GroupWriter {
 public:
  BucketWriter(TableBase& table, const Schema& schema, const Attributes& attributes,
               const std::string& attempt)
      : GroupWriter(table, schema, attributes, attempt) {
    draft_->expect_footer();
    if (destination_.succession().kept == 0) file_.append({Bytes::copy_of(magic)});
  }

 private:
  void wait_for_groups() override { file_.catch_up(); }

  void put_finished(const RowsSummary& rows, const Part& pages) override {
    footer_.add(rows);
    file_.append(pages);
  }

  void put_kept(std::span<const KeptRows::Group> groups) override {
    for (const auto& [file, group] : groups) footer_.add(group.entry, group.rows, group.end());
    file_.keep(groups.empty() ? std::ssize(magic) : groups.back().stored.end());
  }

  void put_joined(EncodedRows group) override { put_finished(group.summary, {group.pages}); }

  void put_end() override { draft_->put_footer(file_.take_rest(), footer_.encoded(attributes_)); }

  Footer footer_{schema_};
  RangeCutter file_{destination_, *draft_};
};

}  // namespace

RowLimits::RowLimits(const Schema& schema) {
  std::size_t row_bytes = 0;
  for (const ColumnSchema& column : schema) row_bytes += column.given.bytes;
  min_for_group = (1 << 20) / std::clamp<std::size_t>(row_bytes, 16, 1024);
  in_joined_group = 8 * min_for_group;
  max_in_piece = 16 * min_for_group;
}

std::unique_ptr<OutputWriter> open_writer(TableBase& table, const Schema& schema,
                                          const Attributes& attributes,
                                          const std::string& attempt) {
  std::unique_ptr<GroupWriter> writer;
  if (table.destination().is_in_bucket()) {
    writer = std::make_unique<BucketWriter>(table, schema, attributes, attempt);
  } else {
    writer = std::make_unique<FolderWriter>(table, schema, attributes, attempt);
  }
  copy_earlier_output(table.destination(), [&] { writer->write_kept_rows(); });
  return writer;
}

}  // namespace bw::io::parquet
