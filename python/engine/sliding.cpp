// A job that slides. What blocks keep, their seams, joined windows and carries are all pickled.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/vector.h>

#include "loan.hpp"

namespace engine {
namespace {

nb::list list_of(const std::vector<Value>& values) {
  nb::list list;
  for (const Value& value : values) list.append(value.object);
  return list;
}

void join_windows(Job& job, const std::optional<nb::callable>& seam_of, Callback kept_of,
                  Callback join) {
  using Values = std::vector<Value>;
  const auto alone = [join](Values& kept, const bw::Block& block) {
    return Value{call_for(block, join, list_of(kept))};
  };
  const auto with_seams = [join](Values& kept, Values& seam, Values& earlier,
                                 const bw::Block& block) {
    return Value{call_for(block, join, list_of(kept), list_of(seam), list_of(earlier))};
  };
  bw::Sliding<State>& sliding = job.sliding.value();
  job.joined = seam_of ? sliding.join(valuer(*seam_of), valuer(kept_of), with_seams)
                       : sliding.join(valuer(kept_of), alone);
}

std::uint32_t scan_windows(Job& job, Callback value_of, nb::object initial, Callback combine,
                           const std::optional<nb::callable>& receive) {
  const auto value = [value_of](Value& joined, const bw::Block& block) {
    return Value{call_for(block, value_of, joined.object)};
  };
  const auto tell = [receive](Value& joined, const Value& before, const bw::Block& block) {
    joined.object = call_for(block, *receive, joined.object, before.object);
  };
  bw::JoinedWindows<Value>& windows = job.joined.value();
  return (receive ? windows.scan(value, Value{initial}, combiner(combine), tell)
                  : windows.merge(value, Value{initial}, combiner(combine)))
      .index;
}

bw::detail::Slide& slide_with_join(Job& job) {
  if (!job.plan().slide.value().join)
    job.sliding.value().join([](State&) { return 0; }, [](auto&) { return 0; });
  return job.plan().slide.value();
}

// For input that only Python can compare. No state is ever saved, so `before_saving` is called
// whenever a worker has made something that a commit may cover.
void compare_input_of_windows(Job& job, Callback before_saving, Callback at_end) {
  // With a join, the last window waits until all others have read their input.
  bw::detail::Slide& slide = slide_with_join(job);
  const auto checked = [before_saving](auto make) {
    return [=](const auto&... arguments) {
      auto made = make(arguments...);
      call_back(before_saving);
      return made;
    };
  };
  slide.kept_of = checked(slide.kept_of);
  slide.join = checked(slide.join);
  slide.finish = [=, rest = slide.finish](auto& state, auto& carry, const bw::Block& block) {
    if (rest) rest(state, carry, block);
    call_back(before_saving);
    if (block.window() + 1 == block.decomposition().window_count()) call_back(at_end);
  };
}

// Has the scan also combine what each worker has `learned` about the grid's dimensions. Each value
// becomes a pair, made by `taught`, of the job's own value, if it has a scan, and of those lessons.
void scan_lessons(Job& job, bool has_scan, Callback learned, Callback combine, Callback taught) {
  using bw::Bytes;
  bw::detail::Slide& slide = slide_with_join(job);
  const auto pair_of = [=](const Bytes& own, const nb::object& lessons) {
    const nb::object value = has_scan ? bw::from_bytes<Value>(own).object : nb::none();
    return bw::to_bytes(Value{call_back(taught, value, lessons)});
  };
  const auto split = [has_scan, initial = slide.initial](const Bytes& both) {
    const nb::object pair = bw::from_bytes<Value>(both).object;
    return std::pair(has_scan ? bw::to_bytes(Value{pair[0]}) : initial, nb::object(pair[1]));
  };
  slide.initial = pair_of(slide.initial, call_back(learned));
  slide.split_floats = bw::detail::split_bytes<Value>;
  slide.kept_of = [=, rest = slide.kept_of](void* state, const bw::Block& block) {
    const Bytes kept = rest(state, block);
    return bw::to_bytes(std::pair(kept, Value{call_back(learned)}));
  };
  slide.join = [=, rest = slide.join](auto kept, auto seam, auto earlier, const bw::Block& block) {
    std::vector<Bytes> own;
    nb::object lessons = call_back(learned);
    for (const Bytes& both : kept) {
      const auto [one, its_lessons] = bw::from_bytes<std::pair<Bytes, Value>>(both);
      own.push_back(one);
      lessons = call_back(combine, lessons, its_lessons.object);
    }
    bw::detail::JoinedWindow joined = rest(own, seam, earlier, block);
    joined.value = pair_of(joined.value, call_back(combine, lessons, call_back(learned)));
    return joined;
  };
  slide.fold = [=, rest = slide.fold](std::span<const Bytes> values) {
    std::vector<Bytes> own;
    nb::object lessons;
    for (const Bytes& both : values) {
      const auto [one, its_lessons] = split(both);
      own.push_back(one);
      lessons = lessons ? call_back(combine, lessons, its_lessons) : its_lessons;
    }
    return pair_of(has_scan ? rest(own) : Bytes(), lessons);
  };
  slide.finish = [=, rest = slide.finish](auto& state, auto& carry, const bw::Block& block) {
    if (rest) rest(state, split(carry).first, block);
  };
}

}  // namespace

void bind_sliding(nb::class_<Job>& job_class) {
  using namespace nb::literals;
  job_class
      .def("open_slide",
           [](Job& job, const std::vector<std::int64_t>& cuts, std::uint32_t windows_at_once,
              std::uint32_t machines_per_window) {
             job.sliding = bw::Sliding(job);
             job.sliding->hints({cuts, windows_at_once, machines_per_window});
           })
      .def("close_slide", [](Job& job) { job.plan().slide->step_count = job.plan().steps.size(); })
      .def("slides", [](Job& job) { return job.plan().slide.has_value(); })
      .def("has_joined_windows", [](Job& job) { return job.joined.has_value(); })
      .def("join_windows", join_windows, "seam_of"_a.none(), "kept_of"_a, "join"_a)
      .def("scan_windows", scan_windows, "value_of"_a, "initial"_a, "combine"_a, "receive"_a.none())
      .def("scan_lessons", scan_lessons)
      .def("compare_input_of_windows", compare_input_of_windows);
}

}  // namespace engine
