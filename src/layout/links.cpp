#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <blockwork/errors.hpp>
#include <blockwork/links.hpp>
#include <blockwork/serialize.hpp>
#include <numeric>

namespace bw {
namespace {

// A row of blocks for each of some consecutive blocks.
struct Table {
  std::vector<std::size_t> starts{0};
  std::vector<BlockId> blocks{};

  std::size_t rows() const { return starts.size() - 1; }
  std::span<const BlockId> row(std::size_t index) const {
    return {blocks.data() + starts[index], blocks.data() + starts[index + 1]};
  }
  friend bool operator==(const Table&, const Table&) = default;
};

Table tabulate(const Links::TargetsOf& row_of, BlockId first, std::uint32_t rows,
               std::uint32_t block_count) {
  Table table;
  table.starts.reserve(std::size_t{rows} + 1);
  for (BlockId block = first; table.rows() < rows; ++block.value) {
    std::vector<BlockId> row = row_of(block);
    std::ranges::sort(row);
    if (!row.empty() && row.back().value >= block_count) {
      throw BadInput(fmt::format("block {} links to block {}, but the blocks are 0 to {}",
                                 block.value, row.back().value, block_count - 1));
    }
    std::ranges::unique_copy(row, std::back_inserter(table.blocks));
    table.starts.push_back(table.blocks.size());
  }
  return table;
}

// `table` must have the rows of all blocks.
Table transposed(const Table& table) {
  Table reverse{std::vector<std::size_t>(table.starts.size()),
                std::vector<BlockId>(table.blocks.size())};
  for (const BlockId to : table.blocks) ++reverse.starts[to.value + 1];
  std::partial_sum(reverse.starts.begin(), reverse.starts.end(), reverse.starts.begin());
  std::vector<std::size_t> next = reverse.starts;
  for (BlockId from; from.value < table.rows(); ++from.value) {
    for (const BlockId to : table.row(from.value)) reverse.blocks[next[to.value]++] = from;
  }
  return reverse;
}

Table united(const Table& one, const Table& other) {
  Table both;
  for (std::size_t index = 0; index < one.rows(); ++index) {
    std::ranges::set_union(one.row(index), other.row(index), std::back_inserter(both.blocks));
    both.starts.push_back(both.blocks.size());
  }
  return both;
}

// The links of some consecutive blocks.
struct Page {
  BlockId first;
  Table targets;
  std::optional<Table> partners{};  // unless they are the targets

  void add_sources(const Table& sources) {
    if (sources != targets) partners = united(targets, sources);
  }
};

}  // namespace

// A rule's pages are made on first use. Links that were given as a table are one large page.
class Links::Pages {
 public:
  explicit Pages(Table targets)
      : block_count_(targets.rows()),
        fingerprint_(hash_of(to_bytes(std::string("table"), targets.starts, targets.blocks))),
        page_bits_(32),
        pages_(1) {
    auto page = std::make_unique<Page>(Page{BlockId(0), std::move(targets)});
    page->add_sources(transposed(page->targets));
    pages_[0] = page.release();
  }

  Pages(std::uint32_t block_count, Rule rule)
      : block_count_(block_count),
        fingerprint_(hash_of(to_bytes(std::string("rule"), block_count, rule.identity))),
        rule_(std::move(rule)),
        pages_((block_count >> page_bits_) + 1) {}

  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages() {
    for (const Page* page : pages_) delete page;
  }

  std::uint32_t block_count() const { return block_count_; }
  Hash fingerprint() const { return fingerprint_; }

  const Page& page_of(BlockId block) const {
    const std::size_t index = std::uint64_t{block.value} >> page_bits_;
    const Page* page = pages_[index].load(std::memory_order_acquire);
    return page != nullptr ? *page : add_page(index);
  }

 private:
  // It takes no lock, which a forked worker might inherit. Of two threads that race, one discards
  // its page.
  const Page& add_page(std::size_t index) const {
    const BlockId first(index << page_bits_);
    const std::uint32_t rows = std::min(1U << page_bits_, block_count_ - first.value);
    auto page =
        std::make_unique<Page>(Page{first, tabulate(rule_.targets_of, first, rows, block_count_)});
    if (rule_.sources_of) page->add_sources(tabulate(rule_.sources_of, first, rows, block_count_));
    const Page* earlier = nullptr;
    return pages_[index].compare_exchange_strong(earlier, page.get()) ? *page.release() : *earlier;
  }

  std::uint32_t block_count_;
  Hash fingerprint_;
  Rule rule_;
  int page_bits_ = 4;
  mutable std::vector<std::atomic<const Page*>> pages_;
};

Links::Rule Links::Rule::reversed() const {
  return sources_of ? Rule{to_bytes(std::string("reversed"), identity), sources_of, targets_of}
                    : *this;
}

Links::Links(std::uint32_t block_count, const TargetsOf& targets_of)
    : pages_(std::make_shared<const Pages>(
          tabulate(targets_of, BlockId(0), block_count, block_count))) {}

Links Links::by_rule(std::uint32_t block_count, Rule rule) {
  return Links(std::make_shared<const Pages>(block_count, std::move(rule)));
}

std::span<const BlockId> Links::targets(BlockId block) const {
  const Page& page = pages_->page_of(block);
  return page.targets.row(block.value - page.first.value);
}

std::span<const BlockId> Links::partners(BlockId block) const {
  const Page& page = pages_->page_of(block);
  return (page.partners ? *page.partners : page.targets).row(block.value - page.first.value);
}

std::uint32_t Links::block_count() const { return pages_->block_count(); }

Hash Links::fingerprint() const { return pages_->fingerprint(); }

}  // namespace bw
