#pragma once

// Which labels follow which along an axis, with every split and merge. Python's bw.link is this.
// Link with Blockwork::algorithms.
//
//   struct Tile { bw::Linking eddies; };
//   bw::link(job, &Tile::eddies, labels, {.axis = 0, .gap = 2});
//   job.write_table(table, [](Tile& tile) { return tile.eddies.table().pairs; });

#include <blockwork/algorithms/label_table.hpp>

namespace bw {

struct LinkOptions {
  int axis = 0;  // its two ends are not linked, even if it is periodic
  // A label that has no successor at the next position may skip this many.
  std::int64_t gap = 0;
};

// The label `next` has `overlap` of the cells that `id` had `gap` + 1 positions earlier.
struct Overlap {
  std::int64_t id = 0;
  std::int64_t next = 0;
  std::int64_t overlap = 0;
  std::int64_t gap = 0;

  friend bool operator==(const Overlap&, const Overlap&) = default;
};

// Sorted by id and then by next. Each id has only the pairs with its least gap.
struct Overlaps {
  std::vector<Overlap> pairs;

  std::size_t size() const { return pairs.size(); }
  std::int64_t id(std::size_t row) const { return pairs[row].id; }
  Overlaps rows(std::size_t begin, std::size_t end) const;
  static Overlaps combined(std::span<const Overlaps> parts);
};

namespace detail {
// A block's labels at one position along the axis, as runs in the C order of the other axes.
struct LabelSlice {
  struct Run {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    std::int64_t label = 0;
  };
  std::int64_t position = 0;
  std::vector<Run> runs;
};

// Slices whose successors may lie in the receiver's cells of that window.
struct OpenSlices {
  std::int64_t window = 0;
  std::vector<LabelSlice> slices;
};
}  // namespace detail

// One block's part of link(). Keep one in the block's state.
class Linking : public LabelTable<Overlaps> {
 public:
  void serialize(auto& archive) {
    LabelTable::serialize(archive);
    archive(first_, last_, received_);
  }

 private:
  friend class LinkSteps;

  std::vector<detail::LabelSlice> first_;     // those that earlier blocks' labels can reach
  std::vector<detail::LabelSlice> last_;      // the labels that may go on in later blocks
  std::vector<detail::OpenSlices> received_;  // for later windows
};

// The callbacks that link() declares, apart from the type of the state.
class LinkSteps {
 public:
  LinkSteps(const Decomposition& decomposition, LinkOptions options);

  void link_within(Linking& linking, const detail::CellsOfBlock& labels, const Box& box) const;
  Links links() const;
  void send(Linking& linking, Outbox<detail::OpenSlices>& outbox, const Block& block) const;
  void receive(Linking& linking, Inbox<detail::OpenSlices>& inbox, const Block& block) const;

 private:
  struct Follower {
    BlockId block;
    std::int64_t window = 0;
    std::int64_t first_position = 0;
  };
  // The blocks that have the cells of `box` at the next `gap` + 1 positions.
  std::vector<Follower> followers_of(const Box& box) const;

  Decomposition decomposition_;
  LinkOptions options_;
};

// Declares the steps that find each pair of labels that share cells at consecutive positions. A
// label with no such successor is paired with those at the least distance that has any, skipping at
// most `gap` positions. A label that lasts for several positions may be its own successor, and its
// overlaps are added up. Afterwards `std::invoke(member, state)`, a Linking, holds a range of rows.
//
// The labels are read once, and the answer does not depend on the blocks. It takes an exchange, a
// merge and a redistribution. With windows, declare it directly inside Job::each_window. Throws
// BadInput for a wrong axis, gap or shape; and from the job, if a label is not a whole number.
template <class State>
void link(Job<State>& job, auto member, const SourceFor<State>& labels, LinkOptions options = {}) {
  labels.check_fits(job.decomposition());
  const LinkSteps steps(job.decomposition(), options);
  const auto link_block = [=](State& state, const Block& block) {
    Linking& linking = std::invoke(member, state);
    linking.begin(block);
    if (const Box box = detail::bounds_to_read(block); box.cells() > 0) {
      steps.link_within(linking, {labels, state, block}, box);
    }
  };
  labels.field() != nullptr ? job.read(link_block) : job.each(link_block);
  job.template exchange<detail::OpenSlices>(
      steps.links(),
      [=](State& state, Outbox<detail::OpenSlices>& outbox, const Block& block) {
        steps.send(std::invoke(member, state), outbox, block);
      },
      [=](State& state, Inbox<detail::OpenSlices>& inbox, const Block& block) {
        steps.receive(std::invoke(member, state), inbox, block);
      });
  Linking::declare_rounds(job, member);
}

}  // namespace bw
