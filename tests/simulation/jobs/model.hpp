#pragma once

// What a job means: every block takes each step in turn, in one process, and nothing fails.
// It shares the callbacks with the engine, and nothing else.

#include "jobs/job.hpp"
#include "world/observer.hpp"

namespace bw::sim {

// The digest of each merge that has run, by its index.
using MergedDigests = std::map<std::uint32_t, std::uint64_t>;

using EmittedPiece = std::pair<std::uint32_t, Bytes>;  // with the index of its output

// One callback, for every block. Digests are by block id.
struct Phase {
  Call::Kind kind;
  std::uint32_t step;
  std::int64_t iteration;
  std::uint32_t idle_rounds;          // just before it: one for each iteration that needed no round
  std::vector<std::uint64_t> states;  // as it begins
  std::vector<std::uint64_t> envelopes;  // for a receive
  MergedDigests merged;
  std::vector<Bytes> result_chunks{};   // at the end: of the gathered list, in the declared order
  std::vector<EmittedPiece> emitted{};  // for the outputs, in the declared order
  // These two are for a job that slides. Only the last phase of each window has its carry.
  std::int64_t window = 0;
  Bytes carry{};
};

// The last phase stands for the end, with a step beyond the plan's.
using History = std::vector<Phase>;

History run_model(const Declare& declare, const JobShape& shape, const Rolls& rolls);

// The round that each phase belongs to. Stops after the first merge that has no schedule yet.
std::vector<Round> number_rounds(const History& history, const detail::Plan& plan,
                                 const Schedules& schedules);

std::uint64_t digest_state(const detail::Plan& plan, const void* state);
std::uint64_t digest_envelopes(std::span<const detail::Envelope> envelopes);

}  // namespace bw::sim
