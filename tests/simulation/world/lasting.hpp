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
  };

  explicit LastingService(World& world) : world_(world) {}

  void write(ObjectName name, const std::string& bytes);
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
  std::uint64_t writes() const { return writes_; }
  // Whether the protocol may believe that it can retrieve this part of the record's commit.
  bool seems_to_have(const Record& record, const Shard& shard) const;

 private:
  World& world_;
  std::map<ObjectName, Object> objects_;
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
  void list(std::function<void(std::optional<ObjectSizes>)> done) override;
  void remove(std::vector<ObjectName> names, std::function<void()> done) override;
  void find(Paths stores, RunId run, std::function<void(Paths)> done) override;
  void read(Paths stores, std::vector<Hash> hashes,
            std::function<void(std::vector<Blob>)> done) override;

  // `serve` has the call's effect, and returns its answer.
  void call(const std::function<Action()>& serve, const Action& fail);
  Duration delay();

  World& world_;
  Process& node_;
};

}  // namespace bw::sim
