#pragma once

// The second half of an external sort: it keeps sorted runs of records in a file, and merges them.

#include <blockwork/io/ragged.hpp>

#include "io/output/files.hpp"

namespace bw::io {

// Its calls throw JobFailed.
class SortedRuns {
 public:
  // The file is made at `path`, and loses that name at once.
  SortedRuns(const Destination& destination, const fs::path& path, std::size_t record_words,
             std::size_t key_word);

  void add(const Bytes& sorted_records);

  // Visits the records of each key, for rising keys. Within a key they are in the order of add().
  void merge(const std::function<void(std::span<const Word>)>& visit);

 private:
  struct Run {
    std::uint64_t offset = 0;  // of what has not been read yet
    std::uint64_t end = 0;
    Word first_key = 0;
    std::vector<Word> buffer{};
    std::size_t used_words = 0;
  };

  // Appends the run's records of that key, and returns its next key, if it has one.
  std::optional<Word> take(Run& run, Word key, std::vector<Word>& records);
  bool refill(Run& run);

  const Destination& destination_;
  const OpenFile file_;
  const std::size_t record_words_;
  const std::size_t key_word_;
  std::vector<Run> runs_;
  Word last_key_ = 0;
  std::uint64_t unread_sum_ = 0;  // the checksum of what was written, less that of what was read
};

}  // namespace bw::io
