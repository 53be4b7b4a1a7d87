#pragma once

// The merge tree of a field, as pairs of an extremum and the saddle at which it dies. Link with
// Blockwork::algorithms.
//
//   struct Tile { bw::MergeTree tree; };
//   bw::persistence(job, ssh, &Tile::tree, {.min_persistence = 0.05});
//   const auto pairs = bw::gather_pairs(job, &Tile::tree);
//   const bw::PersistenceTable table = bw::sort_pairs(job.run().get(pairs));
//
// Cells connect through their faces, and across the edges of periodic axes. NaN cells are absent.
// Of two equal values, the one with the lower index (in the C order of the grid) is more extreme.

#include <blockwork/algorithms/field.hpp>
#include <blockwork/io/adjacency.hpp>
#include <blockwork/job.hpp>

namespace bw {

enum class Extrema : std::uint8_t { maxima, minima };

struct PersistenceOptions {
  Extrema of = Extrema::maxima;
  // An extremum is reported only if its birth and death differ by more than this.
  double min_persistence = 0;
  // For each axis, the positions at which a cell is no neighbor of the one before it. The holes in
  // the x and y of a Variable need not be given.
  std::array<std::vector<std::int64_t>, max_axes> breaks{};
  // A tree does not go on across a north fold, so a Variable that has one is refused if its last
  // axis is periodic. Turn this on to accept it, and to get an extremum on each side of the fold
  // (journal/halos-across-the-fold.md).
  bool fold_is_edge = false;
};

// An extremum. It dies where its region first touches one that has a more extreme cell.
struct PersistencePair {
  std::int64_t id = 0;       // the index of its cell
  double birth = 0;          // the value of that cell
  double death = 0;          // the value of the saddle; infinite if it never dies
  std::int64_t saddle = -1;  // the index of the cell at which it dies
  std::int64_t parent = -1;  // the most extreme cell of the joined region, when it dies

  friend bool operator==(const PersistencePair&, const PersistencePair&) = default;
};

// One block's part of a merge tree. Keep one in the block's state.
class MergeTree {
 public:
  // Once the steps of persistence() have run: the extrema among this block's own cells, by rising
  // id. The span is valid until those steps run again.
  std::span<const PersistencePair> pairs() const {
    return detail::elements_in<const PersistencePair>(pairs_);
  }
  // The same, in a buffer that can be handed on without copying.
  const Bytes& pair_bytes() const { return pairs_; }

  void serialize(auto& archive) { archive(type_, faces_, graph_, stages_, ancestry_, pairs_); }

 private:
  friend class MergeTreeSteps;

  DataType type_{};
  Bytes faces_;                // the cells on the block's faces, until the neighbors' have come
  Bytes graph_;                // what has yet to be sent up the hierarchy
  std::vector<Bytes> stages_;  // for each level at which this block joined a group
  Bytes ancestry_;             // what came down for the highest of those
  Bytes pairs_;
};

// The callbacks that persistence() declares, apart from the type of the state.
class MergeTreeSteps {
 public:
  MergeTreeSteps(const Decomposition& decomposition, PersistenceOptions options);

  Links face_links() const;
  void sweep(MergeTree& tree, const Values& values, const Block& block,
             Outbox<Bytes>& outbox) const;
  void join_faces(MergeTree& tree, Inbox<Bytes>& inbox) const;

  std::size_t levels() const { return group_shapes_.size() - 1; }
  Links links_up(std::size_t level) const;
  static void send_up(MergeTree& tree, Outbox<Bytes>& outbox);
  static void receive_up(MergeTree& tree, Inbox<Bytes>& inbox);

  Links links_down(std::size_t level) const;
  static void send_down(MergeTree& tree, Outbox<Bytes>& outbox);
  static void receive_down(MergeTree& tree, Inbox<Bytes>& inbox);

  void list_pairs(MergeTree& tree) const;

 private:
  BlockId leader_of(BlockId block, std::size_t level) const;
  Links::Rule to_leaders(std::size_t level) const;

  Decomposition decomposition_;
  PersistenceOptions options_;
  std::vector<Coords> group_shapes_;  // in blocks, for each level; the first is a single block
};

namespace detail {

// As persistence(), but it adds no breaks.
template <class State>
void persistence_by(Job<State>& job, std::type_identity_t<CellSource<State>> cells, auto tree,
                    const PersistenceOptions& options) {
  cells.check_fits(job.decomposition());
  plan_of(job).describe("persistence", cells.description(), offset_of(tree), options);
  const auto steps = std::make_shared<const MergeTreeSteps>(job.decomposition(), options);
  const auto on_tree = [=]<class Mailbox>(void (*step)(MergeTree&, Mailbox&)) {
    return [=](State& state, Mailbox& mailbox) { step(std::invoke(tree, state), mailbox); };
  };
  job.template exchange<Bytes>(
      steps->face_links(),
      [=](State& state, Outbox<Bytes>& outbox, const Block& block) {
        steps->sweep(std::invoke(tree, state), cells.read(state, block), block, outbox);
      },
      [=](State& state, Inbox<Bytes>& inbox) {
        steps->join_faces(std::invoke(tree, state), inbox);
      });
  for (std::size_t level = 0; level < steps->levels(); ++level) {
    job.template exchange<Bytes>(steps->links_up(level), on_tree(&MergeTreeSteps::send_up),
                                 on_tree(&MergeTreeSteps::receive_up));
  }
  for (std::size_t level = steps->levels(); level-- > 0;) {
    job.template exchange<Bytes>(steps->links_down(level), on_tree(&MergeTreeSteps::send_down),
                                 on_tree(&MergeTreeSteps::receive_down));
  }
  job.each([=](State& state) { steps->list_pairs(std::invoke(tree, state)); });
}

}  // namespace detail

namespace detail {
void add_breaks_of(const Variable& variable, const Grid& grid, PersistenceOptions& options);
}

// Declares the steps that compute the merge tree of `cells`. Afterwards `std::invoke(tree, state)`,
// such as a member `&Tile::tree`, holds the pairs of each block's own extrema.
//
// It takes one round, and two more each time that the number of blocks grows eightfold. Only the
// extrema whose regions reach a block's faces leave that block. No bit of the answer depends on the
// blocks. Throws BadInput if the grid has windows, if `cells` is a field of another shape, or if
// min_persistence is negative; and for a Variable, as add_holes (io/adjacency.hpp) does.
template <class State>
void persistence(Job<State>& job, std::type_identity_t<CellSource<State>> cells, auto tree,
                 PersistenceOptions options = {}) {
  cells.check_fits(job.decomposition());
  if (const Field* field = cells.field(); field != nullptr && field->variable()) {
    detail::add_breaks_of(*field->variable(), job.decomposition().grid(), options);
  }
  detail::persistence_by(job, std::move(cells), tree, options);
}

// Brings every block's pairs to main(), for sort_pairs(). If they are too many for one machine,
// give MergeTree::pairs() to Job::write_table instead.
template <class State>
Gathered<Bytes> gather_pairs(Job<State>& job, auto tree) {
  detail::plan_of(job).describe("gather_pairs", detail::offset_of(tree));
  return job.gather(
      [tree](State& state) { return std::vector<Bytes>{std::invoke(tree, state).pair_bytes()}; });
}

// The columns of PersistencePair.
struct PersistenceTable {
  std::vector<std::int64_t> id;
  std::vector<double> birth;
  std::vector<double> death;
  std::vector<std::int64_t> saddle;
  std::vector<std::int64_t> parent;
};

// Joins what gather_pairs() brought into one table, by rising id. It uses several threads, which
// have ended when it returns.
PersistenceTable sort_pairs(std::span<const Bytes> gathered);

}  // namespace bw
