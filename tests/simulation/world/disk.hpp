#pragma once

#include <deque>
#include <map>

#include "protocol/host.hpp"
#include "world/timeline.hpp"

namespace bw::sim {

class Machine;
class Process;
class World;

// A store that does the least that host.hpp allows, and that faults can be done to.
class Disk : public Store {
 public:
  struct Blob {
    Bytes bytes;
    Time used_at{};  // by a put or a check
    bool synced = false;
    bool damaged = false;    // and nobody has noticed yet
    bool discarded = false;  // left out of keep_only, and not deleted yet
  };
  using Contents = std::map<Hash, Blob>;

  Disk(World& world, Machine& machine) : world_(world), machine_(machine) {}

  void put(bw::Blob given, std::function<void(bool)> done) override;
  void get(Hash hash, std::function<void(std::optional<bw::Blob>)> done) override;
  void lacking(std::vector<Hash> hashes, std::function<void(std::vector<Hash>)> done) override;
  void sync(std::function<void(bool)> done) override;
  void keep_only(std::vector<Hash> hashes) override;
  void set_mark(const SaveMark& mark) override;
  void sync_mark(std::function<void()> done) override;

  // ---- Faults
  int full = 0;  // counts, since faults overlap
  int slow = 0;
  int hung = 0;
  int nearly_full = 0;  // it takes nothing but the probes of DiskHealth
  int unreadable = 0;
  static constexpr Duration slowest = 3s;  // for one operation
  void lose_power();
  void damage(std::uint32_t one_in);
  void replace(Contents contents, std::optional<SaveMark> mark = {});
  void wipe();  // under a live node

  // ---- For checkers
  const Contents& contents() const { return blobs_; }
  const std::optional<SaveMark>& mark() const { return mark_; }       // the durable one
  std::optional<Time> last_refusal() const { return last_refusal_; }  // of a write or a sync
  std::optional<Time> wiped_before(Time time) const;                  // the last such wipe
  static bool is_probe(const Bytes& blob);
  bool readable(Hash hash) const;
  // Whether the blob is intact, synced and not discarded.
  bool keeps(Hash hash) const;
  // The same, or it was so until a fault destroyed it at `since` or later.
  bool kept(Hash hash, Time since) const;

 private:
  void enqueue(Action operation);
  void run_waiting();
  void answer(Action completion);
  void use(Blob& blob) const;
  Blob* find_good(Hash hash);
  void destroyed(Hash hash);
  void collect_garbage();
  void write_mark();

  World& world_;
  Machine& machine_;
  Contents blobs_;
  std::optional<SaveMark> mark_;
  std::optional<SaveMark> wanted_mark_;
  Process* marker_ = nullptr;  // the node that wants it
  std::map<Hash, Time> destroyed_at_;
  std::optional<Time> last_refusal_;
  std::vector<Time> wipes_;
  bool must_fail_a_sync_ = false;
  InOrder operations_;
  std::deque<std::pair<Process*, Action>> waiting_;  // for a disk that hangs, with who asked
};

}  // namespace bw::sim
