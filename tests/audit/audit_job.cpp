// A job that writes down everything its callbacks are given and give back. See README.md.
//
//   audit_job RECORD ITERATIONS steady|fickle|one-off [BLOCKS [windows]] [run options]
//
// fickle: callbacks are not deterministic. one-off: the input is different each time it is read.
// BLOCKS is 30 times a power of two. The last iteration waits while RECORD/hold exists, and all
// work takes longer while RECORD/slow does. With `windows`, another plan runs: each iteration is a
// window, with merges along axes, and rows for the table catalog.csv.

#include <bit>
#include <blockwork/blockwork.hpp>
#include <blockwork/io/table.hpp>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "history.hpp"

namespace audit {
namespace {

using namespace std::chrono_literals;
using Word = std::uint64_t;
using Words = std::vector<Word>;
using Rows = std::vector<Words>;

constexpr Word min_blocks = 30;
constexpr Word array_length = 37;  // which no group divides evenly
constexpr Word flood_bytes = 1 << 20;
constexpr std::int64_t turns_in_a_hot_spell = 30;
constexpr Word iterations_in_one_place = 3;  // then other blocks are the hot ones
constexpr Word windows_in_one_place = 20;
constexpr Word max_table_rows = 8;  // of one block in one step

Word blocks = min_blocks;
bool is_fickle = false;
std::string record;

// For many machines: the hot spot drifts, and one link is flooded now and then.
bool is_wide() { return blocks > min_blocks; }

Word mix(Word seed, Word word) {
  seed = (seed ^ word) * 0xff51afd7ed558ccd + 0x9e3779b97f4a7c15;
  return seed ^ (seed >> 29);
}

Word chance() { return std::random_device()(); }

struct Cell {
  Words ballast = Words(512);
  Word iteration = 0;
  Word hops = 0;  // that a rumor has left to go
  bool is_hot = false;
  bw::Array<Word> ring;

  Word digest() const {
    Word all = mix(iteration, hops);
    for (const Word word : ballast) all = mix(all, word);
    return all;
  }

  // Changes the state, and returns a word that depends on all of its history.
  Word absorb(Word word) {
    const Word next = mix(digest(), word);
    return ballast[next % ballast.size()] = next;
  }

  // Restoring is slow, so that faults can land in the middle of a move or a recovery.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(ballast, iteration, hops, is_hot, ring);
    if (!std::is_same_v<Archive, bw::Reader>) return;
    const auto takes = is_hot ? 600ms : 40ms;
    History::write("restore", field("state", digest()) + field("takes_ms", takes.count()));
    if (is_hot) std::ofstream(record + "/restoring");
    std::this_thread::sleep_for(takes);
  }
};

// One callback. The digests before and after it chain a block's entries into its history.
class Entry {
 public:
  Entry(const char* step, Cell& cell, const bw::Block& block)
      : step_(step), cell_(cell), block_(block), before_(cell.digest()) {
    cell.absorb(block.round().value);
    if (is_fickle && chance() % 64 == 0) cell.absorb(chance());
  }

  ~Entry() {
    History::write(step_, field("block", block_.id().value) + field("round", block_.round().value) +
                              field("iteration", cell_.iteration) + field("before", before_) +
                              field("after", cell_.digest()) + field("rows", rows_));
  }

  void add(Words row) {
    for (const Word word : row) cell_.absorb(word);
    rows_.push_back(std::move(row));
  }

 private:
  const char* step_;
  Cell& cell_;
  const bw::Block& block_;
  Word before_;
  Rows rows_;
};

// A message is a row: receiver, round of sending, hops left, a word that no other message has.
void post(Entry& entry, Cell& cell, auto& outbox, Word to, const bw::Block& block) {
  const Words message{to, block.round().value, cell.hops, cell.absorb(to)};
  outbox.send(bw::BlockId(to), message);
  entry.add(message);
}

auto receiver(const char* step) {
  return [step](Cell& cell, bw::Inbox<Words>& inbox, const bw::Block& block) {
    Entry entry(step, cell, block);
    for (auto [from, message] : inbox) {
      cell.hops = std::max(cell.hops, message.at(2));
      message.insert(message.begin(), from.value);
      entry.add(message);
    }
  };
}

// Concatenation shows both order and repeats.
void concatenate(Rows& earlier, const Rows& later) {
  earlier.insert(earlier.end(), later.begin(), later.end());
}

auto offer(const char* step) {
  return [step](Cell& cell, const bw::Block& block) {
    Entry entry(step, cell, block);
    const Words row{block.id().value, cell.absorb(0)};
    entry.add(row);
    return Rows{row};
  };
}

void take(const char* step, Cell& cell, const bw::Block& block, const Rows& rows) {
  Entry entry(step, cell, block);
  for (const Words& row : rows) entry.add(row);
}

void toil(const Cell& cell) {
  if (std::filesystem::exists(record + "/slow")) std::this_thread::sleep_for(15ms);
  std::this_thread::sleep_for(cell.is_hot ? 80ms : 5ms);
}

// Blocks move only for a cost that holds in every turn of a loop, the innermost included.
void declare_hot_spell(bw::Job<Cell>& job, const auto& exchange) {
  const auto turn = [&] {
    job.each([](Cell& cell) { toil(cell); });
    exchange();
  };
  job.when(
      [](const bw::PlanContext& now) { return now.iteration() % iterations_in_one_place == 0; },
      [&] { job.repeat(turns_in_a_hot_spell, turn); });
}

// Links that are one-way, far, and to the block itself.
bw::Links odd_links() {
  return bw::Links(blocks, [](bw::BlockId id) {
    return std::vector{id, bw::BlockId((id.value + 1) % blocks),
                       bw::BlockId((id.value * 7 + 11) % blocks)};
  });
}

const auto talk = [](Cell& cell, bw::Outbox<Words>& outbox, const bw::Block& block) {
  Entry entry("talk", cell, block);
  for (const bw::BlockId to : outbox.links()) {
    for (Word n = cell.absorb(1) % 3; n > 0; --n) post(entry, cell, outbox, to.value, block);
  }
};

void declare_exchanges(bw::Job<Cell>& job) {
  const bw::Links links = odd_links();
  const auto converse = [&] { job.exchange<Words>(links, talk, receiver("hear")); };
  job.repeat(2, converse);
  if (is_wide()) declare_hot_spell(job, converse);

  const auto whisper = [](Cell& cell, bw::Outbox<Words>& outbox, const bw::Block& block) {
    Entry entry("whisper", cell, block);
    if (cell.hops == 0) return;
    --cell.hops;
    post(entry, cell, outbox, outbox.links()[cell.absorb(2) % outbox.links().size()].value, block);
    cell.hops = 0;
  };
  job.exchange_until_quiet<Words>(links, whisper, receiver("overhear"));

  const auto scatter = [](Cell& cell, bw::RoutedOutbox<Words>& outbox, const bw::Block& block) {
    Entry entry("scatter", cell, block);
    for (int n = 0; n < 2; ++n) post(entry, cell, outbox, cell.absorb(3) % blocks, block);
  };
  job.redistribute<Words>(scatter, receiver("gather"));

  job.each([](Cell& cell, const bw::Block& block) {
    cell.ring = bw::Array(block.ghost_bounds(), offer("show")(cell, block)[0][1]);
  });
  job.swap_ghosts(&Cell::ring);
  job.each([](Cell& cell, const bw::Block& block) {
    take("see", cell, block, {{cell.ring.values().front(), cell.ring.values().back()}});
  });
}

std::vector<std::uint32_t> widened(std::vector<std::uint32_t> schedule) {
  if (is_wide()) schedule.push_back(blocks / min_blocks);
  return schedule;
}

// The digits of a number in base 3, modulo 2^64: appending them is not commutative.
struct Digits {
  Word value = 0;
  Word scale = 1;
};

auto filler(const char* step) {
  return [step](Cell& cell, std::span<Digits> array, const bw::Block& block) {
    const Word word = offer(step)(cell, block)[0][1];
    for (Word i = 0; i < array.size(); ++i) array[i] = {word + i, 3};
  };
}

Digits append(Digits earlier, Digits later) {
  return {earlier.value * later.scale + later.value, earlier.scale * later.scale};
}

Words values_of(std::span<const Digits> array) {
  Words values;
  for (const Digits& digits : array) values.push_back(digits.value);
  return values;
}

void declare_array_merges(bw::Job<Cell>& job) {
  const auto array =
      job.merge_arrays<Digits>(array_length, filler("offer-array"), append, {},
                               {.schedule = widened({5, 3, 2}), .split = bw::Split::always});
  job.each([=](Cell& cell, const bw::Block& block) {
    take("take-array", cell, block, {values_of(block.get(array))});
  });
  job.scatter_arrays<Digits>(
      array_length, filler("offer-spread"), append,
      [](Cell& cell, std::size_t first, std::span<const Digits> share, const bw::Block& block) {
        take("take-spread", cell, block, {{first}, values_of(share)});
      });
}

// Sums of numbers so unlike in size that their bits show the grouping, for as long as they say so.
void declare_sums(bw::Job<Cell>& job) {
  const auto number = [](Cell& cell, const bw::Block& block) {
    const Word word = offer("addend")(cell, block)[0][1];
    return std::ldexp(static_cast<double>(static_cast<std::int64_t>(word) >> 11), word % 8);
  };
  const auto once = [&] {
    const auto sum = job.merge(number, std::plus());
    job.each([=](Cell& cell, const bw::Block& block) {
      take("sum", cell, block, {{std::bit_cast<Word>(block.get(sum))}});
    });
    return sum;
  };
  job.repeat_while(once, [](double sum) { return std::bit_cast<Word>(sum) % 3 == 0; });
}

void declare_merges(bw::Job<Cell>& job) {
  const auto list = job.merge(offer("offer"), concatenate);
  job.each([=](Cell& cell, const bw::Block& block) { take("take", cell, block, block.get(list)); });
  job.when([=](const bw::PlanContext& now) { return now.get(list)[0][1] % 2 == 0; },
           [&] {
             job.each([](Cell& cell, const bw::Block& block) { take("aside", cell, block, {}); });
           });

  job.scan(offer("offer-scan"), Rows(), concatenate,
           [](Cell& cell, const Rows& before, const bw::Block& block) {
             take("take-scan", cell, block, before);
           },
           {.schedule = widened({2, 3, 5})});
  declare_array_merges(job);
  declare_sums(job);
}

// Now and then every block sends much to one, which fills its link if that is capped.
void declare_flood(bw::Job<Cell>& job) {
  const auto is_due = [](const bw::PlanContext& now) { return now.iteration() % 12 == 9; };
  job.when(is_due, [&] {
    job.merge([](Cell&) { return Words(flood_bytes / sizeof(Word)); }, [](Words&, const Words&) {},
              {.schedule = {static_cast<std::uint32_t>(blocks)}});
  });
}

void work(Cell& cell, const bw::Block& block, Word iterations, Word hot_iterations) {
  const Word id = block.id().value;
  cell.is_hot = is_wide() ? id * 5 / blocks == cell.iteration / hot_iterations % 5 : id < 4;
  toil(cell);
  while (cell.iteration + 1 == iterations && std::filesystem::exists(record + "/hold")) {
    std::this_thread::sleep_for(10ms);
  }
  const Entry entry("work", cell, block);
  ++cell.iteration;
  cell.hops = cell.absorb(4) % 7;
}

void declare_iterations(bw::Job<Cell>& job, Word iterations) {
  job.repeat(iterations, [&] {
    job.each([=](Cell& cell, const bw::Block& block) {
      work(cell, block, iterations, iterations_in_one_place);
    });
    declare_exchanges(job);
    declare_merges(job);
    if (is_wide()) declare_flood(job);
  });
}

bw::Grid ring_grid() {
  const auto count = static_cast<std::int64_t>(blocks);
  return {.cells = count, .blocks = count, .ghost = 1, .periodic = {true}};
}

// A window has 3 x 5 blocks in each of its rows. The last row of the last window has no cells.
bw::Grid windowed_grid(Word windows) {
  const auto rows = static_cast<std::int64_t>(blocks / 15);
  const auto all_rows = rows * static_cast<std::int64_t>(windows) - 1;
  return {.cells = {2 * all_rows, 3, 5},
          .blocks = {all_rows, 3, 5},
          .windows = {{.axis = 0, .blocks = rows}}};
}

void declare_group_merge(bw::Job<Cell>& job, const char* offered, const char* taken,
                         std::vector<int> axes, bw::GroupMergeOptions options) {
  const auto receive = [taken](Cell& cell, const Rows& rows, const bw::Block& block) {
    take(taken, cell, block, rows);
  };
  job.merge_along(std::move(axes), offer(offered), concatenate, receive, options);
}

// The history has one word for each call, from which the checker works out its rows.
Rows table_rows(Cell& cell, const bw::Block& block) {
  const Word word = offer("emit")(cell, block)[0][1] >> 2;
  Rows rows;
  for (Word i = 0; i < word % max_table_rows; ++i) rows.push_back({block.id().value, word + i});
  return rows;
}

void declare_windows(bw::Job<Cell>& job, Word windows) {
  bw::TableOutput<Words> table("catalog.csv");
  table.column("block", [](const Words& row) { return static_cast<std::int64_t>(row[0]); });
  table.column("word", [](const Words& row) { return static_cast<std::int64_t>(row[1]); });
  job.each_window([&] {
    job.read([=](Cell& cell, const bw::Block& block) {
      work(cell, block, windows, windows_in_one_place);
      const bw::Box box = block.bounds();
      Words row{static_cast<Word>(block.window()), static_cast<Word>(box.cells())};
      for (int axis = 0; axis < 3 && box.cells() > 0; ++axis) row.push_back(box.lower[axis]);
      take("bounds", cell, block, {row});
    });
    job.write_table(table, table_rows);
    job.exchange<Words>(odd_links(), talk, receiver("hear"));
    declare_group_merge(job, "give-row", "take-row", {1, 2}, {});
    declare_group_merge(job, "give-plane", "take-plane", {0, 2}, {.ways = 2});
    declare_group_merge(job, "give-column", "take-column", {0},
                        {.receivers = bw::Receivers::first});
    job.write_table(table, table_rows);
  });
}

void run(int argc, char** argv) {
  const auto options = bw::RunOptions::parse(argc, argv);
  record = options.arguments.at(0);
  const Word iterations = std::stoull(options.arguments.at(1));
  const bool is_one_off = options.arguments.at(2) == "one-off";
  is_fickle = options.arguments.at(2) == "fickle";
  if (options.arguments.size() > 3) blocks = std::stoull(options.arguments[3]);
  History::keep_in(record);

  const bool has_windows = options.arguments.size() > 4;
  bw::Job<Cell> job(options, has_windows ? windowed_grid(iterations) : ring_grid());
  std::vector<bw::BlockId> order;
  for (Word i = 0; i < blocks; ++i) order.emplace_back((i * 13 + 5) % blocks);
  job.order(order);

  const auto load = [=](const bw::Block& block) {
    Cell cell;
    Entry("load", cell, block).add({block.id().value, is_one_off ? chance() : 0});
    return cell;
  };
  job.load(load, is_one_off ? std::nullopt : std::optional(bw::Rereadable{}));
  (has_windows ? declare_windows : declare_iterations)(job, iterations);
  const auto last = job.merge(offer("offer-last"), concatenate);
  const auto gathered = job.gather([](Cell& cell, const bw::Block& block) {
    if (cell.is_hot) std::this_thread::sleep_for(400ms);  // so that faults land here too
    return offer("hand-in")(cell, block);
  });
  bw::detail::plan_of(job).gather_reads_merges = false;  // so that it overlaps with the last merge
  job.name("audit job");
  job.self_contained();
  job.run([&](bw::Result& result) {
    result.notes["answer"] = json(result.get(last));
    result.notes["gathered"] = json(result.get(gathered));
  });
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) { audit::run(argc, argv); }
