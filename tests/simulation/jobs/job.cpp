#include "jobs/job.hpp"

#include <blockwork/sliding.hpp>
#include <set>

#include "core/hash.hpp"
#include "jobs/trail.hpp"

namespace bw::sim {
namespace {

// x -> x * scale + shift. Composing these is associative and not commutative.
struct Affine {
  std::uint64_t scale = 1;
  std::uint64_t shift = 0;
};
Affine compose(Affine first, Affine then) {
  return {first.scale * then.scale, first.shift * then.scale + then.shift};
}

using Words = std::vector<std::uint64_t>;

std::uint64_t digest(const auto& value) { return digest_of(to_bytes(value)); }

void absorb(Tile& tile, Inbox<Words>& inbox) {
  for (const auto& [from, words] : inbox) tile.loud = mix(tile.loud + from.value, digest(words));
}

// A table whose pieces are its rows as they are. Nobody turns them into a file. If it is given a
// staging area, each piece is listed there, and the log has its name after the row.
class RawTable {
 public:
  RawTable(std::string path, StagedPieces staged)
      : output_(std::make_shared<Unwritten>(std::move(path), std::move(staged))) {}

  std::shared_ptr<Output> output() const { return output_; }
  static void encode(const Words& rows, const EmitPiece& emit) {
    for (const std::uint64_t row : rows) emit(to_bytes(row));
  }

 private:
  struct Unwritten final : Output {
    Unwritten(std::string name, StagedPieces staged)
        : name(std::move(name)), staged(std::move(staged)) {}
    Bytes description() const override { return {}; }
    const std::string& path() const override { return name; }
    void prepare(const OutputContext& /*context*/) override {}
    std::unique_ptr<OutputWriter> open(const std::string& /*attempt*/) override { return nullptr; }
    void clean_up(bool /*is_over*/) noexcept override {}
    Bytes stage(Bytes piece, const PieceOrigin& origin) override {
      if (!staged || origin.epoch == Epoch()) return piece;  // the serial model has no epochs
      Bytes named =
          to_bytes(from_bytes<std::uint64_t>(piece), origin.epoch, origin.block, ++serial);
      staged->push_back({origin, hash_of(named)});
      return named;
    }

    std::string name;
    StagedPieces staged;
    std::uint64_t serial = 0;
  };

  std::shared_ptr<Output> output_;
};

class Author {
 public:
  Author(const JobShape& shape, Mischief& mischief)
      : shape_(shape), mischief_(mischief), random_(shape.seed), job_(RunOptions{}, shape.grid) {
    const auto load = [ballast_bytes = shape.ballast_bytes](const Block& block) {
      const std::uint64_t start = mix(1, block.id().value);
      return Tile{.loud = start,
                  .field = Array<std::uint64_t>(block.ghost_bounds(), start),
                  .ballast = std::vector<std::byte>(ballast_bytes)};
    };
    job_.load(load, shape.rereadable ? std::optional(Rereadable{}) : std::nullopt);
  }

  DeclaredJob random_plan() {
    choose_order_and_hints();
    const std::uint32_t count = random_.between(2, 6);
    const std::uint32_t odd_one = random_.below(count);
    for (std::uint32_t index = 0; index < count; ++index) {
      if (index == odd_one) misbehave();
      if (index == 0 && shape_.stays_hot) hot_loop();
      if (index == count - 1 && shape_.lingers) linger();
      const bool goes_by_windows = has_windows() && (index == count / 2 || random_.one_in(6));
      goes_by_windows ? each_window() : any_step();
    }
    if (shape_.flaw == Flaw::rolls_dice || !random_.one_in(10)) affine_merge();
    if (shape_.flaw == Flaw::rolls_dice) merge_rolls();
    if (random_.one_in(5)) work();
    if (shape_.writes_output && (detail::plan_of(job_).outputs.empty() || random_.one_in(3)))
      write_table();
    return finish();
  }

  DeclaredJob sliding_plan() {
    choose_order_and_hints();
    odd_window_ = random_.below(job_.decomposition().window_count());
    Sliding<Tile> sliding = slide(job_, [&] {
      job_.each([](Tile& tile, const Block& block) { tile.loud = mix(tile.loud, block.window()); });
      misbehave();
      if (shape_.lingers) linger();
      if (shape_.flaw == Flaw::rolls_dice) roll_dice();
      depth_ = random_.pick({1, 2, 2});
      for (auto left = random_.below(3); left > 0; --left) any_step();
    });
    sliding.hints(shape_.slide_hints);
    if (random_.one_in(2)) sliding.look_ahead([](const Box& /*cells*/) {});
    if (shape_.flaw == Flaw::rolls_dice || !random_.one_in(8))
      join_windows(sliding, random_.one_in(8));
    return finish();
  }

  DeclaredJob plain_sliding_plan() {
    Sliding<Tile> sliding = slide(job_, [&] {
      shape_.lingers ? in_culprit(&Mischief::linger, 5) : in_culprit(&Mischief::misbehave, {});
    });
    sliding.hints(shape_.slide_hints);
    join_windows(sliding, /*rounds=*/false);
    return finish();
  }

  DeclaredJob exchange_and_merge() {
    const Links faces = Links::adjacent(job_.decomposition(), Neighbors::faces);
    job_.repeat(2, [&] {
      exchange_over(faces);
      if (!shape_.writes_output) return;
      job_.write_table(tables_[0], [](Tile& tile, const Block& block) {
        return Words(block.id().value % 64 == 0 ? 1 : 0, tile.loud);
      });
    });
    affine_merge();
    read_merged();
    affine_merge();
    return finish();
  }

 private:
  using Reader = std::function<std::uint64_t(const PlanContext&)>;

  void any_step() {
    struct Kind {
      void (Author::*declare)();
      std::uint32_t weight;
      bool nests;
    };
    static constexpr std::array kinds{
        Kind{&Author::work, 2, false},         Kind{&Author::exchange, 6, false},
        Kind{&Author::swap_ghosts, 1, false},  Kind{&Author::some_merge, 3, false},
        Kind{&Author::read_merged, 2, false},  Kind{&Author::quiet_loop, 1, false},
        Kind{&Author::repeat, 4, true},        Kind{&Author::repeat_while, 1, true},
        Kind{&Author::when, 1, true},          Kind{&Author::array_merge, 2, false},
        Kind{&Author::spread, 1, false},       Kind{&Author::scan, 1, false},
        Kind{&Author::redistribute, 1, false},
    };
    std::vector<const Kind*> urn;
    for (const Kind& kind : kinds) {
      if (!kind.nests || depth_ < 2) urn.insert(urn.end(), kind.weight, &kind);
    }
    // Only in the seeds that have windows, so that older seeds still draw the plans that they did.
    static constexpr Kind along{&Author::merge_along, 6, false};
    if (has_windows()) urn.insert(urn.end(), along.weight, &along);
    (this->*random_.pick(urn)->declare)();
    if (shape_.flaw == Flaw::rolls_dice && random_.one_in(2)) roll_dice();
    if (shape_.writes_output && random_.one_in(2)) write_table();
  }

  // Most blocks give no rows. Some rows are the same in many blocks and rounds, and so share a
  // blob.
  void write_table() {
    const auto rarity = random_.between(1, 6);  // Compilers differ in the order of arguments.
    job_.write_table(tables_.at(random_.below(2)), [rarity](Tile& tile) {
      const std::uint64_t word = mix(tile.loud, ++tile.silent);
      if (word % rarity > 0) return Words();
      return word % 7 == 0 ? Words{word, 7, word + 1} : Words{word};
    });
  }

  // ---- Steps

  // Some blocks stay as they are, so that commits share blobs.
  void work() {
    job_.each([salt = random_.next()](Tile& tile, const Block& block) {
      if (mix(salt, block.id().value) % 3 > 0) tile.loud = mix(tile.loud, block.iteration());
    });
  }

  void exchange() { exchange_over(random_links()); }

  void exchange_over(const Links& links) {
    const auto send = [counts = random_.one_in(2)](Tile& tile, Outbox<Words>& outbox) {
      if (counts) ++tile.loud;
      for (const BlockId to : outbox.links()) {
        const std::uint64_t word = mix(tile.loud, to.value);
        for (auto left = word % 3; left > 0; --left)
          outbox.send(to, Words(1 + word % 2, word + left));
      }
    };
    job_.exchange<Words>(links, send, absorb);
  }

  void swap_ghosts() {
    job_.each([](Tile& tile, const Block& block) {
      if (tile.field.box() != block.ghost_bounds()) tile.field = Array(block.ghost_bounds(), 0UL);
      if (block.bounds().cells() > 0) tile.field[block.bounds().lower] = tile.loud;
    });
    job_.swap_ghosts(&Tile::field, random_.pick({Neighbors::faces, Neighbors::all}));
    job_.each([](Tile& tile) { tile.loud = digest(tile.field); });
  }

  void quiet_loop() {
    job_.each([most = random_.between(1, 7)](Tile& tile) { tile.fuel = tile.loud % most; });
    const auto send = [](Tile& tile, Outbox<Words>& outbox) {
      if (tile.fuel == 0) return;
      --tile.fuel;
      for (const BlockId to : outbox.links()) outbox.send(to, {tile.loud});
    };
    job_.exchange_until_quiet<Words>(random_links(), send, absorb);
  }

  void some_merge() { random_.one_in(3) ? list_merge() : affine_merge(); }

  void affine_merge() {
    const auto value_of = [counts = random_.one_in(3)](Tile& tile) {
      if (counts) ++tile.silent;
      return Affine{mix(tile.loud, tile.silent) | 1, mix(tile.silent, tile.loud)};
    };
    remember(job_.merge(value_of, compose, {.pure = true}));
  }

  void list_merge() {
    const auto value_of = [](Tile& tile) { return Words(tile.loud % 3, tile.loud + tile.silent); };
    remember(job_.merge(value_of,
                        [](Words& earlier, const Words& later) {
                          earlier.insert(earlier.end(), later.begin(), later.end());
                        },
                        {.pure = true}));
  }

  void merge_along() {
    const auto value_of = [](Tile& tile) {
      return Affine{mix(tile.loud, ++tile.silent) | 1, mix(tile.silent, tile.loud)};
    };
    const auto receive = [](Tile& tile, Affine all) { tile.loud = mix(tile.loud, digest(all)); };
    const auto axes = random_.pick<std::vector<int>>({{0}, {1}, {1}, {1, 0}});
    const Receivers receivers = random_.pick({Receivers::all, Receivers::all, Receivers::first});
    job_.merge_along(axes, value_of, compose, receive, {receivers, random_.pick({2U, 2U, 4U, 8U})});
  }

  static void fill(Tile& tile, std::span<Affine> array) {
    std::uint64_t word = mix(tile.loud, tile.silent);
    for (Affine& element : array) {
      word = mix(word, 1);
      element = {word | 1, mix(word, 2)};
    }
  }
  std::size_t array_length() { return random_.pick({0, 1, 3, 7, 16, 50}); }
  Split split() { return random_.one_in(4) ? Split::never : Split::always; }

  // Here the machines' speeds alone would nearly always choose a single level.
  MergeHints hints(Split split = Split::never) {
    const std::uint32_t count = job_.decomposition().block_count();
    return {random_.one_in(2) ? draw_schedule(random_, count) : Schedule(), split,
            /*fill_sets_all=*/false, /*pure=*/true};
  }

  void array_merge() {
    const std::size_t length = array_length();
    remember(job_.merge_arrays<Affine>(length, fill, compose, {}, hints(split())));
  }

  void spread() {
    const auto keep = [](Tile& tile, std::size_t first, std::span<const Affine> share) {
      tile.loud = mix(tile.loud + first, digest(share));
    };
    const std::size_t length = array_length();
    job_.scatter_arrays<Affine>(length, fill, compose, keep, hints(split()));
  }

  void scan() {
    const auto value_of = [](Tile& tile) { return Affine{tile.loud | 1, tile.silent}; };
    const auto receive = [](Tile& tile, Affine before) { tile.loud += digest(before); };
    remember(job_.scan(value_of, {3, 5}, compose, receive, hints()));
  }

  void redistribute() {
    const auto send = [](Tile& tile, RoutedOutbox<Words>& outbox, const Block& block) {
      for (auto left = ++tile.loud % 5; left > 0; --left) {
        const std::uint64_t word = mix(tile.loud, left);
        outbox.send(BlockId(word % block.decomposition().block_count()), Words(left % 3, word));
      }
    };
    job_.redistribute<Words>(send, absorb, random_.pick({2, 3, 4, 8}));
  }

  void read_merged() {
    if (readable_.empty()) some_merge();
    absorb_merged(random_.pick(readable_));
  }

  void absorb_merged(const Reader& read) {
    job_.each([read](Tile& tile, const Block& block) { tile.loud = mix(tile.loud, read(block)); });
  }

  void repeat() {
    job_.repeat(random_.between(0, depth_ == 0 ? 6 : 2), [&] { body(); });
  }

  bool has_windows() const { return shape_.grid.windows.has_value(); }

  // The ballast is there only inside a window, as a job's input would be.
  void each_window() {
    job_.each_window([&] {
      job_.read([bytes = shape_.ballast_bytes](Tile& tile, const Block& block) {
        tile.loud = mix(tile.loud, digest(block.bounds()));
        tile.ballast.resize(bytes);
      });
      body();
      if (random_.one_in(2)) body();
      if (random_.one_in(2)) job_.each([](Tile& tile) { tile.ballast.clear(); });
    });
  }

  void hot_loop() {
    job_.repeat(random_.between(15, 30), [&] {
      job_.each([&mischief = mischief_](Tile&, const Block& block) {
        if (block.id().value < 3) mischief.toil();
      });
      ++depth_;
      body();
      --depth_;
    });
  }

  void repeat_while() {
    const auto declare = [&] {
      body();
      const auto go_on = [](Tile& tile, const Block& block) {
        return block.iteration() < 3 && tile.loud % block.decomposition().block_count() == 0;
      };
      return job_.merge(go_on, std::logical_or());
    };
    job_.repeat_while(declare, std::identity());
  }

  void when() {
    const Reader read = readable_.empty() ? nullptr : readable_.back();
    const auto holds = [read](const PlanContext& now) {
      return (now.iteration() + (read ? read(now) : 0)) % 2 == 0;
    };
    job_.when(holds, [&] { body(); });
  }

  // A merge inside may never run, so nothing outside reads it.
  void body() {
    const std::size_t readable_outside = readable_.size();
    ++depth_;
    for (auto left = random_.between(1, 2); left > 0; --left) any_step();
    --depth_;
    readable_.resize(readable_outside);
  }

  // ---- Where windows meet

  // In a job that slides, each window has rolls of its own, and its join counts as one more block.
  static BlockId roller(const Block& block, BlockId id, bool slides = true) {
    return id + (slides ? block.window() * (block.decomposition().block_count() + 1) : 0);
  }

  void join_windows(Sliding<Tile>& sliding, bool rounds) {
    struct Joined {
      Trail value;
      std::uint64_t row = 0;
    };
    const auto join = [rolls = shape_.flaw == Flaw::rolls_dice && random_.one_in(2),
                       &mischief = mischief_](std::vector<Tile>& kept, std::vector<Bytes>& seam,
                                              std::vector<Bytes>& earlier, const Block& block) {
      Joined joined{{{{block.window(), digest(earlier), digest(seam)}}}, digest(kept)};
      for (std::size_t i = 0; i < kept.size(); ++i) {
        if (!kept[i].rolls.empty())
          joined.value.rolls[roller(block, BlockId(kept[i].fuel))] = kept[i].rolls;
      }
      const BlockId own = roller(block, BlockId(kept.size()));
      if (rolls) joined.value.rolls[own] = {mischief.roll(own, 0)};
      return joined;
    };
    const auto kept_of = [](Tile& tile, const Block& block) {
      tile.fuel = block.id().value;
      tile.field = {};
      return tile;
    };
    const auto append = [rounds](Trail& earlier, Trail later) {
      std::ranges::copy(later.windows, std::back_inserter(earlier.windows));
      earlier.rolls.merge(later.rolls);
      if (rounds) earlier.rounded = mix(earlier.rounded, later.rounded);
    };
    auto windows = sliding.join([](Tile& tile) { return to_bytes(tile.loud); }, kept_of, join);
    windows.scan([](Joined& joined) { return joined.value; }, Trail{.rounded = 3}, append,
                 [](Joined& joined, const Trail& before) {
                   joined.row = mix(digest(joined), digest(before));
                 });
    if (!shape_.writes_output) return;
    windows.write_table(tables_.at(random_.below(2)),
                        [](Joined& joined) { return Words(joined.row % 3, joined.row); });
  }

  // ---- Flaws

  // In all blocks or only one, and showing at once or only at the next merge.
  void roll_dice() {
    const auto member = random_.pick({&Tile::loud, &Tile::silent});
    job_.each([member, all = random_.one_in(2), slides = odd_window_.has_value(),
               culprit = shape_.culprit, &mischief = mischief_](Tile& tile, const Block& block) {
      if (!all && block.id() != culprit) return;
      tile.rolls.push_back(mischief.roll(roller(block, block.id(), slides), tile.rolls.size()));
      tile.*member = mix(tile.*member, tile.rolls.back());
    });
    if (member == &Tile::silent && random_.one_in(2)) {
      affine_merge();
      absorb_merged(readable_.back());
    }
  }

  void merge_rolls() {
    rolls_ = job_.merge(
        [](Tile& tile, const Block& block) {
          return Rolls{{block.id(), tile.rolls}};
        },
        [](Rolls& earlier, Rolls later) { earlier.merge(later); });
  }

  void misbehave() {
    in_culprit(&Mischief::misbehave, shape_.seed % 2 == 0 ? odd_window_ : std::nullopt);
  }
  void linger() { in_culprit(&Mischief::linger, odd_window_); }

  void in_culprit(void (Mischief::*deed)(), std::optional<std::int64_t> window) {
    job_.each(
        [deed, window, culprit = shape_.culprit, &mischief = mischief_](Tile&, const Block& block) {
          if (block.id() == culprit && (!window || block.window() == window)) (mischief.*deed)();
        });
  }

  // ---- The rest

  Links random_links() {
    const std::uint32_t count = job_.decomposition().block_count();
    if (random_.one_in(3)) return Links::adjacent(job_.decomposition(), Neighbors::faces);
    const bool ring = random_.one_in(3);
    return {count, [&, ring, salt = random_.next()](BlockId block) {
              if (ring) return std::vector{BlockId((block.value + 1) % count)};
              Random own(mix(salt, block.value));
              std::set<BlockId> targets;
              for (auto left = own.below(3); left > 0; --left) targets.emplace(own.below(count));
              return std::vector(targets.begin(), targets.end());
            }};
  }

  void choose_order_and_hints() {
    if (!random_.one_in(3)) {
      std::vector<BlockId> order = morton_order(job_.decomposition());
      if (random_.one_in(2)) random_.shuffle(order);
      job_.order(order);
    }
    PlacementHints hints{.stripe = random_.pick({0U, 0U, 1U, 3U})};
    if (random_.one_in(5)) hints.weights.resize(job_.decomposition().block_count());
    for (float& weight : hints.weights) weight = static_cast<float>(random_.between(1, 9));
    job_.placement_hints(hints);
  }

  template <class T>
  void remember(Merged<T> merged) {
    readable_.push_back([merged](const PlanContext& now) { return digest(now.get(merged)); });
    merges_[merged.index] = readable_.back();
  }

  DeclaredJob finish() {
    if (shape_.gathers) {
      job_.gather([](Tile& tile) {
        const std::uint64_t word = mix(tile.loud, ++tile.silent);
        return Words(word % 3 == 0 ? 0 : word % 3 + tile.ballast.size() / sizeof word, word);
      });
    }
    return {detail::plan_of(job_), merges_, rolls_, staged_};
  }

  const JobShape& shape_;
  Mischief& mischief_;
  Random random_;
  Job<Tile> job_;
  StagedPieces staged_ = std::make_shared<std::vector<StagedPiece>>();
  std::array<RawTable, 2> tables_{RawTable("one", nullptr), RawTable("other", staged_)};
  std::optional<std::int64_t> odd_window_;  // in which the culprit acts; only in a job that slides
  int depth_ = 0;
  std::vector<Reader> readable_;  // merges that have surely run by this point of the plan
  std::map<std::uint32_t, Reader> merges_;
  std::optional<Merged<Rolls>> rolls_;
};

}  // namespace

Schedule draw_schedule(Random& random, std::uint32_t blocks) {
  Schedule schedule;
  while (blocks > 1) {
    const std::uint32_t size = random.between(2, blocks);
    if (blocks % size != 0) continue;
    schedule.push_back(size);
    blocks /= size;
  }
  return schedule;
}

DeclaredJob random_job(const JobShape& shape, Mischief& mischief) {
  return Author(shape, mischief).random_plan();
}

DeclaredJob random_sliding_job(const JobShape& shape, Mischief& mischief) {
  return Author(shape, mischief).sliding_plan();
}

DeclaredJob plain_sliding_job(const JobShape& shape, Mischief& mischief) {
  return Author(shape, mischief).plain_sliding_plan();
}

DeclaredJob exchange_and_merge(const JobShape& shape, Mischief& mischief) {
  return Author(shape, mischief).exchange_and_merge();
}

DeclaredJob long_job(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load(
      [bytes = shape.ballast_bytes](const Block& block) {
        return Tile{.loud = block.id().value, .ballast = std::vector<std::byte>(bytes)};
      },
      Rereadable{});
  const auto send = [](Tile& tile, Outbox<std::uint64_t>& outbox) {
    for (const BlockId to : outbox.links()) outbox.send(to, tile.loud);
  };
  const auto receive = [](Tile& tile, Inbox<std::uint64_t>& inbox) {
    for (const auto& [from, word] : inbox) tile.loud = mix(tile.loud, word);
  };
  const Links links = Links::adjacent(job.decomposition(), Neighbors::faces);
  job.repeat(200, [&] { job.exchange<std::uint64_t>(links, send, receive); });
  return {detail::plan_of(job)};
}

}  // namespace bw::sim
