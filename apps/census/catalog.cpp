#include "census/catalog.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "census/packer.hpp"

namespace census {
namespace {

constexpr std::array reals{&Eddy::x, &Eddy::y, &Eddy::depth, &Eddy::min_w, &Eddy::mean_vorticity};

Page pack(std::int64_t snapshot, std::span<const Eddy> eddies) {
  Packer lineage(eddies.size() * 2 * max_varint_bytes);
  Packer measures(eddies.size() *
                  (3 * max_varint_bytes + reals.size() * sizeof(float) + sizeof(double)));
  std::int64_t cell = 0;
  for (const Eddy& eddy : eddies) {
    lineage.whole(eddy.first_cell - std::exchange(cell, eddy.first_cell));
    lineage.whole(eddy.track);
    measures.whole(2 * eddy.cells + (eddy.rotation > 0 ? 1 : 0));
    measures.whole(eddy.top_level);
    measures.whole(eddy.bottom_level);
    for (const auto real : reals) measures.real(eddy.*real);
    measures.real(eddy.area);
  }
  return {snapshot, std::ssize(eddies), lineage.bytes(), measures.bytes()};
}

// Moves `first_cell` and `track` on to those of the page's next eddy.
void unpack_lineage(Unpacker& lineage, Eddy& eddy) {
  eddy.first_cell += static_cast<std::int64_t>(lineage.whole());
  eddy.track = static_cast<std::int64_t>(lineage.whole());
}

void unpack_measures(Unpacker& measures, Eddy& eddy) {
  const auto cells_and_rotation = static_cast<std::int64_t>(measures.whole());
  eddy.cells = cells_and_rotation / 2;
  eddy.rotation = cells_and_rotation % 2 == 1 ? 1 : -1;
  eddy.top_level = measures.whole();
  eddy.bottom_level = measures.whole();
  for (const auto real : reals) eddy.*real = measures.real<float>();
  eddy.area = measures.real<double>();
}

}  // namespace

double Row::radius() const { return std::sqrt(eddy.area / std::numbers::pi); }

void add_pages(std::int64_t snapshot, std::span<const Eddy> eddies, std::vector<Page>& pages) {
  do {
    const std::size_t count = std::min(eddies.size(), Page::most_eddies);
    pages.push_back(pack(snapshot, eddies.first(count)));
    eddies = eddies.subspan(count);
  } while (!eddies.empty());
}

void TrackedPage::append_rows(std::vector<Row>& rows) const {
  Unpacker lineage(page->lineage);
  Unpacker measures(page->measures);
  Eddy linked;
  for (const std::int64_t track : tracks) {
    unpack_lineage(lineage, linked);
    Row& row = rows.emplace_back();
    row.id = first_id + linked.first_cell;
    row.track = track;
    row.snapshot = page->snapshot;
    row.eddy.first_cell = linked.first_cell;
    unpack_measures(measures, row.eddy);
  }
}

Catalog::Catalog(std::vector<Page> pages, std::int64_t snapshots, std::int64_t eddies)
    : pages_(std::move(pages)), size_(eddies) {
  std::ranges::stable_sort(pages_, {}, &Page::snapshot);
  std::int64_t seen = 0;
  for (const Page& page : pages_) {
    seen += page.snapshot == seen ? 1 : 0;
    eddies -= page.count;
  }
  if (seen != snapshots || eddies != 0) throw bw::JobFailed("the catalog is not whole");
}

void Catalog::follow_tracks(const Axes& axes, const std::function<void(TrackedPage)>& visit) const {
  const std::int64_t snapshot_cells = per_snapshot(axes.shape());
  for (const Page& page : pages_) {
    std::vector<std::int64_t> tracks;
    Unpacker lineage(page.lineage);
    Eddy eddy;
    for (std::int64_t i = 0; i < page.count; ++i) {
      unpack_lineage(lineage, eddy);
      tracks.push_back(eddy.track);
    }
    visit({&page, page.snapshot * snapshot_cells, std::move(tracks)});
  }
}

void Catalog::read(const Axes& axes, const std::function<void(std::span<const Row>)>& visit) const {
  std::int64_t snapshot = 0;
  std::vector<Row> rows;
  follow_tracks(axes, [&](const TrackedPage& next) {
    if (std::exchange(snapshot, next.page->snapshot) != next.page->snapshot) {
      visit(rows);
      rows.clear();
    }
    next.append_rows(rows);
  });
  visit(rows);
}

}  // namespace census
