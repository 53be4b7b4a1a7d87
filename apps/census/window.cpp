#include "census/window.hpp"

#include "census/analysis/eddies.hpp"

namespace census {
namespace {

// `part_of` each block.
auto parts_of(auto blocks, const auto& part_of) {
  std::vector<decltype(part_of(blocks.front()))> parts;
  parts.reserve(blocks.size());
  for (auto& block : blocks) parts.push_back(part_of(block));
  return parts;
}

}  // namespace

void add_counts(Counts& counts, const Counts& more) {
  for (std::size_t i = 0; i < counts.eddies.size(); ++i) counts.eddies[i] += more.eddies.at(i);
  counts.survey.add(more.survey);
}

Seam take_seam(std::span<BlockEddies> by_cutoff, const bw::Block& block) {
  Seam seam;
  for (BlockEddies& eddies : by_cutoff) {
    seam.for_tracks.push_back(bw::take_seam(eddies.labelling));
    seam.for_links.push_back(bw::Linker::seam_of(eddies.cells, block));
  }
  return seam;
}

Findings WindowJoiner::join(std::span<Kept> blocks, std::span<const Seam> seam,
                            std::span<Seam> earlier_seam) const {
  Findings window{{}, blocks.front().counts};
  for (std::size_t i = 0; i < blocks.front().by_cutoff.size(); ++i) {
    const auto for_tracks = [i](const Seam& block) { return block.for_tracks.at(i); };
    std::vector labellings =
        parts_of(blocks, [i](Kept& block) { return std::move(block.by_cutoff.at(i).labelling); });
    window.by_cutoff.push_back({bw::join_window(labellings, parts_of(seam, for_tracks),
                                                parts_of(earlier_seam, for_tracks))});
    if (!linker) continue;
    std::vector cells =
        parts_of(blocks, [i](Kept& block) { return std::move(block.by_cutoff[i].cells); });
    std::vector earlier =
        parts_of(earlier_seam, [i](Seam& block) { return std::move(block.for_links.at(i)); });
    window.by_cutoff.back().linking = linker->join(cells, earlier);
  }
  return window;
}

Totals WindowJoiner::take_totals(Findings& window) {
  Totals totals{{}, window.counts.survey};
  for (std::size_t i = 0; Findings::OfCutoff & found : window.by_cutoff) {
    totals.by_cutoff.push_back({bw::open_tracks_of(found.labelling),
                                bw::Linker::take_open_links(found.linking),
                                window.counts.eddies.at(i++)});
  }
  return totals;
}

Totals WindowJoiner::add_totals(Totals earlier, Totals later) const {
  earlier.by_cutoff.resize(later.by_cutoff.size());
  for (std::size_t i = 0; Totals::OfCutoff & sum : earlier.by_cutoff) {
    Totals::OfCutoff& more = later.by_cutoff[i++];
    sum.tracks = bw::continue_tracks(sum.tracks, std::move(more.tracks));
    if (linker) sum.links = linker->combine(std::move(sum.links), std::move(more.links));
    sum.eddies += more.eddies;
  }
  earlier.survey.add(later.survey);
  return earlier;
}

void WindowJoiner::make_rows(Findings& window, Totals before) const {
  before.by_cutoff.resize(window.by_cutoff.size());
  for (std::size_t i = 0; Findings::OfCutoff & found : window.by_cutoff) {
    Totals::OfCutoff& open = before.by_cutoff[i++];
    if (linker) linker->finish(found.linking, std::move(open.links));
    bw::finish_tracks(found.labelling, open.tracks);
    for (const bw::RegionTable& eddies : found.labelling.take_regions())
      add_rows(eddies, found.rows);
  }
}

}  // namespace census
