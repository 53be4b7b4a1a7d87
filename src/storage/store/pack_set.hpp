#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "storage/lock.hpp"
#include "storage/store/pack.hpp"
#include "storage/store/run_mark.hpp"

namespace bw::storage {

// The packs in one directory and an index of them. It does all that Store promises, but it blocks
// and is for one thread. A process appends only to packs that it made, so nothing is ever written
// after a blob that a crash has left incomplete.
class PackSet {
 public:
  // Throws BadInput. A pack that has reached `full_pack_bytes` takes no more blobs.
  explicit PackSet(Path dir, std::uint64_t full_pack_bytes = 64 << 20);

  // Indexes what earlier processes left. Call it first.
  void load();

  bool put(std::vector<Blob> blobs);
  std::optional<Blob> get(Hash hash);
  std::vector<Hash> lacking(const std::vector<Hash>& hashes);
  bool sync();
  void keep_only(const std::vector<Hash>& hashes);
  void dedicate(RunId run) { run_ = run; }

 private:
  using PackNumber = std::uint64_t;

  struct Pack {
    FileStatus identity;
    std::uint64_t bytes = 0;
    std::uint64_t synced_bytes = 0;
    bool inherited = false;  // this process did not write it
    File writer;  // open until all is synced, since only it is sure to hear of a failed write
    bool is_indexed = true;     // false if a read failed while it was scanned
    bool has_vanished = false;  // but may return, as when a mount drops out for a moment
  };
  struct Place {
    PackNumber pack = 0;
    Extent extent;
    std::uint64_t trusted_before_sync = 0;  // once `syncs_` reaches this, `holds` reads it first
    bool is_vouched_for = false;            // this process has written it, or has read it intact
  };
  struct HashBits {
    std::size_t operator()(Hash hash) const noexcept { return hash.low; }
  };
  using Index = std::unordered_map<Hash, Place, HashBits>;

  Path path_of(PackNumber number) const;
  void scan(PackNumber number);
  bool claim_directory();
  std::optional<PackNumber> create_pack();
  void delete_pack(PackNumber number);
  void forget_beyond(PackNumber number, std::uint64_t bytes);
  void notice_loss(PackNumber number);
  void notice_losses();
  void notice_returns();

  void read_back(Hash hash);
  void read_some_back(const std::vector<Hash>& hashes);

  bool holds(Hash hash);
  std::optional<Blob> read(Hash hash);
  bool append(std::span<const Blob> blobs);
  bool sync_pack(PackNumber number, Pack& pack);
  bool mark_run();
  bool sync_names();
  void drop_unsynced();
  void compact(const std::vector<PackNumber>& sparse);

  Path dir_;
  std::uint64_t full_pack_bytes_;
  Lock lock_;
  std::optional<RunId> run_;
  std::map<PackNumber, Pack> packs_;
  Index index_;
  PackNumber next_pack_ = 1;
  bool is_listed_ = true;              // false if an error may have hidden a pack from load()
  std::optional<PackNumber> growing_;  // the pack that takes new blobs
  std::pair<PackNumber, File> last_read_;
  std::uint64_t syncs_ = 0;
  std::size_t next_read_back_ = 0;
  bool path_synced_ = false;
  bool names_synced_ = false;
  bool lost_blobs_ = false;  // someone deleted or cut a pack, so the next sync must fail
  std::set<Hash> damaged_;   // likewise: found by reading back, and not written again since
  std::set<Hash> in_doubt_;  // `lacking` has named these, perhaps only because a read failed
  std::set<Hash> missed_;    // and these while a pack had vanished
};

}  // namespace bw::storage
