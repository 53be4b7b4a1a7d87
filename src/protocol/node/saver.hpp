#pragma once

#include "protocol/node/replica_manager.hpp"

namespace bw {

// Stores what this machine's workers save in one generation, and groups it into shards.
class Saver {
 public:
  Saver(NodeContext& context, ReplicaManager& replica_manager)
      : context_(context), replica_manager_(replica_manager) {}

  void begin(const Record& record, const WorkerGroup& worker_group);
  void on_saved(std::uint16_t slot, Saved saved);
  void on_all_saved(const AllSaved& all);
  void on_progress(std::span<const Progress> workers);

  const std::optional<std::vector<Shard>>& shards() const { return shards_; }
  std::uint64_t saved_bytes() const { return saved_bytes_; }
  const std::vector<BlockCost>& costs() const { return costs_; }
  const std::optional<Shard>& result() const { return result_; }
  const std::optional<ResultChunks>& result_chunks() const { return result_chunks_; }

 private:
  Shard hold(std::span<const ManifestEntry> entries);
  void acknowledge(IncarnationId incarnation, std::uint16_t slot, std::uint64_t bytes);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  Generation generation_;
  IncarnationId incarnation_;
  std::size_t shard_count_ = 1;
  std::size_t workers_left_ = 0;
  Manifest entries_;
  std::uint64_t saved_bytes_ = 0;
  std::vector<BlockCost> costs_;
  std::optional<std::vector<Shard>> shards_;
  std::optional<Shard> result_;
  Manifest chunk_entries_;
  std::optional<ResultChunks> result_chunks_;
  std::vector<std::uint64_t> unacknowledged_bytes_;  // by slot
};

}  // namespace bw
