#pragma once

// Wraps the machine's store, to notice a disk that stops answering while its node lives on.
// Otherwise every commit would wait for that disk.

#include "protocol/context.hpp"

namespace bw {

class WatchedStore final : public Store {
 public:
  explicit WatchedStore(NodeContext& context) : context_(context) {}

  void put(Blob blob, std::function<void(bool)> done) override {
    const std::uint64_t bytes = blob.bytes.size();
    context_.host.store().put(std::move(blob), watch(std::move(done), bytes));
  }
  void get(Hash hash, std::function<void(std::optional<Blob>)> done) override {
    context_.host.store().get(hash, watch(std::move(done)));
  }
  void lacking(std::vector<Hash> hashes, std::function<void(std::vector<Hash>)> done) override {
    context_.host.store().lacking(std::move(hashes), watch(std::move(done)));
  }
  void sync(std::function<void(bool)> done) override {
    context_.host.store().sync(watch(std::move(done)));
  }
  void keep_only(std::vector<Hash> hashes) override {
    context_.host.store().keep_only(std::move(hashes));
  }
  void set_mark(const SaveMark& mark) override { context_.host.store().set_mark(mark); }
  void sync_mark(std::function<void()> done) override {
    context_.host.store().sync_mark(std::move(done));
  }

  void tick() {
    if (stalled_ || unanswered_ == 0 || context_.now - heard_at_ < timeout_) return;
    stalled_ = true;
    context_.host.note(Event::store_stalled, context_.self.store + " does not answer");
  }

  bool stalled() const { return stalled_; }
  bool is_busy() const { return unanswered_ > 0; }
  std::uint64_t take_moved_bytes() { return std::exchange(moved_bytes_, 0); }

 private:
  template <class Answer>
  std::function<void(Answer)> watch(std::function<void(Answer)> done, std::uint64_t bytes = 0) {
    if (unanswered_++ == 0) heard_at_ = context_.now;
    return [this, bytes, done = std::move(done)](Answer answer) {
      moved_bytes_ += bytes;
      if constexpr (std::is_same_v<Answer, std::optional<Blob>>) {
        if (answer) moved_bytes_ += answer->bytes.size();
      }
      --unanswered_;
      heard_at_ = context_.now;
      // A disk that answers after all was only slow or busy, and is given longer next time.
      if (std::exchange(stalled_, false)) timeout_ *= 2;
      done(std::move(answer));
    };
  }

  NodeContext& context_;
  std::size_t unanswered_ = 0;
  std::uint64_t moved_bytes_ = 0;
  Time heard_at_{};
  Duration timeout_ = context_.timeouts().disk;
  bool stalled_ = false;
};

}  // namespace bw
