#pragma once

// Joins tracks across the snapshots in which an eddy was missed; docs/spec/tracks.md has the rule.
//
// Windows of the catalog come in the order of time. From one to the next, a block keeps only the
// links that reach beyond the window, and the new names of the tracks that may still go on.

#include <blockwork/messages.hpp>

#include "tracks/catalog.hpp"

namespace tracks {

// A row of the table of links, with what is known about its earlier eddy.
struct Link {
  Word id = 0;
  Word next = 0;
  Word overlap = 0;
  Word gap = 0;
  Word track = 0;
  Word snapshot = 0;
  Word is_best = 0;  // among the links of the earlier eddy
};

// A track that continues an earlier one, and takes its name.
struct Renaming {
  Word track = 0;
  Word name = 0;
  Word last_snapshot = 0;  // in which it has been seen so far
};

// What some blocks have found in a window. Every block learns all of it.
struct Findings {
  struct Sighting {
    Word track = 0;
    Word snapshot = 0;
  };
  std::vector<Renaming> bridges;  // by rising track; a name here may itself be renamed
  std::vector<Sighting> latest;   // the eddies of the last two snapshots, in order

  static void append(Findings& earlier, const Findings& later);
};

// One block's share. In each window, call these in their order. They throw bw::BadInput if the
// links are not those of the catalog.
class Bridges {
 public:
  // Reads the links of the ids above `after`, up to the last of `eddies`, or all if that `is_last`.
  void read(const bw::TableReader& links, const Eddies& eddies, Word after, bool is_last);
  // Sends each link to the block of its later eddy. `last_ids` has one for each block with rows.
  void send(std::span<const Word> last_ids, bw::RoutedOutbox<std::vector<Link>>& outbox);
  void receive(const bw::TableReader& links, const Eddies& eddies,
               const bw::Inbox<std::vector<Link>>& inbox);
  Findings findings(const Eddies& eddies) const;
  void rename(const Findings& all, Eddies& eddies);

  void serialize(auto& archive) { archive(unsent_, found_, renamings_); }

 private:
  Renaming* find(Word track);
  Word name_of(Word track);

  std::vector<Link> unsent_;
  std::vector<Renaming> found_;
  std::vector<Renaming> renamings_;  // by rising track; the same in every block
};

}  // namespace tracks
