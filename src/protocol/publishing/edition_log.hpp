#pragma once

// Says which editions of its outputs a job may replace: those that it found as it began, and those
// that it has made itself. Any other is the work of a job that came later, and must stay.
//
// A process cannot tell that by itself, since it may be a resume, or a machine that has joined
// since. So both kinds are noted in a chain of registers beside the ledger. Only the first finding
// at each place counts, and a draft is noted before it may take its name.
//
// One folder may look like several places, as it does through FUSE or after it has been made anew.
// So the log also names the job's founders, which are the launchers that it began with. What any
// other finds may be a later job's work, and counts only if a founder has found the same.

#include <blockwork/output.hpp>
#include <map>

#include "protocol/record.hpp"
#include "protocol/registers.hpp"

namespace bw {

class EditionLog {
 public:
  // As one launcher sees it.
  struct Job {
    RunId run{};
    std::uint32_t fresh_starts = 0;  // after --from-start, the job looks again
    bool is_on_one_host = false;     // whose name may change between launches
    NodeInstanceId launcher{};
    // Those of the record. There are none while the job is still gathering its first machines.
    std::optional<std::set<NodeInstanceId>> members{};
  };

  EditionLog(Registers& registers, Job job) : registers_(registers), job_(std::move(job)) {}

  // Reads the log to its end, and adds those of the editions that are news. Returns false if the
  // ledger does not answer.
  bool note(const std::vector<Edition>& found, const std::vector<Edition>& drafts = {});

  // As far as it has read. Once the job is published, what it found at first is gone, so an equal
  // edition has been written since.
  Replaceable replaceable_at(const Edition& place, bool is_published) const;

 private:
  struct Entry {
    std::uint64_t place = 0;
    std::string edition;
    std::optional<std::uint32_t> found_in_start;  // none for a draft

    bool operator==(const Entry&) const = default;
  };

  // What one register holds.
  struct Page {
    std::vector<Entry> entries;
    std::map<std::uint32_t, std::set<NodeInstanceId>> founders;  // by the start
  };

  std::uint64_t place_of(const Edition& edition) const;
  const Entry* finding_at(std::uint64_t place) const;
  Page news_among(const std::vector<Edition>& found, const std::vector<Edition>& drafts) const;

  Registers& registers_;
  Job job_;
  std::size_t registers_read_ = 0;
  std::vector<Entry> entries_;
  std::optional<std::set<NodeInstanceId>> founders_;  // of the job's present start
};

}  // namespace bw
