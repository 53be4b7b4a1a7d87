// What the record calls a lasting copy is a commit of the present history, all of which is in the
// lasting place, and nobody removes any of it. While nothing fails, the copy keeps up, no output is
// copied twice, and old objects do not pile up. A job never waits for what it could retrieve, nor
// computes that again. A copy that cannot be read stays whole until it is overtaken, or has failed
// the job three times. All copies lie in one folder, which is on shared storage unless its maker
// was alone.

#include "checkers/checker.hpp"

namespace bw::sim {
namespace {

std::set<Hash> manifests_of(const Commit& commit) {
  std::set<Hash> manifests;
  for (const Shard* part : commit.parts()) manifests.insert(part->manifest);
  return manifests;
}

class Lasting : public Checker {
 public:
  explicit Lasting(const Truth& truth) : Checker(truth, "lasting") {}

 private:
  struct Made {
    Time at;
    std::set<Hash> manifests;
  };

  void on_record(const Record* before, const Record& after) override {
    if (is_new_lineage(before, after) && !before->start_over && before->set_aside.empty())
      expect_lost(*before);
    if (is_new_lineage(before, after)) copies_.clear();
    if (before != nullptr) follow_copy_set_aside(*before, after);
    std::erase_if(history_, [&](const auto& entry) {
      return !after.commit || entry.first > after.commit->generation;
    });
    if (after.commit)
      history_.try_emplace(after.commit->generation,
                           Made{world_.now(), manifests_of(*after.commit)});
    if (!after.lasting) return;
    const auto made = history_.find(after.lasting->generation);
    expect(made != history_.end() && made->second.manifests == manifests_of(*after.lasting),
           "the lasting copy is of no commit of this history");
    const Commit* last = before->lasting.get();
    if (last != nullptr && last->copy.began_in == after.lasting->copy.began_in) return;
    check_whole(*after.lasting);
    check_folder(*before, after);
    if (last != nullptr && truth_.faults.struck().empty()) check_increment(*last, *after.lasting);
    copies_.push_back({world_.now(), after.lasting->copy.began_in});
  }

  void check_folder(const Record& before, const Record& after) {
    for (const ObjectName name : used_) {
      expect(world_.lasting.objects().at(name).folder == after.lasting_folder,
             "an object of the lasting copy is in another folder");
    }
    if (before.names_a_copy() || !world_.lasting.is_beneath_a_mount(after.lasting_folder)) return;
    world_.event("check:copy-beneath-a-mount", nullptr);
    const auto is_of_a_mount = [](const std::string& kind) {
      return kind.starts_with("lasting-unmounted");
    };
    expect(after.view->count_alive() == 1 ||
               !std::ranges::all_of(truth_.faults.struck(), is_of_a_mount),
           "the lasting copy is on one machine's own disk, though another machine was there");
  }

  void follow_copy_set_aside(const Record& before, const Record& after) {
    for (const auto& kept : after.set_aside.lasting)
      set_aside_.try_emplace(kept->generation, KeptCopy{history_, used_});
    const bool may_let_go = truth_.drops_saved_work(before, after) || after.is_done();
    expect(after.lasting_folder == before.lasting_folder || !before.names_a_copy(),
           "the folder of a copy is given up for another");
    for (const auto& kept : after.set_aside.lasting) {
      expect(kept->copy.times_set_aside == 0 || may_have_failed_to_read(),
             "it counts against a copy that nobody had the mount, or room");
    }
    for (const auto& kept : before.set_aside.lasting) {
      if (after.lasting && after.lasting->copy.began_in == kept->copy.began_in) {
        world_.event("check:copy-taken-up-again", nullptr);
        history_ = set_aside_.at(kept->generation).history;
      }
      if (after.set_aside.find_lasting(kept->generation)) continue;
      set_aside_.erase(kept->generation);
      expect(may_let_go || (after.commit && after.commit->round >= kept->round),
             "the copy that was set aside is let go before it is overtaken");
    }
    expect(may_let_go || !before.lasting || after.commit ||
               after.set_aside.find_lasting(before.lasting->generation) ||
               before.lasting->copy.times_set_aside == 2,
           "a copy is let go, though its place may only be out of reach");
  }

  void on_event(std::string_view event, Machine* /*machine*/) override {
    if (event != "lasting:removed") return;
    for (const auto& [generation, kept] : set_aside_) {
      for (const ObjectName name : kept.used)
        expect(world_.lasting.objects().contains(name), "an object that is set aside was removed");
    }
    if (!world_.ledger.record()->lasting) return;
    for (const ObjectName name : used_)
      expect(world_.lasting.objects().contains(name), "an object of the lasting copy was removed");
  }

  // It goes by what was written, whatever faults have done to that since.
  std::optional<Bytes> written_at(const BlobLocation& blob) {
    const auto object = world_.lasting.objects().find(blob.object);
    if (object == world_.lasting.objects().end()) return std::nullopt;
    used_.insert(blob.object);
    const Bytes bytes = Bytes::copy_of(object->second.written.substr(blob.offset, blob.bytes));
    return hash_of(bytes) == blob.hash ? std::optional(bytes) : std::nullopt;
  }

  void gather(const BlobLocation& index, std::set<Hash>& blobs) {
    const std::optional<Bytes> bytes =
        blobs.insert(index.hash).second ? written_at(index) : std::nullopt;
    if (!bytes) return;
    const auto contents = from_bytes<LastingIndex>(*bytes);
    for (const BlobLocation& blob : contents.blobs) {
      if (written_at(blob)) blobs.insert(blob.hash);
      if (blob.object.began_in != index.object.began_in)
        world_.event("check:state-not-copied-again", nullptr);
    }
    for (const BlobLocation& earlier : contents.earlier) gather(earlier, blobs);
  }

  void check_whole(const Commit& lasting) {
    used_.clear();
    for (const Shard& shard : truth_.shards_of(lasting)) {
      std::set<Hash> copied;
      gather(lasting.copy.indexes.at(shard.manifest), copied);
      for (const Hash blob : truth_.blobs_of(shard))
        expect(copied.contains(blob), "blob {} counts as copied, but is not", describe(blob));
    }
  }

  void check_increment(const Commit& last, const Commit& next) {
    for (const Shard* log : next.logs()) {
      const std::optional<Bytes> index = written_at(next.copy.indexes.at(log->manifest));
      if (!index || last.copy.indexes.contains(log->manifest)) continue;
      world_.event("check:log-extended", nullptr);
      for (const BlobLocation& blob : from_bytes<LastingIndex>(*index).blobs)
        expect(!last.copy.indexes.contains(blob.hash), "a log is copied again from its start");
    }
  }

  // The 5 s that are promised, and time for a disk that reads each blob by itself. In some seeds
  // each blob is also an object.
  Duration allowed_lag() const {
    std::size_t blobs = 0;
    for (const Machine& machine : world_.machines)
      blobs = std::max(blobs, machine.disk.contents().size());
    const bool has_tiny_objects = world_.settings.lasting_object_bytes < 1000;
    return 5s + 5 * blobs *
                    (world_.hardware.disk_latency +
                     (has_tiny_objects ? world_.hardware.ledger_latency : 0s));
  }

  void on_second() override {
    const Record* record = world_.ledger.record();
    if (!world_.settings.has_lasting_place || record == nullptr || record->outcome ||
        !truth_.faults.struck().empty())
      return;
    const auto oldest =
        record->lasting ? history_.upper_bound(record->lasting->generation) : history_.begin();
    expect(oldest == history_.end() || world_.now() < oldest->second.at + allowed_lag(),
           "the lasting copy lags without a fault");
    const Duration soon = Timeouts::checkpoint_interval + 10s;
    for (; !copies_.empty() && world_.now() > copies_.front().first + soon; copies_.pop_front()) {
      const auto is_old = [&](const auto& entry) {
        return entry.first.began_in < copies_.front().second && !used_.contains(entry.first);
      };
      expect(std::ranges::count_if(world_.lasting.objects(), is_old) <= std::ssize(used_),
             "objects of old copies pile up");
    }
  }

  void on_stuck(const CoordinatorStatus& status) override {
    if (!status.missing.empty()) expect_lost(*world_.ledger.record());
  }

  void expect_lost(const Record& record) const {
    if (!has_only_turned_over()) return;
    expect(!record.is_commit_lasting(), "the job waits for a commit that has a lasting copy");
    expect(world_.hardware.store_sight != StoreSight::all,
           "the job waits for stores that it can see");
  }

  bool has_only_turned_over() const {
    return std::ranges::all_of(truth_.faults.struck(),
                               [](const std::string& kind) { return kind.ends_with("turnover"); });
  }

  bool may_have_failed_to_read() const {
    return std::ranges::any_of(truth_.faults.struck(), [](const std::string& kind) {
      return !kind.ends_with("turnover") && !kind.starts_with("lasting-unmounted");
    });
  }

  struct KeptCopy {
    std::map<Generation, Made> history;
    std::set<ObjectName> used;
  };

  std::map<Generation, Made> history_;
  std::map<Generation, KeptCopy> set_aside_;
  std::set<ObjectName> used_;                          // by the latest copy
  std::deque<std::pair<Time, std::uint64_t>> copies_;  // when each was recorded, and its name
};

}  // namespace

std::unique_ptr<Checker> check_lasting(const Truth& truth) {
  return std::make_unique<Lasting>(truth);
}

}  // namespace bw::sim
