#include "storage/io_thread.hpp"
#include "storage/lasting/lasting.hpp"
#include "storage/store/run_mark.hpp"
#include "storage/store/store_reader.hpp"

namespace bw {
namespace storage {
namespace {

class ThreadedOrphans final : public OrphanedStores {
 public:
  explicit ThreadedOrphans(Post post)
      : guarded_post_(std::make_shared<GuardedPost>(std::move(post))) {}
  ~ThreadedOrphans() override { guarded_post_->shut(); }

  void find(Paths stores, RunId run, std::function<void(Paths)> done) override {
    call(std::move(done), [stores = std::move(stores), run]() mutable {
      std::erase_if(stores, [&](const std::string& store) { return run_of_store(store) != run; });
      return stores;
    });
  }

  void read(Paths stores, std::vector<Hash> hashes,
            std::function<void(std::vector<Blob>)> done) override {
    call(std::move(done), [readers = readers_, stores = std::move(stores),
                           hashes = std::move(hashes)]() mutable {
      std::vector<Blob> blobs;
      for (const std::string& store : stores) {
        StoreReader& reader = readers->try_emplace(store, std::vector<Path>{store}).first->second;
        std::erase_if(hashes, [&](Hash hash) { return add_blob(reader, hash, blobs); });
        if (!hashes.empty()) reader.forget();  // A read that has failed may work next time.
      }
      return blobs;
    });
  }

 private:
  // Here that path may be another account's, and a checksum can be forged.
  static bool add_blob(StoreReader& reader, Hash hash, std::vector<Blob>& blobs) {
    std::optional<Blob> blob = reader.read_blob(hash);
    if (!blob || hash_of(blob->bytes) != hash) return false;
    blobs.push_back(std::move(*blob));
    return true;
  }

  void call(auto done, auto work) {
    thread_.run(
        [guarded_post = guarded_post_, work = std::move(work), done = std::move(done)]() mutable {
          guarded_post->post(
              [done = std::move(done), result = work()]() mutable { done(std::move(result)); });
        });
  }

  using Readers = std::map<std::string, StoreReader>;
  std::shared_ptr<Readers> readers_ = std::make_shared<Readers>();
  std::shared_ptr<GuardedPost> guarded_post_;
  IoThread thread_;
};

}  // namespace
}  // namespace storage

std::unique_ptr<OrphanedStores> open_orphaned_stores(Post post) {
  return std::make_unique<storage::ThreadedOrphans>(std::move(post));
}

}  // namespace bw
