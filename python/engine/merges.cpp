// Merges of pickled values, and of bare arrays, whose slices Python sees as bytearrays.

#include <nanobind/stl/vector.h>

#include "loan.hpp"

namespace engine {
namespace {

auto receiver(Callback receive) {
  return [receive](State& state, const Value& merged, const bw::Block& block) {
    state.set(call_for(block, receive, state.object(), merged.object));
  };
}

std::uint32_t merge(Job& job, Callback value_of, Callback combine, const bw::MergeHints& hints) {
  return job.merge(valuer(value_of), combiner(combine), hints).index;
}

std::uint32_t scan(Job& job, Callback value_of, nb::object initial, Callback combine,
                   Callback receive, const bw::MergeHints& hints) {
  return job.scan(valuer(value_of), Value{initial}, combiner(combine), receiver(receive), hints)
      .index;
}

void merge_along(Job& job, const std::vector<int>& axes, Callback value_of, Callback combine,
                 Callback receive, bool to_all, std::uint32_t ways) {
  job.merge_along(axes, valuer(value_of), combiner(combine), receiver(receive),
                  {to_all ? bw::Receivers::all : bw::Receivers::first, ways});
}

// A block's part of the list is one pickled object, or none.
std::uint32_t gather(Job& job, Callback part_of, bool takes_block) {
  const auto list_of = [part_of](State& state, const bw::Block& block) {
    const nb::object part = call_for(block, part_of, state.object());
    return part.is_none() ? std::vector<Value>() : std::vector{Value{part}};
  };
  const bool reads_merges = job.plan().gather_reads_merges || takes_block;
  const std::uint32_t index = job.gather(list_of).index;
  job.plan().gather_reads_merges = reads_merges;  // `list_of` itself always takes the block
  return index;
}

nb::object to_python(const bw::Bytes& bytes) { return nb::bytearray(bytes.data(), bytes.size()); }

bw::Bytes from_python(nb::handle array) {
  const Part part(array);
  return bw::Bytes::copy_of({reinterpret_cast<const char*>(part.data()), part.size()});
}

nb::object fold_slices(std::span<const bw::Bytes> slices, nb::handle combine) {
  if (slices.size() == 1) return to_python(slices[0]);
  const std::size_t half = bw::detail::left_branch(slices.size());
  return call_back(combine, fold_slices(slices.first(half), combine),
                   fold_slices(slices.subspan(half), combine));
}

// `end` is called with the whole array, or with each block's share if the array is `spread`.
// `elements_in` views bytes as an array, for --check.
std::uint32_t merge_arrays(Job& job, std::uint64_t count, std::uint64_t element_bytes,
                           Callback elements_in, Callback value_of, Callback combine, Callback end,
                           bool spread, const bw::MergeHints& hints) {
  bw::detail::ArrayMerge array{count, element_bytes};
  if (spread) {
    array.result_bytes = 0;
    array.keep = [end](void* held, std::uint64_t first, const bw::Bytes& share,
                       const bw::Block& block) {
      State& state = Job::state(held);
      state.set(call_for(block, end, state.object(), first, to_python(share)));
    };
  } else {
    array.finish = [end](const bw::Bytes& whole) {
      return bw::to_bytes(Value{call_back(end, to_python(whole))});
    };
  }
  const auto make = [value_of](void* held, const bw::Block& block) {
    return from_python(call_for(block, value_of, Job::state(held).object()));
  };
  const auto fold = [combine](auto slices) { return from_python(fold_slices(slices, combine)); };
  const auto split_floats = [elements_in](const bw::Bytes& bytes) {
    return bw::detail::split_floats(Value{call_back(elements_in, to_python(bytes))});
  };
  return job.plan().add_merge(
      {.value_of = make, .fold = fold, .array = array, .split_floats = split_floats}, hints);
}

}  // namespace

void bind_merges(nb::module_& module, nb::class_<Job>& job) {
  using namespace nb::literals;
  nb::enum_<bw::Split>(module, "Split")
      .value("when_it_pays", bw::Split::when_it_pays)
      .value("never", bw::Split::never)
      .value("always", bw::Split::always);
  nb::class_<bw::MergeHints>(module, "MergeHints")
      .def(nb::init<std::vector<std::uint32_t>, bw::Split>());
  job.def("merge", merge)
      .def("new_value", [](Job& job) { return job.plan().merge_count++; })
      .def("update",
           [](Job& job, std::uint32_t target, std::uint32_t source) {
             job.plan().add(bw::detail::Update{target, source});
           })
      .def("gather", gather)
      .def("merge_along", merge_along)
      .def("scan", scan, "value_of"_a, "initial"_a.none(), "combine"_a, "receive"_a, "hints"_a)
      .def("merge_arrays", merge_arrays);
}

}  // namespace engine
