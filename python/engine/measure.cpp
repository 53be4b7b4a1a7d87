// The steps of bw.measure.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/measure.hpp>

#include "reductions.hpp"

namespace engine {
namespace {

using Tables = std::vector<bw::Measures>;

class Measuring {
 public:
  // The labels are the same all along `shared_axes`, so the blocks merge their rows along those.
  // Otherwise few labels are in several blocks, and the script adds those up.
  Measuring(Job& job, const bw::Field& labels, const std::vector<bw::Field>& fields,
            const std::optional<bw::Field>& weights, const std::vector<int>& shared_axes)
      : tables_(job) {
    const auto of_block = [=](State&, const bw::Block& block) {
      return Tables(1, bw::measure(block.bounds(), labels, fields, weights));
    };
    if (shared_axes.empty()) {
      job.each([of_block, held = tables_](State& state, const bw::Block& block) {
        held(state) = of_block(state, block);
      });
      return;
    }
    job.merge_along(
        shared_axes, of_block,
        [](Tables& earlier, Tables later) {
          earlier.push_back(std::move(later.at(0)));
          earlier = {bw::Measures::combined(earlier)};
        },
        [held = tables_](State& state, Tables& all) { held(state) = std::move(all); },
        {.receivers = bw::Receivers::first, .ways = 4});
  }

  void gather(Job& job) { gather_ = gather_lists(job, tables_); }

  // The ids, the counts of cells, and the sum, mean, minimum and maximum of each field.
  nb::list columns(const bw::Result& result, std::size_t field_count) const {
    bw::Measures all = bw::Measures::combined(result.get(bw::Gathered<bw::Measures>{gather_}));
    all.fields.resize(field_count);
    nb::list columns;
    columns.append(to_numpy(std::move(all.ids)));
    columns.append(to_numpy(std::move(all.cells)));
    for (const std::vector<bw::Totals>& field : all.fields) {
      const auto add = [&](auto statistic) {
        std::vector<double> column(field.size());
        std::ranges::transform(field, column.begin(), statistic);
        columns.append(to_numpy(std::move(column)));
      };
      add(&bw::Totals::sum);
      add(&bw::Totals::mean);
      add(&bw::Totals::min);
      add(&bw::Totals::max);
    }
    return columns;
  }

 private:
  Slot<Tables> tables_;
  std::uint32_t gather_ = 0;
};

}  // namespace

void bind_measure(nb::module_& module) {
  using namespace nb::literals;
  nb::class_<Measuring>(module, "Measuring")
      .def(nb::init<Job&, const bw::Field&, const std::vector<bw::Field>&,
                    const std::optional<bw::Field>&, const std::vector<int>&>(),
           "job"_a, "labels"_a, "fields"_a, "weights"_a.none(), "shared_axes"_a)
      .def("gather", &Measuring::gather)
      .def("columns", &Measuring::columns);
}

}  // namespace engine
