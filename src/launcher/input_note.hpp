#pragma once

// A file that has been restored from a backup, moved between disks or given other permissions has a
// new version (FileStamp), although it may hold what it held. A job's note of its input lets a
// resume take it for the file that the job began with.
//
// Equal contents are not enough for that, since the job may have read others meanwhile. So the note
// has a hash only of input that was seen to be unchanged after the job's machines had ended, and
// each launch drops the hashes before it starts any.

#include "job/earlier_output.hpp"
#include "job/job_dir.hpp"

namespace bw {

// Whether another version of that input means other contents.
bool is_versioned_by_contents(const std::string& path);

class InputNote {
 public:
  // `present` is stamps_of_input().
  InputNote(Rereadable input, const std::vector<FileStamp>& present);

  // For a job on local machines. Call it before recall() and write().
  void note_earlier_outputs(const JobDir& dir);

  // Compares the input with that of the launch before, and takes over the stamps that the job began
  // with if it is the same. If that takes the user's word, it returns what to ask.
  // A file that an earlier job `may_have_rewritten` need not have its old time, if it has its hash.
  std::string recall(const JobDir& dir, bool may_have_rewritten);

  std::vector<FileStamp> first_stamps() const;  // for the fingerprint

  // That of the job's LooseIdentity and first stamps, which the note keeps for the next launch.
  void set_loose_fingerprint(Hash fingerprint) { loose_fingerprint_ = fingerprint; }
  static std::optional<Hash> loose_fingerprint_in(const JobDir& dir) {
    return read(dir).loose_fingerprint;
  }

  // Call it before the machines start. Throws JobFailed.
  void write(const JobDir& dir, Durable durable) const;
  // Likewise, but it never throws. An earlier output may be gone by the time of the next launch.
  void hash_outputs_at_start(const JobDir& dir);
  // Call it once all of the job's machines have ended. It reads only small input, and never throws.
  // After a signal it gives up soon, since hung storage may be why the job is being stopped.
  void add_hashes(const JobDir& dir);
  // Likewise, for a job that is done. It reads the earlier outputs, whatever their size, since the
  // program may be about to remove them.
  void hash_earlier_outputs(const JobDir& dir);
  // The same for the program's later jobs that were stopped or killed, before this job replaces
  // what they have read.
  static void hash_for_later_jobs(const JobDir& dir, const JobFile& file);

 private:
  struct Entry {
    FileStamp first;
    FileStamp last;      // at the latest launch
    std::string path{};  // likewise
    std::optional<std::uint64_t> contents{};
    std::optional<EarlierOutput> output{};
  };

  struct Saved {
    std::vector<Entry> entries;
    std::optional<Hash> loose_fingerprint;
  };

  InputNote() = default;
  static Saved read(const JobDir& dir);  // nothing if it is absent or damaged
  std::optional<OutputContents> hash_of_output(const EarlierOutput& output);
  void confirm_outputs(Clock::time_point deadline);  // those that still have their stamps
  // Nothing unless it is an output with the same cells. Otherwise what differs, or an empty text.
  std::optional<std::string> compare_outputs(const Entry& then, const Entry& now);

  const std::string& path_of(std::size_t index) const;
  std::optional<std::uint64_t> hash_if_unchanged(
      std::size_t index, std::optional<Clock::time_point> deadline = {}) const;

  Rereadable input_;
  std::vector<Entry> entries_;
  std::optional<Hash> loose_fingerprint_;
  std::map<std::string, EarlierOutput> hashed_;  // by path, so that none is read twice
};

}  // namespace bw
