#include "census/window.hpp"

#include "census/analysis/eddies.hpp"

namespace census {

Totals add_totals(Totals earlier, Totals later) {
  earlier.tracks = bw::continue_tracks(earlier.tracks, std::move(later.tracks));
  earlier.eddies += later.eddies;
  for (const int field : {0, 1}) {
    for (const int side : {0, 1}) earlier.extremes[field][side].add(later.extremes[field][side]);
  }
  return earlier;
}

Findings join_findings(std::span<Findings> blocks, std::span<const bw::Bytes> seam,
                       std::span<const bw::Bytes> earlier_seam) {
  std::vector<bw::Labelling> labellings;
  labellings.reserve(blocks.size());
  for (Findings& block : blocks) labellings.push_back(std::move(block.labelling));
  Findings window{bw::join_window(labellings, seam, earlier_seam), blocks.front().totals};
  window.totals.tracks = bw::open_tracks_of(window.labelling);
  return window;
}

void make_rows(Findings& window, const Totals& before) {
  bw::finish_tracks(window.labelling, before.tracks);
  for (const bw::RegionTable& eddies : window.labelling.take_regions())
    add_rows(eddies, window.rows);
}

}  // namespace census
