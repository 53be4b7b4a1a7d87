// bw::Linker as the steps of a Python job. blockwork/_calls/_link.py checks the arguments.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/label_links.hpp>

#include "fields.hpp"

namespace engine {
namespace {

using Column = nb::ndarray<const std::int64_t, nb::ndim<1>, nb::c_contig>;
using Kinds = std::pair<Column, Column>;  // rising labels, and the kind of each

std::function<std::uint32_t(std::int64_t)> lookup_in(const std::optional<Kinds>& kinds) {
  if (!kinds) return {};
  const auto copy = [](const Column& all) {
    return std::make_shared<const std::vector<std::int64_t>>(all.data(), all.data() + all.size());
  };
  return [labels = copy(kinds->first), numbers = copy(kinds->second)](std::int64_t label) {
    const auto found = std::ranges::lower_bound(*labels, label);
    if (found == labels->end() || *found != label) {
      throw bw::BadInput("`within` has no value for the label " + std::to_string(label) +
                         ": give a column whose index has all the labels, as in "
                         "within=catalog.set_index('id').rotation");
    }
    return static_cast<std::uint32_t>((*numbers)[found - labels->begin()]);
  };
}

// In a job that slides. Returns the number of the gather.
std::uint32_t declare_links(Job& job, const bw::Field& labels, std::int64_t gap,
                            const std::vector<std::int64_t>& breaks,
                            const std::optional<Kinds>& kinds) {
  const bw::Linker linker(job.decomposition(), {gap, breaks});
  const Slot<bw::LabelSlices> slices(job);
  job.plan().describe("link", gap, breaks);
  job.read([labels, slices, kind_of = lookup_in(kinds)](State& state, const bw::Block& block) {
    slices(state) = bw::slices_of(labels, block.bounds(), kind_of);
  });
  const auto take = [](bw::Linking& window) { return std::move(window.links); };
  return linker.join_windows(job.sliding.value(), slices).gather(take).index;
}

nb::list gathered_links(const bw::Result& result, std::uint32_t gather) {
  using Link = bw::LabelLink;
  std::vector<Link> links = result.get(bw::Gathered<Link>{gather});
  bw::combine_links(links);
  nb::list columns;
  for (const auto member : {&Link::id, &Link::next, &Link::overlap, &Link::gap}) {
    std::vector<std::int64_t> column(links.size());
    std::ranges::transform(links, column.begin(), member);
    columns.append(to_numpy(std::move(column)));
  }
  return columns;
}

}  // namespace

void bind_label_links(nb::module_& module) {
  using namespace nb::literals;
  module.def("declare_links", declare_links, "job"_a, "labels"_a, "gap"_a, "breaks"_a,
             "kinds"_a.none());
  module.def("gathered_links", gathered_links);
}

}  // namespace engine
