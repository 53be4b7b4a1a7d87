#pragma once

// What measure.hpp and link.hpp share: a table about labels, of which each block finds a part.
//
// A label is a whole number, 0 or more. A cell that is negative or NaN has none. Nothing else is
// assumed: a label's cells need not touch, and may lie in any blocks and windows.

#include <blockwork/algorithms/field.hpp>
#include <blockwork/job.hpp>

namespace bw {

// Keep one in each block's state. A `Table` is sorted by id, and has `size()`, `id(row)`,
// `rows(begin, end)` and `combined(parts)`, which adds up the rows that are about the same thing.
template <class Table>
class LabelTable {
 public:
  // The finished rows of one range of ids, which is unrelated to the block's cells. The ranges rise
  // with the blocks' ids. With windows, there are no rows until the last one.
  const Table& table() const { return table_; }

  // The rest is for the steps of measure() and link().
  void begin(const Block& block) {
    if (block.window() == 0) *this = {};
    if (block.window() == windows_++) return;
    throw BadInput("measure and link need each window once: declare them directly in each_window");
  }
  // Parts of about the same size are combined, so that a label that is in every window does not
  // take a row for each, and yet no row is copied often.
  void add(Table part) {
    parts_.push_back(std::move(part));
    while (parts_.size() > 1 && parts_.end()[-2].size() <= 2 * parts_.back().size()) {
      parts_.end()[-2] = Table::combined(std::span(parts_).last(2));
      parts_.pop_back();
    }
  }
  template <class State>
  static void declare_rounds(Job<State>& job, auto member);

  void serialize(auto& archive) { archive(windows_, parts_, table_); }

 private:
  std::int64_t windows_ = 0;
  std::vector<Table> parts_;
  Table table_;
};

// Brings every block's rows to main(), as parts that follow each other once sort_parts() has run.
// If they are too many for one machine, give LabelTable::table() to Job::write_table instead.
template <class State>
auto gather_table(Job<State>& job, auto member) {
  return job.gather([member](State& state) {
    const auto& table = std::invoke(member, state).table();
    return std::vector(table.size() > 0 ? 1 : 0, table);
  });
}

// Needed only if the job has declared another order of its blocks.
template <class Table>
void sort_parts(std::vector<Table>& parts) {
  std::ranges::sort(parts, {}, [](const Table& part) { return part.id(0); });
}

namespace detail {

// A CellSource in one block, for code that does not know the type of the state.
class CellsOfBlock {
 public:
  template <class State>
  CellsOfBlock(const CellSource<State>& source, State& state, const Block& block)
      : field_(source.field()) {
    if (field_ == nullptr) held_ = source.read(state, block);
  }

  // Values that cover the box, and perhaps more.
  Values read(const Box& box) const { return held_ ? *held_ : field_->read(box); }
  // As CellSource::for_each_batch. It reads ahead in `others` too.
  void for_each_batch(const Box& box, std::span<const CellsOfBlock* const> others,
                      const std::function<void(const Values&, const Box&)>& visit) const;

 private:
  const Field* field_;
  std::optional<Values> held_;
};

// Divides the labels among the blocks, in ranges that have about equally many. It judges by the
// labels whose hashes are least, which are a fair sample however often each one occurs.
class LabelRanges {
 public:
  using Sample = std::vector<std::int64_t>;  // sorted

  explicit LabelRanges(std::uint32_t blocks);
  Sample sample_of(std::vector<std::int64_t> ids) const;

  struct Range {
    BlockId owner;
    std::int64_t last = 0;
  };
  std::vector<Range> ranges(const Sample& sample) const;

 private:
  std::uint32_t blocks_;
  std::uint32_t owners_;
};

}  // namespace detail

template <class Table>
template <class State>
void LabelTable<Table>::declare_rounds(Job<State>& job, auto member) {
  using Sample = detail::LabelRanges::Sample;
  const detail::LabelRanges division(job.decomposition().block_count());
  const auto of = [member](State& state) -> LabelTable& { return std::invoke(member, state); };
  // A label may recur in any later window, so these rounds carry nothing until the last.
  const auto is_last = [windows = job.decomposition().window_count()](const Block& block) {
    return block.window() + 1 == windows;
  };
  const Merged<Sample> sample = job.merge(
      [=](State& state, const Block& block) {
        if (!is_last(block)) return Sample();
        Sample ids;
        for (const Table& part : of(state).parts_) {
          for (std::size_t row = 0; row < part.size(); ++row) ids.push_back(part.id(row));
        }
        return division.sample_of(std::move(ids));
      },
      [=](Sample earlier, Sample later) {
        earlier.insert(earlier.end(), later.begin(), later.end());
        return division.sample_of(std::move(earlier));
      });
  job.template redistribute<Table>(
      [=](State& state, RoutedOutbox<Table>& outbox, const Block& block) {
        if (!is_last(block)) return;
        const Table own = Table::combined(std::exchange(of(state).parts_, {}));
        if (own.size() == 0) return;
        std::size_t end = 0;
        for (const auto& [owner, last] : division.ranges(block.get(sample))) {
          const std::size_t begin = end;
          while (end < own.size() && own.id(end) <= last) ++end;
          if (end > begin) outbox.send(owner, own.rows(begin, end));
        }
      },
      // Messages come in the order of their senders, so sums are rounded alike in every run.
      [=](State& state, Inbox<Table>& inbox) {
        std::vector<Table> parts;
        for (auto [from, part] : inbox) parts.push_back(std::move(part));
        of(state).table_ = Table::combined(parts);
      });
}

}  // namespace bw
