#include <fmt/format.h>

#include <blockwork/algorithms/label_table.hpp>
#include <cmath>

#include "algorithms/labels/runs_of_labels.hpp"

namespace bw {

void labels::refuse_label(double value) {
  if (value != std::floor(value) || std::isinf(value)) {
    throw BadInput(fmt::format(
        "the labels hold {}, but a label is a whole number: give what label or the census wrote, "
        "without interpolating it",
        value));
  }
  throw BadInput(fmt::format(
      "the label {:.0f} is too large for its type, in which it may equal another: keep labels as "
      "int64, and in xarray open them with mask_and_scale=False",
      value));
}

namespace detail {
namespace {

// More owners would make the sample, which every block reads, and the number of messages larger.
constexpr std::uint32_t max_owners = 512;
constexpr std::size_t samples_for_each_owner = 8;

// No two ids have the same hash.
std::uint64_t hash_of(std::int64_t id) { return mix(0, static_cast<std::uint64_t>(id)); }

}  // namespace

void CellsOfBlock::for_each_batch(
    const Box& box, std::span<const CellsOfBlock* const> others,
    const std::function<void(const Values&, const Box&)>& visit) const {
  if (held_) return visit(*held_, box);
  const auto prefetch = [&](const Box& batch) {
    field_->prefetch(batch);
    for (const CellsOfBlock* other : others) {
      if (other->field_ != nullptr) other->field_->prefetch(batch);
    }
  };
  const Field together(field_->shape(), field_->type(),
                       {[&](const Box& batch) { return field_->read(batch); }, prefetch});
  together.for_each_batch(box, [&](const Values& batch) { visit(batch, batch.box()); });
}

LabelRanges::LabelRanges(std::uint32_t blocks)
    : blocks_(blocks), owners_(std::min(blocks, max_owners)) {}

LabelRanges::Sample LabelRanges::sample_of(std::vector<std::int64_t> ids) const {
  if (!std::ranges::is_sorted(ids)) std::ranges::stable_sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  const auto wanted = static_cast<std::ptrdiff_t>(owners_ * samples_for_each_owner);
  if (std::ssize(ids) <= wanted) return ids;
  std::ranges::nth_element(ids, ids.begin() + wanted, {}, hash_of);
  Sample sample(ids.begin(), ids.begin() + wanted);
  std::ranges::sort(sample);
  return sample;
}

std::vector<LabelRanges::Range> LabelRanges::ranges(const Sample& sample) const {
  std::vector<Range> all;
  for (std::uint64_t owner = 0; owner < owners_; ++owner) {
    const std::size_t end = (owner + 1) * sample.size() / owners_;
    all.push_back(
        {BlockId(owner * blocks_ / owners_), end < sample.size() ? sample[end] - 1 : INT64_MAX});
  }
  return all;
}

}  // namespace detail
}  // namespace bw
