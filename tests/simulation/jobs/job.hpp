#pragma once

// Jobs for the simulator, declared through the public API as an analyst would.

#include <blockwork/job.hpp>
#include <map>

#include "layout/schedule.hpp"
#include "world/random.hpp"

namespace bw::sim {

struct Tile {
  std::uint64_t loud = 0;    // shows in messages and in merges
  std::uint64_t silent = 0;  // shows only in merges
  std::uint32_t fuel = 0;    // for how long it passes messages on in a quiet loop
  Array<std::uint64_t> field;
  std::vector<std::uint64_t> rolls;  // every number that chance has given it
  std::vector<std::byte> ballast;
};

// Each block's rolls. With them, a job that is not deterministic can be run again by the model.
using Rolls = std::map<BlockId, std::vector<std::uint64_t>>;

// The things that a correct callback never does, such as drawing random numbers or throwing. The
// model and the real run each have their own implementation.
class Mischief {
 public:
  virtual ~Mischief() = default;
  virtual std::uint64_t roll(BlockId block, std::size_t index) = 0;
  virtual void misbehave() = 0;
  virtual void linger() = 0;  // takes a long time
  virtual void toil() = 0;    // takes longer than other blocks do
};

// The one way in which a job departs from the rules, if any.
enum class Flaw : std::uint8_t { none, rolls_dice, throws, crashes_always, crashes_twice };

struct JobShape {
  std::uint64_t seed = 0;  // decides the steps
  Grid grid;
  std::size_t ballast_bytes = 0;  // in each block
  bool rereadable = true;
  Flaw flaw = Flaw::none;
  BlockId culprit{};       // the block that misbehaves or lingers
  bool stays_hot = false;  // some blocks do, through a long loop, so that they are moved
  bool lingers = false;    // once, so that the job is still running when all has settled
  bool gathers = false;  // a list, to which some blocks give nothing, and others their ballast too
  bool writes_output = false;  // to two tables, here and there in the plan
  bool is_every_block_a_culprit = false;
  SlideHints slide_hints{};
};

using StagedPieces = std::shared_ptr<std::vector<StagedPiece>>;

struct DeclaredJob {
  detail::Plan plan;
  // For each of the job's own merges, by index: a digest of its latest value.
  std::map<std::uint32_t, std::function<std::uint64_t(const PlanContext&)>> merges;
  std::optional<Merged<Rolls>> rolls;  // the last merge of a job that rolls dice
  StagedPieces staged{};               // that lie beside its second table
};

using Declare = std::function<DeclaredJob(const JobShape&, Mischief&)>;

Schedule draw_schedule(Random& random, std::uint32_t blocks);

// A random plan. To cover a new kind of step, add it to the table in job.cpp and to model.cpp.
DeclaredJob random_job(const JobShape& shape, Mischief& mischief);

// A random plan that slides. If its windows meet, the value of their scan is a Trail.
DeclaredJob random_sliding_job(const JobShape& shape, Mischief& mischief);

// A job that slides with one local step, in which window 5 may linger, or all may misbehave.
DeclaredJob plain_sliding_job(const JobShape& shape, Mischief& mischief);

// Two exchanges through faces, a merge, and a step that reads it. If it writes output, one block
// in 64 gives a row after each exchange.
DeclaredJob exchange_and_merge(const JobShape& shape, Mischief& mischief);

// A row of blocks that keep each other in step, for 200 rounds.
DeclaredJob long_job(const JobShape& shape, Mischief& mischief);

}  // namespace bw::sim
