#pragma once

// Seals (seal.hpp) in a file system.
//
// A single file has no place for its seal, so that goes on a label: an extended attribute, or where
// there are none, the name of a hidden file beside it. The seal of a Parquet folder is the
// name of an empty file in it, which readers pass over.

#include <sys/stat.h>

#include "io/output/seal.hpp"

namespace bw::io {

inline constexpr const char* seal_file_prefix = "_seal-";

using CheckedFiles = std::map<std::string, CheckedFile>;  // by their names within the output

// Files that a draft has taken over from an earlier output, and their share of its seal.
struct KeptFiles {
  std::map<std::string, std::string> sizes_and_times;  // by their names
  Hash share{};
};

// The files of an output or a draft, as they were at one time. It follows no link.
class OutputListing {
 public:
  // With `follows_link`, `output` itself may be one.
  OutputListing(const Destination& destination, fs::path output, bool follows_link = false);

  // It changes with any file's name, size or time. Renaming the output does not change it.
  std::string stamp() const;
  // It also changes if a file is replaced, or its time is put back.
  std::string version() const;

  bool is_intact(Scrutiny scrutiny) const;
  std::string recorded_seal() const;  // empty unless it has just one
  std::string sealed_as() const;      // see Occupant
  std::string note() const;           // of a CSV

  // It reads only the other files. Gives nothing if a file is absent, or cannot be read.
  std::optional<KeptFiles> keep(std::span<const std::string> names) const;

  // Seals a draft, and syncs the seal. A label that needs a file is left beside the draft.
  // It fails unless the `checked` files are as they were, and reads only the others. Returns the
  // stamp.
  std::string seal(const CheckedFiles& checked, const KeptFiles& kept = {});

 private:
  bool is_store() const { return !files_.contains(""); }
  bool is_parquet() const { return is_store() && destination_.format() == Format::parquet; }
  fs::path path_of(const std::string& name) const {
    return name.empty() ? output_ : output_ / name;
  }
  using Checksums = std::map<std::string, Checksum>;

  // These give nothing if a file cannot be read.
  std::optional<std::string> text_of_root() const;
  std::optional<Checksums> checksums(const CheckedFiles& checked = {},
                                     const KeptFiles& left_out = {}) const;
  std::optional<Hash> seal_in_format_1() const;
  std::optional<Hash> seal_in_format(int format) const;

  std::string tail_of_label() const;
  // Of a single file. Beside it may be the labels of other editions, which are about to take its
  // name or have had it. The first reads the file, and the second does so only if its time says
  // nothing.
  std::string label_of_contents(const std::vector<std::string>& labels) const;
  std::string own_label() const;
  std::string seal_file() const;  // of a Parquet folder; empty unless it has just one

  const Destination& destination_;
  fs::path output_;
  std::map<std::string, struct stat> files_;  // a single file has the name ""
  std::uint64_t bytes_ = 0;
  std::int64_t newest_ns_ = 0;  // of all that is in a store; a folder's shows a removal
  bool is_complete_ = true;
};

bool is_label_file(const Destination& destination, const std::string& name);
// The files in `folder` that are labels for the destination's name.
std::vector<std::string> label_files_in(const Destination& destination, const fs::path& folder);

}  // namespace bw::io
