#include <atomic>

#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw {
namespace storage {
namespace {

// A call of the ledger, which is completed by its result or by its deadline, whichever comes first.
template <class Result>
struct Call {
  void complete(Result result) {
    if (completed.exchange(true)) return;
    guarded_post->post([done = std::move(done), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  }

  std::shared_ptr<GuardedPost> guarded_post;
  std::function<void(Result)> done;
  std::atomic<bool> completed = false;
};

class ThreadedLedger final : public Ledger {
 public:
  ThreadedLedger(std::shared_ptr<BlockingLedger> ledger, Clock::duration deadline, Post post,
                 std::shared_ptr<RoundTripGauge> gauge)
      : ledger_(std::move(ledger)),
        deadline_(deadline),
        gauge_(std::move(gauge)),
        guarded_post_(std::make_shared<GuardedPost>(std::move(post))) {}

  ~ThreadedLedger() override {
    guarded_post_->shut();
    ledger_->abandon();
  }

  void read(std::uint64_t known_version, std::function<void(std::optional<Entry>)> done) override {
    call(reads_, std::move(done), {}, [ledger = ledger_, gauge = gauge_, known_version] {
      const auto read = [&] { return ledger->read(known_version); };
      return gauge ? gauge->time(read) : read();
    });
  }

  void compare_and_swap(std::uint64_t expected_version, Bytes record,
                        std::function<void(CasResult)> done) override {
    call(swaps_, std::move(done), CasResult::unknown,
         [ledger = ledger_, expected_version, record = std::move(record)] {
           return ledger->compare_and_swap(expected_version, record);
         });
  }

  void write_status(Bytes coordinator_status) override {
    statuses_.run_instead([ledger = ledger_, coordinator_status = std::move(coordinator_status)] {
      ledger->write_status(coordinator_status);
    });
  }

 private:
  // At most this many calls are queued behind one that hangs. Any more are not run, and end at
  // their deadline.
  static constexpr std::size_t max_waiting = 256;

  template <class Result>
  void call(IoThread& thread, std::function<void(Result)> done, Result unanswered, auto work) {
    auto call = std::make_shared<Call<Result>>();
    call->guarded_post = guarded_post_;
    call->done = std::move(done);
    if (thread.waiting() < max_waiting) {
      thread.run([call, work = std::move(work)] {
        if (!call->completed) call->complete(work());
      });
    }
    const auto give_up = [call, unanswered, gauge = gauge_] {
      if (gauge && !call->completed) gauge->measure();
      call->complete(unanswered);
    };
    deadlines_.run(give_up, Clock::now() + scaled_for_ledger(deadline_));
  }

  std::shared_ptr<BlockingLedger> ledger_;
  Clock::duration deadline_;
  std::shared_ptr<RoundTripGauge> gauge_;
  std::shared_ptr<GuardedPost> guarded_post_;
  IoThread reads_, swaps_, statuses_, deadlines_;
};

}  // namespace

std::unique_ptr<Ledger> with_deadlines(std::shared_ptr<BlockingLedger> ledger,
                                       Clock::duration deadline, Post post,
                                       std::shared_ptr<RoundTripGauge> gauge) {
  return std::make_unique<ThreadedLedger>(std::move(ledger), deadline, std::move(post),
                                          std::move(gauge));
}

std::shared_ptr<BlockingLedger> blocking_ledger(const LedgerPlace& place, OnRefusal on_refusal) {
  if (place.is_in_object_store()) return object_ledger(place, std::move(on_refusal));
  return place.endpoints.empty() ? directory_ledger(place.dir) : etcd_ledger(place);
}

}  // namespace storage

void check_ledger(const LedgerPlace& place) {
  using namespace storage;
  if (place.is_in_object_store()) return check_object_store(place);
  place.endpoints.empty() ? check_ledger_directory(place.dir) : check_etcd_place(place);
}

std::unique_ptr<Ledger> open_ledger(const LedgerPlace& place, Post post, OnRefusal on_refusal) {
  using namespace storage;
  return with_deadlines(blocking_ledger(place, std::move(on_refusal)), Timeouts::ledger_call,
                        std::move(post), std::make_shared<RoundTripGauge>(place));
}

}  // namespace bw
