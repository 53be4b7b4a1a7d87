// A job that writes down everything its callbacks are given and give back. See README.md.
//
//   audit_job RECORD LAPS steady|fickle|one-off [run options]
//
// fickle: callbacks are not deterministic. one-off: the input is different each time it is read.
// The last lap waits while RECORD/hold exists.

#include <blockwork/blockwork.hpp>
#include <filesystem>
#include <random>
#include <thread>

#include "diary.hpp"

namespace audit {
namespace {

using namespace std::chrono_literals;
using Word = std::uint64_t;
using Words = std::vector<Word>;
using Rows = std::vector<Words>;

constexpr Word blocks = 30;
constexpr Word array_length = 37;  // which no group divides evenly
constexpr Word hot_blocks = 4;

bool is_fickle = false;

Word mix(Word seed, Word word) {
  seed = (seed ^ word) * 0xff51afd7ed558ccd + 0x9e3779b97f4a7c15;
  return seed ^ (seed >> 29);
}

Word chance() { return std::random_device()(); }

struct Cell {
  Words ballast = Words(512);
  Word lap = 0;
  Word hops = 0;  // that a rumor has left to go

  Word digest() const {
    Word all = mix(lap, hops);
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
    if (std::is_same_v<Archive, bw::Reader>) std::this_thread::sleep_for(40ms);
    archive(ballast, lap, hops);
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
    Diary::write(step_, field("block", block_.id().value) + field("round", block_.round().value) +
                            field("lap", cell_.lap) + field("before", before_) +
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

void declare_exchanges(bw::Job<Cell>& job) {
  // Links that are one-way, far, and to the block itself.
  const bw::Links links(blocks, [](bw::BlockId id) {
    return std::vector{id, bw::BlockId((id.value + 1) % blocks),
                       bw::BlockId((id.value * 7 + 11) % blocks)};
  });
  const auto talk = [](Cell& cell, bw::Outbox<Words>& outbox, const bw::Block& block) {
    Entry entry("talk", cell, block);
    for (const bw::BlockId to : outbox.links()) {
      for (Word n = cell.absorb(1) % 3; n > 0; --n) post(entry, cell, outbox, to.value, block);
    }
  };
  job.repeat(2, [&] { job.exchange<Words>(links, talk, receiver("hear")); });

  const auto whisper = [](Cell& cell, bw::Outbox<Words>& outbox, const bw::Block& block) {
    Entry entry("whisper", cell, block);
    if (cell.hops == 0) return;
    --cell.hops;
    post(entry, cell, outbox, outbox.links()[cell.absorb(2) % outbox.links().size()].value, block);
    cell.hops = 0;
  };
  job.exchange_until_quiet<Words>(links, whisper, receiver("overhear"));

  const auto scatter = [](Cell& cell, bw::Postbox<Words>& postbox, const bw::Block& block) {
    Entry entry("scatter", cell, block);
    for (int n = 0; n < 2; ++n) post(entry, cell, postbox, cell.absorb(3) % blocks, block);
  };
  job.redistribute<Words>(scatter, receiver("gather"));
}

// The digits of a number in base 3, modulo 2^64: appending them is not commutative.
struct Digits {
  Word value = 0;
  Word scale = 1;
};

void declare_merges(bw::Job<Cell>& job) {
  const auto list = job.merge(offer("offer"), concatenate);
  job.each([=](Cell& cell, const bw::Block& block) { take("take", cell, block, block.get(list)); });

  job.scan(offer("offer-scan"), Rows(), concatenate,
           [](Cell& cell, const Rows& before, const bw::Block& block) {
             take("take-scan", cell, block, before);
           },
           {.schedule = {2, 3, 5}});

  const auto fill = [](Cell& cell, std::span<Digits> array, const bw::Block& block) {
    const Word word = offer("offer-array")(cell, block)[0][1];
    for (Word i = 0; i < array.size(); ++i) array[i] = {word + i, 3};
  };
  const auto append = [](Digits earlier, Digits later) {
    return Digits{earlier.value * later.scale + later.value, earlier.scale * later.scale};
  };
  const auto array = job.merge_arrays<Digits>(array_length, fill, append, {},
                                              {.schedule = {5, 3, 2}, .split = bw::Split::always});
  job.each([=](Cell& cell, const bw::Block& block) {
    Words values;
    for (const Digits& digits : block.get(array)) values.push_back(digits.value);
    take("take-array", cell, block, {values});
  });
}

void run(int argc, char** argv) {
  bw::Job<Cell> job(argc, argv, bw::Grid{.cells = {blocks}, .blocks = {blocks}});
  const std::string record = job.options().arguments.at(0);
  const Word laps = std::stoull(job.options().arguments.at(1));
  const bool is_one_off = job.options().arguments.at(2) == "one-off";
  is_fickle = job.options().arguments.at(2) == "fickle";
  Diary::keep_in(record);

  std::vector<bw::BlockId> order;
  for (Word i = 0; i < blocks; ++i) order.emplace_back((i * 13 + 5) % blocks);
  job.order(order);

  const auto load = [=](const bw::Block& block) {
    Cell cell;
    Entry("load", cell, block).add({block.id().value, is_one_off ? chance() : 0});
    return cell;
  };
  job.load(load, is_one_off ? std::nullopt : std::optional(bw::Rereadable{}));
  job.repeat(laps, [&] {
    job.each([=](Cell& cell, const bw::Block& block) {
      std::this_thread::sleep_for(block.id().value < hot_blocks ? 80ms : 5ms);
      while (cell.lap + 1 == laps && std::filesystem::exists(record + "/hold")) {
        std::this_thread::sleep_for(10ms);
      }
      const Entry entry("work", cell, block);
      ++cell.lap;
      cell.hops = cell.absorb(4) % 7;
    });
    declare_exchanges(job);
    declare_merges(job);
  });
  const auto last = job.merge(offer("offer-last"), concatenate);
  job.run([&](bw::Result& result) { result.notes["answer"] = json(result.get(last)); });
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) { audit::run(argc, argv); }
