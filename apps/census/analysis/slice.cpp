#include "census/analysis/slice.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

// Bands of one size can take each other's memory, and stay in the cache while their runs are
// summed.
constexpr std::int64_t band_candidates = 8192;
constexpr std::size_t usual_bands = 4;
constexpr std::int64_t least_rows_in_band = 8;

}  // namespace

BandWriter::BandWriter(std::int64_t rows, std::int64_t columns) : rows_(rows), columns_(columns) {}

void BandWriter::start_band(std::int64_t row) {
  end_band();
  const std::int64_t row_groups = divide_up(columns_, lanes);
  const std::int64_t candidates =
      std::min(std::max(band_candidates, least_rows_in_band * columns_), rows_ * columns_);
  if (open_.w.empty()) {
    open_.groups = bw::Bytes((candidates / 6 + row_groups + 1) * sizeof(CandidateGroup));
    open_.w = bw::Bytes((candidates + lanes) * sizeof(float));
    open_.vorticity = bw::Bytes(open_.w.size());
  }
  open_.first_row = row;
  const std::span groups = span_of<CandidateGroup>(open_.groups);
  cursor_ = {0, groups.data(), span_of<float>(open_.w).data(),
             span_of<float>(open_.vorticity).data()};
  w_limit_ = cursor_.w + (candidates - columns_ + 1);
  group_limit_ = cursor_.group + (std::ssize(groups) - row_groups);
  row_limit_ = row + (std::int64_t{1} << 31 >> column_bits_);
}

void BandWriter::end_band() {
  const CandidateCursor end = std::exchange(cursor_, {});
  row_limit_ = 0;
  if (end.w == nullptr || end.w == span_of<float>(open_.w).data()) return;
  const auto up_to = [](const bw::Bytes& bytes, const void* last) {
    return bytes.slice(0, static_cast<const std::byte*>(last) - bytes.data());
  };
  bands_.reserve(usual_bands);
  Slice::Band& band = bands_.emplace_back(Slice::Band{
      open_.first_row, up_to(open_.groups, end.group), up_to(open_.w, std::fill_n(end.w, lanes, 0)),
      up_to(open_.vorticity, std::fill_n(end.vorticity, lanes, 0))});
  if (band.w.size() >= open_.w.size() * 3 / 4) {
    open_ = {};
    return;
  }
  // Too much of the room would stay unused.
  for (bw::Bytes* part : {&band.groups, &band.w, &band.vorticity})
    *part = bw::Bytes::copy_of(part->text());
}

std::vector<Slice::Band> BandWriter::finish() {
  end_band();
  return std::exchange(bands_, {});
}

}  // namespace census
