#pragma once

// The files of docs/spec/contours.md, which have py-eddy-tracker's format.

#include <blockwork/io/ragged.hpp>

#include "contours/clock.hpp"
#include "contours/settings.hpp"
#include "contours/tracker.hpp"

namespace contours {

// The eddies of one snapshot and one polarity.
struct Sighting {
  std::int64_t snapshot = 0;
  Eddies eddies;
  std::vector<Membership> members{};  // one for each eddy, once they have been linked
};

// A table for bw::JoinedWindows::write_table.
class AtlasFile {
 public:
  enum class Kind : std::uint8_t { eddies, tracks };

  // Throws bw::BadInput unless `path` ends in .nc and can be written. `expected_rows` keeps the
  // chunks of a small file small.
  AtlasFile(const std::string& path, Kind kind, bool is_cyclonic, const Settings& settings,
            const Clock& clock, std::int64_t expected_rows);

  std::shared_ptr<bw::Output> output() const { return file_; }
  void encode(std::span<const Sighting> sightings, const bw::EmitPiece& emit) const;
  // Of a finished file of tracks.
  std::int64_t track_count() const { return file_->group_count(); }

 private:
  Kind kind_;
  std::size_t record_words_ = 0;
  std::shared_ptr<bw::RaggedFile> file_;
};

}  // namespace contours
