// Reductions along axes, as steps of a Python job.

#include "reductions.hpp"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/reduce.hpp>

namespace engine {
namespace {

using Integers = std::vector<std::int64_t>;
using Codes = nb::ndarray<const std::int32_t, nb::c_contig, nb::device::cpu>;
using bw::Reduction;

Integers integers_of(const bw::Coords& coords) { return {coords.begin(), coords.end()}; }

// `of_cell` is an array, a field that the blocks read, or a list of Classes.
void make_groups(bw::Groups* self, nb::handle of_cell, std::int32_t count, int axis,
                 bool vary_along_kept_axes, bool empty_sums_are_zero) {
  bw::Groups groups{{}, count, axis, {}, {}, vary_along_kept_axes, empty_sums_are_zero};
  if (nb::isinstance<bw::Field>(of_cell)) {
    groups.field = nb::cast<bw::Field>(of_cell);
  } else if (nb::isinstance<nb::list>(of_cell)) {
    groups.classes = nb::cast<std::vector<bw::Classes>>(of_cell);
  } else {
    const auto codes = nb::cast<Codes>(of_cell);
    const bw::Coords upper(std::span(codes.shape_ptr(), codes.ndim()));
    groups.of_cell = bw::Array<std::int32_t>({bw::Coords(Integers(upper.size())), upper});
    std::copy_n(codes.data(), codes.size(), groups.of_cell.values().begin());
  }
  new (self) bw::Groups(std::move(groups));
}

// Its two corners, and its values as a flat array.
nb::object to_python(bw::Reduced part) {
  return nb::make_tuple(
      integers_of(part.box.lower), integers_of(part.box.upper),
      std::visit([](auto& numbers) { return to_numpy(std::move(numbers)); }, part.numbers));
}

void reduce_to_blocks(Job& job, const Source& source, const Reduction& reduction, Callback receive,
                      bool to_all) {
  const Slot<bw::Reduced> held(job);
  bw::reduce_into(job, source, reduction, held, to_all ? bw::Receivers::all : bw::Receivers::first);
  job.each([held, receive](State& state, const bw::Block& block) {
    if (!held(state).is_set()) return;
    state.set(call_for(block, receive, state.object(), to_python(std::exchange(held(state), {}))));
  });
}

// Brings the results of some reductions to the script, in one gather.
class ReducedParts {
 public:
  explicit ReducedParts(Job& job) : parts_(job) {}

  void add(Job& job, const Source& source, const Reduction& reduction) {
    const Slot<bw::Reduced> held(job);
    bw::reduce_into(job, source, reduction, held, bw::Receivers::first);
    job.each([held, parts = parts_, number = count_++](State& state) {
      if (held(state).is_set()) parts(state).push_back({number, std::exchange(held(state), {})});
    });
  }

  void gather(Job& job) { gather_ = gather_lists(job, parts_); }

  // Calls `receive(number of the reduction, part)` for each. It decodes the result a chunk at a
  // time, so that it needs no memory for one more copy.
  void read(const bw::Result& result, Callback receive) const {
    bw::Result one{.values = result.values};
    for (const bw::Bytes& chunk : result.chunks) {
      one.chunks = {chunk};
      for (Part& part : one.get(bw::Gathered<Part>{gather_}))
        receive(part.reduction, to_python(std::move(part.reduced)));
    }
  }

 private:
  struct Part {
    std::uint32_t reduction = 0;
    bw::Reduced reduced;
  };

  Slot<std::vector<Part>> parts_;
  std::uint32_t count_ = 0;
  std::uint32_t gather_ = 0;
};

void bind_reduction(nb::module_& module) {
  using namespace nb::literals;
  nb::class_<Reduction>(module, "Reduction")
      .def(
          "__init__",
          [](Reduction* self, const std::vector<bw::Statistic>& statistics, const Integers& shape,
             const std::vector<int>& axes, const std::optional<bw::Groups>& groups,
             const std::optional<bw::Field>& weights, const std::vector<double>& fractions) {
            new (self) Reduction(statistics, bw::Coords(shape), axes, {groups, weights, fractions});
          },
          "statistics"_a, "shape"_a, "axes"_a, "groups"_a.none(), "weights"_a.none(), "fractions"_a)
      .def("dividing_groups", &Reduction::dividing_groups)
      .def("merged_axes", &Reduction::merged_axes)
      .def("should_divide_groups",
           [](const Reduction& self, const Reduction::Chunks& chunks,
              const bw::RunOptions& options) {
             return self.should_divide_groups(chunks, options.resources());
           })
      .def("result_box",
           [](const Reduction& self, const bw::Decomposition& decomposition, std::uint32_t block) {
             const bw::Box box = self.result_box(decomposition, bw::BlockId{block});
             return nb::make_tuple(integers_of(box.lower), integers_of(box.upper));
           })
      .def("choose_grid", [](const Reduction& self, const Reduction::Chunks& chunks,
                             const bw::RunOptions& options) {
        const bw::Grid grid = self.choose_grid(chunks, options.resources());
        return nb::make_tuple(integers_of(grid.cells), integers_of(grid.blocks), grid.boundaries);
      });
}

}  // namespace

void bind_reductions(nb::module_& module) {
  using namespace nb::literals;
  nb::enum_<bw::Statistic>(module, "Statistic")
      .value("sum", bw::Statistic::sum)
      .value("mean", bw::Statistic::mean)
      .value("std", bw::Statistic::standard_deviation)
      .value("min", bw::Statistic::min)
      .value("max", bw::Statistic::max)
      .value("count", bw::Statistic::count)
      .value("count_or_nan", bw::Statistic::count_or_nan)
      .value("var", bw::Statistic::variance)
      .value("median", bw::Statistic::median)
      .value("quantile", bw::Statistic::quantile);
  nb::class_<bw::Classes>(module, "Classes")
      .def(nb::init<std::optional<bw::Field>, std::vector<double>, std::vector<double>>(),
           "field"_a.none(), "edges"_a, "labels"_a);
  nb::class_<bw::Groups>(module, "Groups").def("__init__", make_groups);
  bind_reduction(module);
  nb::class_<ReducedParts>(module, "ReducedParts")
      .def(nb::init<Job&>())
      .def("add", &ReducedParts::add)
      .def("gather", &ReducedParts::gather)
      .def("read", &ReducedParts::read);
  nb::class_<bw::ReducedOutput>(module, "ReducedOutput")
      .def(nb::init<std::string, bw::Decomposition, Reduction, std::vector<std::string>>())
      .def("file", &bw::ReducedOutput::file, nb::rv_policy::reference_internal);
  module.def("reduce_to_blocks", reduce_to_blocks)
      .def("write_reduced", [](Job& job, const Source& source, const Reduction& reduction,
                               const bw::ReducedOutput& output) {
        bw::write_reduced(job, source, reduction, Slot<bw::Reduced>(job), output);
      });
}

}  // namespace engine
