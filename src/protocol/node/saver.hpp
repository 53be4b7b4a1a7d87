#pragma once

#include "protocol/node/keeper.hpp"

namespace bw {

// Gathers what this machine's workers save in one generation into parts.
class Saver {
 public:
  Saver(NodeContext& context, Keeper& keeper) : context_(context), keeper_(keeper) {}

  void begin(const Record& record, const Crew& crew);
  void on_saved(std::uint16_t slot, Saved saved);
  void on_all_saved(const AllSaved& all);
  void on_progress(std::span<const Progress> workers);

  const std::optional<std::vector<Part>>& parts() const { return parts_; }
  std::uint64_t saved_bytes() const { return saved_bytes_; }
  const std::vector<BlockCost>& costs() const { return costs_; }
  const std::optional<Part>& result() const { return result_; }
  const std::optional<Pieces>& pieces() const { return pieces_; }

 private:
  Part hold(std::span<const ManifestEntry> entries);
  void acknowledge(Life life, std::uint16_t slot, std::uint64_t bytes);

  NodeContext& context_;
  Keeper& keeper_;
  Generation generation_;
  Life life_;
  std::size_t part_count_ = 1;
  std::size_t workers_left_ = 0;
  Manifest entries_;
  std::uint64_t saved_bytes_ = 0;
  std::vector<BlockCost> costs_;
  std::optional<std::vector<Part>> parts_;
  std::optional<Part> result_;
  Manifest piece_entries_;
  std::optional<Pieces> pieces_;
  std::vector<std::uint64_t> unacknowledged_bytes_;  // by slot
};

}  // namespace bw
