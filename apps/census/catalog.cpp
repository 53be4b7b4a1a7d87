#include "census/catalog.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "census/varint.hpp"

namespace census {
namespace {

constexpr std::array reals{&Eddy::x, &Eddy::y, &Eddy::depth, &Eddy::min_w, &Eddy::mean_vorticity};

void pack(const Eddy& eddy, std::int64_t cell_before, Packer& packer) {
  packer.whole(eddy.first_cell - cell_before);
  packer.whole(2 * eddy.cells + (eddy.rotation > 0 ? 1 : 0));
  packer.whole(eddy.previous + 1U);  // 0 for none
  packer.whole(eddy.top_level);
  packer.whole(eddy.bottom_level);
  for (const auto real : reals) packer.real(eddy.*real);
  packer.real(eddy.area);
}

Eddy unpack(std::int64_t cell_before, Unpacker& unpacker) {
  Eddy eddy;
  eddy.first_cell = cell_before + static_cast<std::int64_t>(unpacker.whole());
  const auto cells_and_rotation = static_cast<std::int64_t>(unpacker.whole());
  eddy.cells = cells_and_rotation / 2;
  eddy.rotation = cells_and_rotation % 2 == 1 ? 1 : -1;
  eddy.previous = unpacker.whole() - 1;
  eddy.top_level = unpacker.whole();
  eddy.bottom_level = unpacker.whole();
  for (const auto real : reals) eddy.*real = unpacker.real<float>();
  eddy.area = unpacker.real<double>();
  return eddy;
}

}  // namespace

double Row::radius() const { return std::sqrt(eddy.area / std::numbers::pi); }

Page Page::of(std::int64_t snapshot, std::span<const Eddy> eddies) {
  Packer packer(eddies.size() *
                (5 * max_varint_bytes + reals.size() * sizeof(float) + sizeof(double)));
  std::int64_t cell = 0;
  for (const Eddy& eddy : eddies) pack(eddy, std::exchange(cell, eddy.first_cell), packer);
  return {snapshot, std::ssize(eddies), packer.bytes()};
}

Catalog::Catalog(std::vector<Page> pages, std::int64_t snapshots, std::int64_t eddies)
    : pages_(std::move(pages)), size_(eddies) {
  std::ranges::sort(pages_, {}, &Page::snapshot);
  std::int64_t next = 0;
  for (const Page& page : pages_) {
    if (page.snapshot != next++) throw bw::JobFailed("the catalog lacks a snapshot");
    eddies -= page.count;
  }
  if (next != snapshots || eddies != 0) throw bw::JobFailed("the catalog is not whole");
}

void Catalog::read(const Axes& axes, const std::function<void(std::span<const Row>)>& visit) const {
  const std::int64_t snapshot_cells = axes.shape().product() / axes.snapshots;
  std::vector<Row> rows;
  std::vector<Row> before;
  for (const Page& page : pages_) {
    rows.swap(before);
    rows.clear();
    rows.reserve(page.count);
    for (Unpacker unpacker(page.eddies); !unpacker.done();) {
      const Eddy eddy = unpack(rows.empty() ? 0 : rows.back().eddy.first_cell, unpacker);
      const std::int64_t id = page.snapshot * snapshot_cells + eddy.first_cell;
      const std::int64_t track = eddy.previous == no_eddy ? id : before.at(eddy.previous).track;
      rows.push_back({id, track, page.snapshot, eddy});
    }
    visit(rows);
  }
}

}  // namespace census
