#pragma once

#include <blockwork/block.hpp>
#include <blockwork/merging.hpp>
#include <map>
#include <string>
#include <variant>
#include <vector>

namespace bw {

// Names what Job::gather brings together.
template <class T>
struct Gathered {
  std::uint32_t index = 0;  // among the job's gathers
  std::uint32_t job = 0;    // its serial number
};

// A complete answer, and how the run went.
struct Result {
  MergedValues values;
  // Of each block that gave anything, in the declared order: a serialized list for each gather.
  std::vector<Bytes> chunks;
  double read_seconds = 0;                            // the longest that any worker spent loading
  std::vector<std::vector<std::uint32_t>> schedules;  // for each merge in the plan that ran
  std::vector<MergeStats> merges;                     // the same ones, at more length
  std::uint64_t commits = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t blocks_moved = 0;
  // What reading datasets cost the machines of this launcher: "bytes_read", "opens" and so on.
  std::map<std::string, std::int64_t> input_counts;
  // How much of the blocks' states this host wrote to its disk, to stay within `--memory`.
  std::uint64_t spilled_bytes = 0;
  // The program's own fields for the outcome that --json prints.
  std::map<std::string, std::variant<std::string, std::int64_t, double>> notes;

  // The last result of a merge, valid while this Result lives. Throws std::logic_error if that
  // merge never ran, or belongs to another job.
  template <class T>
  const T& get(Merged<T> merged) const& {
    return values.get(merged);
  }
  // A copy, since in `for (auto x : job.run().get(merged))` the Result is gone before the loop.
  template <class T>
  T get(Merged<T> merged) && {
    return values.get(merged);
  }

  // The last value of a variable of the plan, as a copy.
  template <class T>
  T get(const Carried<T>& carried) const {
    return values.get(carried);
  }

  // Throws std::logic_error if that gather belongs to another job.
  template <class T>
  std::vector<T> get(Gathered<T> gathered) const {
    if (!values.are_of_job(gathered.job)) {
      throw std::logic_error(
          "that Gathered names no gather of this job: it is unset, or another job's");
    }
    std::vector<T> all;
    for (const Bytes& chunk : chunks) {
      const Bytes list = from_bytes<std::vector<Bytes>>(chunk).at(gathered.index);
      if (list.empty()) continue;
      for (T& item : from_bytes<std::vector<T>>(list)) all.push_back(std::move(item));
    }
    return all;
  }
};

}  // namespace bw
