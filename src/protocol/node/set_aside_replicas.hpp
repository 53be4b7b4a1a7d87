#pragma once

#include "protocol/context.hpp"

namespace bw {

// Keeps this machine's replicas of Record::set_aside from being deleted, and finds out which of
// them are whole. Should that become the commit again, they are verified anew, as any replica is.
class SetAsideReplicas {
 public:
  SetAsideReplicas(NodeContext& context, Store& store) : context_(context), store_(store) {}

  // Call it before the ReplicaManager hears of the record.
  void on_record(const Record& record);

  // Adds the blobs to keep. Returns false if it does not know those yet, so none may be deleted.
  bool list_blobs(std::vector<Hash>& blobs) const;
  const std::set<Hash>& whole() const { return whole_; }  // by manifest, or by the head of a log

 private:
  struct Part {
    Hash name;
    bool is_log = false;
    bool is_damaged = false;
    std::vector<Hash> unverified{};
  };

  void read_next_part();
  void read(Hash index);
  void on_index(Part& part, const Bytes& index);
  void verify();

  NodeContext& context_;
  Store& store_;
  std::optional<std::uint32_t> lineage_;  // of the record, while that has such a commit
  std::vector<Part> parts_;               // that list this machine, and have yet to be verified
  std::size_t unread_ = 0;                // the blobs of the first so many are not all known yet
  std::vector<Hash> blobs_;
  std::set<Hash> whole_;
  CallbackGuard guard_;
};

}  // namespace bw
