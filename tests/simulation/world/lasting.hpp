#pragma once

#include "protocol/host.hpp"
#include "world/process.hpp"

namespace bw::sim {

// Which machines can read the stores of the others.
enum class StoreSight : std::uint8_t { none, odd_machines, all };

// The lasting place, and what faults do to it.
class LastingService {
 public:
  struct Object {
    std::string written;
    std::optional<std::string> present;  // as it is now
    FolderId folder;
  };

  explicit LastingService(World& world) : world_(world) {}

  void make_folder(FolderId id, const Machine& maker);
  bool sees(const Machine& machine, FolderId id) const;
  void write(FolderId folder, ObjectName name, const std::string& bytes);
  void remove(ObjectName name);
  std::optional<Blob> read(const BlobLocation& blob) const;

  // ---- Faults
  int down = 0;
  int flaky = 0;  // calls fail, and some of those take effect all the same, perhaps much later
  int hung = 0;
  std::optional<std::size_t> hung_for;  // the index of one machine
  void damage();                        // loses, cuts or changes some objects

  // ---- For checkers
  const std::map<ObjectName, Object>& objects() const { return objects_; }  // but those removed
  bool is_beneath_a_mount(FolderId id) const { return own_disks_.contains(id); }
  std::uint64_t writes() const { return writes_; }
  // Whether the protocol may believe that it can retrieve this part of the record's commit.
  bool seems_to_have(const Record& record, const Shard& shard) const;

 private:
  World& world_;
  std::map<ObjectName, Object> objects_;
  std::set<FolderId> folders_;
  std::map<FolderId, const Machine*> own_disks_;  // of those that were made without the mount
  std::uint64_t writes_ = 0;
};

// One node's way to the lasting place, and to the stores of other machines.
class LastingConnection final : public LastingPlace, public OrphanedStores {
 public:
  LastingConnection(World& world, Process& node) : world_(world), node_(node) {}

  bool sees_stores() const;

 private:
  void write(ObjectName name, std::vector<Bytes> contents,
             std::function<void(std::string)> done) override;
  void read(std::vector<BlobLocation> blobs,
            std::function<void(std::optional<std::vector<Blob>>)> done) override;
  bool has_folders() const override;
  void make_folder(FolderId id, std::function<void(std::string)> done) override;
  void use_folder(FolderId id) override { folder_ = id; }
  void look_for_folder(std::function<void(std::optional<std::string>)> done) override;
  void list(std::function<void(std::optional<ObjectSizes>)> done) override;
  void remove(std::vector<ObjectName> names, std::function<void()> done) override;
  void find(Paths stores, RunId run, std::function<void(Paths)> done) override;
  void read(Paths stores, std::vector<Hash> hashes,
            std::function<void(std::vector<Blob>)> done) override;

  // `serve` has the call's effect, and returns its answer.
  void call(const std::function<Action()>& serve, const Action& fail);
  // The same, for a call that fails if this machine does not see the folder.
  void call_in_folder(const std::function<Action()>& serve, const Action& fail);
  Duration delay();

  World& world_;
  Process& node_;
  FolderId folder_;
};

}  // namespace bw::sim
