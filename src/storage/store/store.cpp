#include "storage/io_thread.hpp"
#include "storage/storage.hpp"
#include "storage/store/pack_set.hpp"
#include "storage/store/save_marks.hpp"

namespace bw {
namespace storage {
namespace {

// Puts that arrive while the disk is busy share one write and one posted completion.
struct PutBatch {
  static constexpr std::uint64_t full_bytes = 4 << 20;

  // Returns false once the batch is full, or its write has begun.
  bool add(Blob& blob, std::function<void(bool)>& done) {
    const std::lock_guard lock(mutex);
    if (begun || bytes >= full_bytes) return false;
    bytes += pack_header_bytes + blob.bytes.size();
    blobs.push_back(std::move(blob));
    completions.push_back(std::move(done));
    return true;
  }

  std::vector<Blob> begin() {
    const std::lock_guard lock(mutex);
    begun = true;
    return std::move(blobs);
  }

  std::mutex mutex;
  bool begun = false;
  std::uint64_t bytes = 0;
  std::vector<Blob> blobs;
  std::vector<std::function<void(bool)>> completions;
};

// Runs a PackSet on a thread of its own. The queue is as long as the caller makes it: each call
// has a completion, by which the protocol limits what it has in flight.
class DiskStore final : public Store {
 public:
  DiskStore(const Path& dir, Post post)
      : packs_(std::make_shared<PackSet>(dir)),
        marks_(std::make_shared<MarkWriter>(dir)),
        guarded_post_(std::make_shared<GuardedPost>(std::move(post))) {
    thread_.run([packs = packs_] { packs->load(); });
  }
  ~DiskStore() override { guarded_post_->shut(); }

  void put(Blob blob, std::function<void(bool)> done) override {
    if (batch_ && batch_->add(blob, done)) return;
    auto batch = std::make_shared<PutBatch>();
    batch->add(blob, done);
    call<bool>([batch](PackSet& packs) { return packs.put(batch->begin()); },
               [batch](bool ok) {
                 for (const auto& each : std::exchange(batch->completions, {})) each(ok);
               });
    batch_ = std::move(batch);
  }

  void get(Hash hash, std::function<void(std::optional<Blob>)> done) override {
    call([hash](PackSet& packs) { return packs.get(hash); }, std::move(done));
  }

  void lacking(std::vector<Hash> hashes, std::function<void(std::vector<Hash>)> done) override {
    call([hashes = std::move(hashes)](PackSet& packs) { return packs.lacking(hashes); },
         std::move(done));
  }

  void sync(std::function<void(bool)> done) override {
    call([](PackSet& packs) { return packs.sync(); }, std::move(done));
  }

  void keep_only(std::vector<Hash> hashes) override {
    batch_.reset();
    thread_.run([packs = packs_, marks = marks_, hashes = std::move(hashes)] {
      if (marks->sync()) packs->keep_only(hashes);
    });
  }

  void dedicate(RunId run) override {
    thread_.run([packs = packs_, run] { packs->dedicate(run); });
  }

  void set_mark(const SaveMark& mark) override { marks_->set(mark); }

  void sync_mark(std::function<void()> done) override {
    mark_thread_.run(
        [marks = marks_, guarded_post = guarded_post_, done = std::move(done)]() mutable {
          marks->sync();
          guarded_post->post(std::move(done));
        });
  }

 private:
  template <class Result>
  void call(auto work, std::function<void(Result)> done) {
    batch_.reset();  // no later put may overtake this call
    thread_.run([packs = packs_, guarded_post = guarded_post_, work = std::move(work),
                 done = std::move(done)]() mutable {
      guarded_post->post(
          [done = std::move(done), result = work(*packs)]() mutable { done(std::move(result)); });
    });
  }

  std::shared_ptr<PackSet> packs_;
  std::shared_ptr<MarkWriter> marks_;
  std::shared_ptr<GuardedPost> guarded_post_;
  std::shared_ptr<PutBatch> batch_;  // the last call, if it was a put
  IoThread thread_;
  IoThread mark_thread_;  // so that the next checkpoint's blobs do not queue behind a mark
};

}  // namespace
}  // namespace storage

std::unique_ptr<Store> open_store(const std::filesystem::path& dir, Post post) {
  return std::make_unique<storage::DiskStore>(dir, std::move(post));
}

}  // namespace bw
