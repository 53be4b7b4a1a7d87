#pragma once

#include "protocol/lasting/index_reader.hpp"
#include "protocol/node/transfer.hpp"

namespace bw {

// Answers this node's own requests for the blobs of one shard or log that no live machine holds.
// It looks in the lasting place first, and then in the orphaned stores.
class Retrieval {
 public:
  struct Sources {
    std::optional<BlobLocation> index;  // in the lasting place
    OrphanedStores::Paths stores;
  };
  using ForEachTransfer = std::function<void(const std::function<void(Transfer&)>&)>;

  // `place` may be null. The node's transfers are later given each blob, or told that the source
  // broke.
  Retrieval(NodeContext& context, LastingPlace* place, Hash manifest,
            ForEachTransfer for_each_transfer);

  void set_sources(Sources sources);
  void serve(const std::vector<Hash>& hashes);
  void tick();

  bool lacks_a_blob() const { return !lacking_.empty(); }  // it could not be had at the last try
  bool is_waiting() const { return !open_.empty(); }
  Time next_answer_due() const;  // unless other retrievals hold it up

 private:
  void on_index(const BlobLocation& index, IndexReader::Result result);
  void read_waiting();
  void read_range(std::vector<BlobLocation> range);
  void read_from_stores(const std::vector<Hash>& hashes);
  std::vector<Hash> give(const std::vector<Blob>& blobs, std::vector<Hash> wanted);
  void refuse(const std::vector<Hash>& hashes);

  NodeContext& context_;
  LastingPlace* place_;
  Address source_;
  ForEachTransfer for_each_transfer_;
  Sources sources_;
  std::optional<IndexReader> reader_;
  std::optional<BlobLocation> index_read_;  // from which `locations_` are
  std::map<Hash, BlobLocation> locations_;
  std::set<Hash> open_;        // asked for, and not answered yet
  std::vector<Hash> waiting_;  // for the index
  std::vector<Hash> to_refuse_;
  std::set<Hash> lacking_;
  std::uint64_t progress_ = 0;  // of the place, as last seen
  Time answered_at_{};
  std::uint64_t bytes_asked_ = 0;  // of the lasting place
  std::size_t store_reads_ = 0;    // that are under way
  Time refuse_at_{};
  CallbackGuard guard_;
};

}  // namespace bw
