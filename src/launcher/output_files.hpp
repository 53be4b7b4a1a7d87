#pragma once

// Turns the output's log (protocol/output_log.hpp), as this host's stores and the stripes have it,
// into the job's output files. It can write temporary files on a thread of its own while the job
// runs, so that little is left to do at the end. Only publish() gives them their names, and only if
// they hold exactly the log that complete() was given, so what a recovery has taken back never
// shows. Whether this launcher may do so is for its Publisher to say.

#include <condition_variable>
#include <thread>

#include "launcher/stripe_reader.hpp"
#include "protocol/publishing/attempts.hpp"
#include "protocol/staged_piece.hpp"
#include "runtime/system.hpp"
#include "storage/store/store_reader.hpp"

namespace bw {

class OutputFiles {
 public:
  // It may throw, to end the wait for a piece that has not come from its stripe.
  using OnAbsent = std::function<void(const OutputPiece&)>;

  // Without `stripes`, those are looked for in the stores.
  OutputFiles(Outputs outputs, std::vector<fs::path> stores, const std::string& machine,
              GarbageRule garbage = GarbageRule(), std::unique_ptr<StripeReader> stripes = {});
  OutputFiles(const OutputFiles&) = delete;
  ~OutputFiles();  // removes the temporary files

  // Has the temporary files follow the log with this head. It starts a thread, so call it only once
  // the nodes have been forked. If writing fails, it is left for publish() to try again.
  void follow(Hash head);
  bool set_stripe_holders(const StripeHolders& holders);  // see StripeReader::set_holders
  StripeReader& stripe_reader() { return *stripes_; }     // if one was given
  // For OnAbsent: the stripe's pieces are from now on looked for in its holders' stores first.
  void read_stripe_from(LogId stripe, std::vector<fs::path> stores) {
    stripe_stores_.try_emplace(stripe, std::move(stores));
  }

  // Tells which of the pieces beside the outputs are still needed. The others are removed.
  void on_record(const Record& record);

  // Completes every temporary file in that attempt, but for the outputs that are to be kept as they
  // are. False if the stores lack some of the log. Throws JobFailed.
  bool complete(Hash head, const std::string& attempt, std::vector<bool> is_kept = {},
                const OnAbsent& on_absent = {});
  // The two phases: see OutputWriter. These throw JobFailed.
  void seal();
  void publish();
  void drop_writers();

  // A hash of the log that complete() was given, which leaves out where its pieces are kept. Two
  // runs that have made the same outputs and the same result have the same digest.
  Hash digest_of_log(Hash head) const;

  // Stops following the log, and reads a blob through the index that the writers use.
  std::optional<Bytes> read(Hash blob);

  // Stops following the log, and leaves the staging areas to the caller.
  Attempts& attempts();

  // A count that rises as long as the writing makes progress. Any thread may call it.
  std::uint64_t progress() const;

 private:
  struct WrittenPiece {
    Hash hash;
    std::uint32_t output = 0;
  };

  void choose_runners();
  void keep_following(const std::stop_token& stop);
  bool seek(Hash head);
  std::optional<Bytes> read_piece(std::size_t index, const OnAbsent& on_absent);
  bool match_written(const OnAbsent& on_absent);
  bool write_next_piece(const OnAbsent& on_absent);
  void open_writers();
  void refuse_a_mixture();
  void remove_garbage(const Record& record);

  Outputs outputs_;
  StoreReader stores_;
  std::unique_ptr<StripeReader> stripes_;
  std::map<LogId, StoreReader> stripe_stores_;
  OutputLog log_;
  std::vector<std::unique_ptr<OutputWriter>> writers_;  // one for each output, or none
  std::deque<WrittenPiece> written_;                    // to those
  std::size_t matched_ = 0;        // how many of them are known to be the log's
  std::map<Hash, Hash> contents_;  // by their hashes: see Output::contents_of
  std::map<Hash, Hash> digests_;   // of the staged pieces that have no entry there
  std::atomic<std::uint64_t> steps_ = 0;
  Attempts attempts_;
  std::string attempt_;        // in which the writers are
  std::vector<bool> is_kept_;  // by output; empty if none is
  const GarbageRule garbage_;
  // The stage for which garbage has been removed, unless the log has lost pieces since.
  std::optional<GarbageRule::Stage> collected_;

  bool has_errands_ = false;

  std::mutex mutex_;
  std::condition_variable_any head_changed_;
  std::optional<Record> record_;          // guarded by `mutex_`
  std::optional<StripeHolders> holders_;  // guarded by `mutex_`
  Hash head_;                             // guarded by `mutex_`
  std::jthread follower_;  // while it runs, it alone uses the members above the mutex
};

}  // namespace bw
