#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace bw {

// Carries out one UploadRequest. It first lists the blobs that the last copy lacks, and then packs
// them into as few objects as it can, with a bounded amount in memory. The index of each part
// follows its blobs.
class Upload {
 public:
  // `record` is any that the ledger has held since the copy began. `done` is called once there is a
  // result, and must not destroy the upload.
  Upload(NodeContext& context, Store& store, LastingPlace& place, const Record& record,
         const UploadRequest& request, std::function<void()> done);

  void tick();
  void give_up() { fail(""); }

  UploadRequest::Id id() const { return result_.id; }
  std::optional<UploadResult> result() const;
  // Adds the blobs that must stay in the store, or returns false if it does not know them yet.
  bool list_blobs(std::vector<Hash>& blobs) const;

 private:
  struct Wanted {
    Hash hash;
    std::uint64_t bytes = 0;
  };
  struct Base {  // a shard or a log of the last copy
    Hash manifest;
    BlobLocation location;
    LastingIndex index;
  };
  struct Part {
    UploadRequest::Part asked;
    std::size_t bases_unread = 0;
    std::vector<Base> bases{};
    std::deque<Wanted> lists{};     // its manifest, or its new segments
    std::deque<Wanted> contents{};  // the states or pieces that those name
    LastingIndex index{};
  };
  struct Object {
    ObjectName name;
    std::vector<Bytes> contents{};
    std::map<std::size_t, Hash> unread{};  // from the store, by their places in `contents`
    std::uint64_t bytes = 0;
  };

  void read_bases(Part& part, const std::function<void()>& then);
  void list_shard(Part& part);
  void list_log(Part& part, Hash segment);
  void keep_unchanged_states(Part& part) const;
  void on_listed();
  void pack(Part& part);
  BlobLocation append(Wanted blob, std::optional<Bytes> bytes);
  void send_objects();
  void write(Object& object);
  void get(Hash hash, std::function<void(Bytes)> then);
  void fail(std::string error);
  void end();

  NodeContext& context_;
  Store& store_;
  LastingPlace& place_;
  std::function<void()> done_;
  std::shared_ptr<const Commit> last_;  // the copy that this one builds on, if any
  std::deque<Part> parts_;
  std::size_t unlisted_;  // parts
  std::deque<Object> objects_;
  std::size_t begun_ = 0;  // objects
  std::size_t written_ = 0;
  std::uint64_t bytes_in_flight_ = 0;
  Time advanced_at_;
  std::uint64_t progress_ = 0;  // of the place, at the last tick
  UploadResult result_;
  bool has_ended_ = false;
  CallbackGuard guard_;
};

}  // namespace bw
