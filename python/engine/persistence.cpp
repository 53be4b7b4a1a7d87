#include <nanobind/stl/array.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/persistence.hpp>

#include "fields.hpp"

namespace engine {
namespace {

nb::dict columns_of(std::span<const bw::Bytes> lists) {
  bw::PersistenceTable table = bw::sort_pairs(lists);
  nb::dict columns;
  columns["id"] = to_numpy(std::move(table.id));
  columns["birth"] = to_numpy(std::move(table.birth));
  columns["death"] = to_numpy(std::move(table.death));
  columns["saddle"] = to_numpy(std::move(table.saddle));
  columns["parent"] = to_numpy(std::move(table.parent));
  return columns;
}

using Breaks = decltype(bw::PersistenceOptions::breaks);

// The steps of one merge tree in a Python job.
struct Persistence {
  Slot<bw::MergeTree> tree;

  Persistence(Job& job, const Source& cells, bool of_maxima, double min_persistence,
              const Breaks& breaks)
      : tree(job) {
    bw::detail::persistence_by(
        job, cells, tree,
        {of_maxima ? bw::Extrema::maxima : bw::Extrema::minima, min_persistence, breaks});
  }
};

}  // namespace

void bind_persistence(nb::module_& module) {
  nb::class_<Persistence>(module, "Persistence")
      .def(nb::init<Job&, const Source&, bool, double, const Breaks&>())
      .def("gather", [](const Persistence& self, Job& job) {
        return nb::cpp_function(
            [pairs = bw::gather_pairs(job, self.tree)](const bw::Result& result) {
              return columns_of(result.get(pairs));
            });
      });
}

}  // namespace engine
