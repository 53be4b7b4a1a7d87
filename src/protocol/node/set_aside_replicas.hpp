#pragma once

#include "protocol/node/replica_manager.hpp"

namespace bw {

// Keeps this machine's replicas of Record::set_aside, and fetches those of machines that leave. A
// part is whole by the same rule as a replica of the commit: every blob has been verified and then
// synced, and no sync has failed since. But the work is done a little at a time, so that it holds
// up no commit.
class SetAsideReplicas {
 public:
  SetAsideReplicas(NodeContext& context, ReplicaManager& replica_manager)
      : context_(context), replica_manager_(replica_manager) {}

  // Call it before the ReplicaManager hears of the record.
  void on_record(const Record& record);
  void on_replicate_requests(const std::vector<ReplicateRequest>& requests);
  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void on_missing(Hash blob);  // the store has been found not to have it
  void tick();

  // Adds the blobs to keep. Returns false if it does not know those yet, so none may be deleted.
  bool list_blobs(std::vector<Hash>& blobs) const;
  std::set<Hash> whole() const;  // by manifest, or by the head of a log
  bool is_checking() const;      // some part has yet to be found whole or damaged

 private:
  // A check reads the part's indexes, which are its manifest or the segments of its log, verifies
  // the blobs that they name, and syncs. It is repeated for whatever it did not find, since a read
  // that has failed may work later.
  struct Part {
    bool is_log = false;
    std::map<Hash, std::uint64_t> blobs;  // all that are known so far, with their sizes
    std::set<Hash> unread;                // indexes
    std::vector<Hash> to_read;            // those of them that this check has yet to try
    std::vector<Hash> to_verify;
    std::set<Hash> lacking;
    std::uint64_t failed_syncs = 0;         // of the disk, before any blob was verified
    std::optional<Time> check_at = Time();  // nothing during a check, or if it is whole
    bool is_whole = false;
    bool was_checked = false;
    std::optional<Transfer> transfer;  // only if it was requested
    CallbackGuard guard;

    void add(Hash blob, std::uint64_t bytes);
    void add_index(Hash index);
    void learn_from(const Bytes& index);
  };

  Part& part_named(Hash name);
  void distrust(Part& part);
  void check(Part& part);
  void read(Part& part);
  void verify(Part& part);
  void conclude(Part& part);

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  std::map<Hash, bool> is_log_;  // for each part that is set aside, on whichever machine
  std::map<Hash, Part> parts_;
};

}  // namespace bw
