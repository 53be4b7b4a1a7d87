#pragma once

// Keeps this machine's copies. It says that it holds a part only once it has checked and synced
// every blob of it, however they came to be there, and deletes only what no commit can come to
// name.

#include "protocol/node/transfer.hpp"
#include "protocol/node/watched_store.hpp"

namespace bw {

class ReplicaManager {
 public:
  // The output's pieces are in the same store, but are looked after by others.
  struct Guests {
    // Adds the blobs that must not be deleted, or returns false if none may be for now.
    std::function<bool(std::vector<Hash>&)> list_blobs = [](std::vector<Hash>&) { return true; };
    std::function<void(Hash)> on_missing = [](Hash) {};  // another machine asked for it in vain
  };

  ReplicaManager(NodeContext& context, std::function<void()> changed)
      : context_(context), store_(context), changed_(std::move(changed)) {}
  void set_guests(Guests guests) { guests_ = std::move(guests); }

  // Not called once the job has ended, nor is tick(), so the result is never taken for garbage.
  void on_record(const Record& record);

  // Stores a blob that a part of this generation will name.
  void put(Hash hash, Bytes blob, std::function<void()> done);
  // Holds a part whose blobs have all been put.
  Hash hold_own(const Manifest& manifest);
  void on_replicate_requests(const std::vector<ReplicateRequest>& replicate_requests);

  // For the guests. A blob that cannot be written waits in memory until the disk works again.
  void put_until_stored(Hash hash, Bytes blob, std::function<void()> done);
  void sync_store(std::function<void(bool ok)> done);
  std::uint64_t failed_syncs() const { return failed_syncs_; }
  Store& store() { return store_; }  // for reading
  bool is_stalled() const { return store_.stalled(); }
  bool is_admitted() const { return admitted_; }

  void serve(const BlobsWanted& request);
  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void tick();

  std::set<Hash> holds() const;
  bool checking() const;
  bool writable() const { return writable_; }
  bool failing() const { return own_shards_failed_ || !writable_ || store_.stalled(); }

 private:
  // One part, on its way to being held: read_manifest(), check(), and then sync(). What a replicate
  // request lacks is fetched, and it starts again; any other that lacks something is given up.
  struct LocalReplica {
    enum class Origin : std::uint8_t {
      found,    // the commit names it, and it may be on this disk
      own,      // this machine's workers saved it in this generation
      request,  // it is fetched from other machines
    };

    Origin origin = Origin::found;
    bool held = false;
    bool of_pieces = false;  // kept until a rollback, whatever the commit names
    std::optional<Manifest> manifest;
    std::optional<Transfer> transfer;  // of a replicate request
    std::size_t fetching = 0;          // blobs
    CallbackGuard guard;
  };

  struct Unwritten {
    Hash hash;
    Bytes blob;
    std::function<void()> done;
  };

  void list_shards();
  void look_for_replicas();
  void write(Hash hash, Bytes blob, std::function<void()> done);
  void fill_gaps(Hash blob);
  LocalReplica& begin(Hash manifest, LocalReplica::Origin origin);
  void read_manifest(Hash manifest);
  void check(Hash manifest);
  void sync(Hash manifest);
  void on_lacking(Hash manifest, const std::vector<Hash>& lacking);
  void on_fetched(Hash manifest, Hash hash, Bytes blob, const std::function<void()>& done);
  void give_up(Hash manifest);
  void on_write_failed();
  void mark_corrupt(Hash blob);
  void share_link();
  void probe();
  void collect_garbage();

  NodeContext& context_;
  WatchedStore store_;
  std::function<void()> changed_;
  Guests guests_;
  std::vector<Unwritten> unwritten_;   // of the guests
  std::multiset<Hash> being_written_;  // those, and the ones whose put has not returned
  Record record_;
  std::map<Hash, LocalReplica> replicas_;  // by manifest
  std::set<Hash> listed_;                  // the commit's parts that name this machine as a holder
  std::map<Hash, std::set<Hash>> gaps_;    // the blobs that such a part is known to lack
  std::vector<Hash> unreferenced_blobs_;   // put in this generation
  // The ledger has admitted this process. Until then, a commit that counts on what an earlier
  // process stored here may still land, so nothing is deleted and every part is looked for.
  bool admitted_ = false;
  bool has_garbage_ = true;
  bool own_shards_failed_ = false;  // this generation's own parts cannot be completed
  bool writable_ = true;
  std::uint64_t failed_syncs_ = 0;
  std::optional<Time> probe_at_;  // on the host's clock: a disk may be mended during a pause
};

}  // namespace bw
