#pragma once

// What one launcher does in the staging areas of a job's outputs, apart from writing.
//
// A launcher may stall at any point, and wake during a later run of the same job. So everything in
// an area is named with an epoch, and a launcher removes nothing that is newer than the record by
// which it acts.

#include <blockwork/output.hpp>

#include "protocol/record.hpp"

namespace bw {

using Outputs = std::vector<std::shared_ptr<Output>>;

std::vector<Edition> editions_found(const Outputs& outputs);

// Its calls throw JobFailed, unless they are marked otherwise.
class Attempts {
 public:
  // `process` is a random number.
  Attempts(Outputs outputs, const std::string& machine, std::uint64_t process);

  const Outputs& outputs() const { return outputs_; }

  // Begins this launcher's attempt, unless it has one. No name is ever used twice.
  const std::string& begin(Epoch epoch);
  // For a writer that follows the log while the job runs. It frees the room of those before it.
  const std::string& begin_early(Epoch epoch);
  const std::string& own() const { return own_; }  // empty if there is none
  bool is_own_fenced() const;
  void drop_own() noexcept;

  // Once this has returned, no other attempt that had been begun in that epoch or before can be
  // published.
  void fence_others(Epoch epoch) const;
  // A run whose ledger was lost may have got further than this one. `latest` gives the newest epoch
  // of this run, and is asked after the attempts have been listed, so none of its own is fenced.
  void fence_beyond(const std::function<std::optional<Epoch>()>& latest) const;

  // These only free space. The first is for what a killed launcher of this machine has left. The
  // second is for when the run that had this epoch is over, and cannot be resumed.
  void drop_predecessors() const noexcept;
  void clean_up(Epoch epoch) noexcept;
  void on_failure(const Record& record) noexcept;  // cleans up unless a resume can use the pieces

 private:
  void discard_if(const std::function<bool(const std::string&)>& is_unwanted) const;

  Outputs outputs_;
  std::string machine_tag_;
  std::uint64_t serial_;
  std::string own_;
};

}  // namespace bw
