#pragma once

// The job of docs/spec/tracks.md, for the command and for Python.
//
// It is an external sort. In each window, every block reads a part of the catalog, measures the
// steps of its tracks, and emits its rows sorted by track. The file's writer merges those runs. So
// no row passes between blocks, and memory does not depend on the catalog's length.

#include <blockwork/job.hpp>

#include "tracks/bridges.hpp"

namespace tracks {

// What a block holds.
struct Part {
  Eddies eddies;
  Bridges bridges;
};

class Plan {
 public:
  // Opens the input, and divides it to suit these resources. Throws bw::BadInput.
  Plan(const Options& options, const bw::Resources& resources);

  // The job's grid has a cell and a block for each part of the catalog.
  std::int64_t part_count() const { return part_count_; }
  std::int64_t parts_per_window() const { return parts_per_window_; }
  std::vector<bw::TableReader> inputs() const;

  // Declares all steps after Job::load. `part_of` finds the Part in a block's state.
  template <class State>
  void declare(bw::Job<State>& job, auto part_of) const;

  std::int64_t track_count() const { return file_->group_count(); }  // once the job has run

  // These two are for Job::write_table.
  std::shared_ptr<bw::Output> output() const { return file_; }
  void encode(const Eddies& eddies, const bw::EmitPiece& emit) const {
    file_->encode(eddies, emit);
  }

 private:
  template <class State>
  static void declare_bridges(bw::Job<State>& job, auto part_of, std::shared_ptr<const Plan> plan);

  std::map<std::string, std::string> settings() const;
  std::uint64_t part_bytes() const;
  void read(Part& part, const bw::Block& block) const;
  // The highest id that a link to this block may have. It is empty if the block has no part.
  std::vector<Word> last_id(const Part& part, const bw::Block& block) const;

  Options options_;
  Catalog catalog_;
  std::optional<bw::TableReader> links_;
  std::shared_ptr<bw::RaggedFile> file_;
  std::int64_t part_rows_ = 0;
  std::int64_t part_count_ = 0;
  std::int64_t parts_per_window_ = 0;
};

template <class State>
void Plan::declare(bw::Job<State>& job, auto part_of) const {
  for (const auto& [name, value] : settings()) {
    job.record_setting(name, value);
    job.add_to_fingerprint(name + '=' + value);
  }
  job.block_memory(part_bytes());
  const auto plan = std::make_shared<const Plan>(*this);
  job.each_window([&] {
    job.name_steps("read");
    job.read([=](State& state, const bw::Block& block) { plan->read(part_of(state), block); });
    if (links_) declare_bridges(job, part_of, plan);
    job.name_steps("sort");
    job.write_table(*this, [=](State& state) { return std::exchange(part_of(state).eddies, {}); });
  });
}

template <class State>
void Plan::declare_bridges(bw::Job<State>& job, auto part_of, std::shared_ptr<const Plan> plan) {
  using Links = std::vector<Link>;
  job.name_steps("bridge gaps");
  const auto last_ids = job.merge(
      [=](State& state, const bw::Block& block) { return plan->last_id(part_of(state), block); },
      [](std::vector<Word>& earlier, const std::vector<Word>& later) {
        earlier.insert(earlier.end(), later.begin(), later.end());
      });
  job.template redistribute<Links>(
      [=](State& state, bw::RoutedOutbox<Links>& outbox, const bw::Block& block) {
        part_of(state).bridges.send(block.get(last_ids), outbox);
      },
      [=](State& state, bw::Inbox<Links>& inbox) {
        part_of(state).bridges.receive(plan->links_.value(), part_of(state).eddies, inbox);
      });
  const auto findings = job.merge(
      [=](State& state) { return part_of(state).bridges.findings(part_of(state).eddies); },
      &Findings::append);
  job.each([=](State& state, const bw::Block& block) {
    part_of(state).bridges.rename(block.get(findings), part_of(state).eddies);
  });
}

}  // namespace tracks
