#pragma once

#include <algorithm>
#include <blockwork/bytes.hpp>
#include <blockwork/grid.hpp>
#include <blockwork/serialize.hpp>
#include <memory>
#include <stdexcept>
#include <vector>

namespace bw {
namespace detail {

// The serial number of the Job that is running, in the launcher and in its workers; else 0.
extern std::uint32_t running_job;

// Throws BadInput if this thread is declaring a loop or a condition of that job, and the merge was
// declared before it.
void check_handle_may_change(std::uint32_t job, std::uint32_t merge);

// Takes what a callback emits for the output with this index in the plan.
class PieceSink {
 public:
  virtual void emit(BlockId block, Round round, std::uint32_t output, Bytes piece) = 0;
  virtual Epoch epoch() const { return {}; }

 protected:
  ~PieceSink() = default;
};

// Adds a word to a hash, by the finalizer of SplitMix64.
constexpr std::uint64_t mix(std::uint64_t hash, std::uint64_t word) {
  hash += (word + 1) * 0x9E37'79B9'7F4A'7C15;
  hash = (hash ^ (hash >> 30)) * 0xBF58'476D'1CE4'E5B9;
  hash = (hash ^ (hash >> 27)) * 0x94D0'49BB'1331'11EB;
  return hash ^ (hash >> 31);
}

// Identifies a step, in these iterations of the loops around it, for Block::seed.
constexpr std::uint64_t place_of(std::uint32_t step, std::span<const std::int64_t> iterations) {
  std::uint64_t hash = mix(0, step);
  for (const std::int64_t iteration : iterations) hash = mix(hash, iteration);
  return hash;
}

// Where the analyst declared a step of the library, which may be several steps or a loop inside.
struct Site {
  std::uint32_t step = 0;
  std::uint32_t loops = 0;  // that are around it
};

}  // namespace detail

// Names the result of a merge. Later callbacks read it with Block::get, and main with Result::get.
// It is a small value: capture it by copy. To carry a value around a loop, use Job::carry.
template <class T>
struct Merged {
  Merged(const Merged&) = default;
  Merged() = default;
  explicit Merged(std::uint32_t merge) : index(merge) {}
  Merged(std::uint32_t merge, std::uint32_t serial) : index(merge), job(serial) {}

  // Throws BadInput inside a loop or a condition, if this names a merge from before that. Its steps
  // are declared only once, so an assignment cannot follow the iterations as the plan runs.
  Merged& operator=(const Merged& other) {
    if (this == &other) return *this;
    if (index != other.index) detail::check_handle_may_change(job, index);
    index = other.index;
    job = other.job;
    return *this;
  }

  std::uint32_t index = UINT32_MAX;
  std::uint32_t job = 0;  // its serial number
};

// A variable of the plan, from Job::carry, which Job::update changes. It is read as a Merged is.
// The job owns it, and callbacks capture it by reference. It cannot be copied, since a copy could
// not both follow the updates, as a capture must, and keep the old value, as a copy should.
template <class T>
class Carried {
 public:
  explicit Carried(Merged<T> slot) : slot_(slot) {}
  Carried(const Carried&) = delete;  // Write `auto&` and `[&]`, or make a copy by job.carry().
  Carried& operator=(const Carried&) = delete;  // Call job.update().

 private:
  template <class State>
  friend class Job;
  friend class MergedValues;

  Merged<T> slot_;
};

// The latest result of each merge. A worker decodes each once, for all of its blocks.
class MergedValues {
 public:
  // The reference is valid until that merge runs again. Throws std::logic_error if it has not run
  // yet, or belongs to another job.
  template <class T>
  const T& get(Merged<T> merged) const {
    if (!are_of_job(merged.job)) {
      throw std::logic_error(
          "that Merged names no merge of this job: it is unset, another job's, or was captured by "
          "reference and is gone");
    }
    if (merged.index >= values_.size() || !values_[merged.index]) {
      throw std::logic_error(
          "a merged value was read before its merge had run: to carry one around a loop, use "
          "job.carry and job.update");
    }
    const Value& value = *values_[merged.index];
    if (!value.decoded) value.decoded = std::make_shared<const T>(from_bytes<T>(value.bytes));
    return *static_cast<const T*>(value.decoded.get());
  }

  template <class T>
  const T& get(const Carried<T>& carried) const {
    return get(carried.slot_);
  }

  bool are_of_job(std::uint32_t serial) const { return job_ == 0 || serial == job_; }

  // Empty if that merge has not run.
  Bytes bytes(std::uint32_t index) const {
    return index < values_.size() && values_[index] ? values_[index]->bytes : Bytes();
  }

  void set(std::uint32_t index, Bytes bytes) {
    if (index >= values_.size()) values_.resize(index + 1);
    values_[index] = std::make_shared<const Value>(Value{std::move(bytes), nullptr});
  }

  // If `source` has not run, then `target` has no value either.
  void copy(std::uint32_t target, std::uint32_t source) {
    values_.resize(std::max<std::size_t>(values_.size(), std::max(target, source) + 1));
    values_[target] = values_[source];
  }

  void serialize(auto& archive) { archive(values_); }

 private:
  struct Value {
    Bytes bytes;
    mutable std::shared_ptr<const void> decoded;
    void serialize(auto& archive) { archive(bytes); }
  };
  std::vector<std::shared_ptr<const Value>> values_;
  std::uint32_t job_ = detail::running_job;
};

// What is the same for every block at one point of the plan.
class PlanContext {
 public:
  // `place` is a hash of the step, and of the iterations of all the loops around it.
  PlanContext(const MergedValues& values, std::int64_t iteration, std::uint64_t place = 0)
      : values_(&values), iteration_(iteration), place_(place) {}

  // The iteration of the innermost loop, counted from 0.
  std::int64_t iteration() const { return iteration_; }

  // The latest result of a merge. The worker owns it, and the reference is valid during the
  // callback. Throws std::logic_error if that merge has not run yet, or belongs to another job.
  template <class T>
  const T& get(Merged<T> merged) const {
    return values_->get(merged);
  }
  template <class T>
  const T& get(const Carried<T>& carried) const {
    return values_->get(carried);
  }

  // For the library's own use, to seed the generators of a condition.
  std::uint64_t place() const { return place_; }

 protected:
  PlanContext at(std::uint32_t step, std::span<const std::int64_t> iterations) const {
    return {*values_, iterations.empty() ? 0 : iterations.back(),
            detail::place_of(step, iterations)};
  }

 private:
  const MergedValues* values_;
  std::int64_t iteration_;
  std::uint64_t place_;
};

// What a callback may know besides its state and its messages. Valid during the callback.
class Block : public PlanContext {
 public:
  Block(const Decomposition& decomposition, BlockId id, Round round, PlanContext context)
      : PlanContext(context), decomposition_(&decomposition), id_(id), round_(round) {}

  // Which block this is, the round that it is in, and the blocks of the present window.
  BlockId id() const { return id_; }
  Round round() const { return round_; }
  const Decomposition& decomposition() const { return *decomposition_; }
  std::int64_t window() const { return decomposition_->window(); }  // 0 outside the windows
  // Its place in the grid of blocks; the cells that it owns; and those with its ghost cells.
  Coords position() const { return decomposition_->position(id_); }
  Box bounds() const { return decomposition_->bounds(id_); }
  Box ghost_bounds() const { return decomposition_->ghost_bounds(id_); }

  // For random numbers, as in `std::mt19937_64 random(block.seed())`. It differs from block to
  // block, step to step and iteration to iteration, and is the same in every run and every replay.
  std::uint64_t seed() const { return detail::mix(place(), id_.value); }

  // For the steps that write output, and for the engine, which gives a sink to the callbacks that
  // may emit.
  void emit(std::uint32_t output, Bytes piece) const {
    if (sink_ == nullptr) throw std::logic_error("this callback cannot write output");
    sink_->emit(id_, round_, output, std::move(piece));
  }
  Epoch epoch() const { return sink_ == nullptr ? Epoch() : sink_->epoch(); }
  void set_sink(detail::PieceSink* sink) { sink_ = sink; }

  // For a merge of the library's that calls the analyst's function: this block as that function is
  // to see it, with one seed and the iteration of the analyst's own loop, however often it is
  // asked.
  Block seen_from(detail::Site site) const {
    if (site.loops > iterations_.size()) throw std::logic_error("a block does not know its loops");
    return {*decomposition_, id_, round_, at(site.step, iterations_.first(site.loops))};
  }
  void set_iterations(std::span<const std::int64_t> outermost_first) {
    iterations_ = outermost_first;
  }

 private:
  const Decomposition* decomposition_;
  BlockId id_;
  Round round_;
  detail::PieceSink* sink_ = nullptr;
  std::span<const std::int64_t> iterations_;  // empty in a local step
};

}  // namespace bw
