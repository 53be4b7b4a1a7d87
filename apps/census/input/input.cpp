#include "census/input/input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/detail/long_record.hpp>

#include "census/input/file_source.hpp"

namespace census {
namespace {

bw::ModelOptions with_checks_left(bw::ModelOptions options) {
  options.leaves_checks_to_job = true;
  return options;
}

Input input_of(const bw::Dataset& dataset, ModelGrid model, const bw::ModelOptions& options) {
  Input input{.zero_is_land = model.is_plain && options.zero_is_land,
              .announcements = {model.summary}};
  std::ranges::copy(model.warnings, std::back_inserter(input.announcements));
  for (const ModelField& field : model.fields)
    input.velocities += fmt::format("{}*{:g} ", field.name, field.scale);
  constexpr std::array staggers{"none", "after", "before"};
  constexpr std::array components{"grid", "east", "falling-rows", "falling-columns"};
  input.velocities +=
      fmt::format("--stagger={} --components={}", staggers[static_cast<int>(model.stagger)],
                  components[static_cast<int>(model.components)]);
  // A made-up ocean has no real dates, and so gives the same catalog as --synthetic.
  for (const bw::DataFile& file : dataset.files_with(model.fields[0].name)) {
    const auto source = file.attributes().find("source");
    if (source != file.attributes().end() && source->second.text == synth_source) {
      model.axes.dates.clear();
    }
  }
  input.source = make_file_source(std::move(model));
  return input;
}

// Whether the files that were inspected are refused in the same words without the others, as for
// want of an option.
bool is_refused_anyway(const bw::Dataset& dataset, const bw::ModelOptions& options,
                       const std::string& refusal) try {
  std::vector<bw::DataFile> files = dataset.files();
  if (std::erase_if(files, bw::detail::is_presumed) == 0) return true;
  bw::find_model_grid(bw::Dataset::of(std::move(files)), with_checks_left(options));
  return false;
} catch (const bw::BadInput& error) {
  return error.what() == refusal;
}

// Nothing if only the headers of all files can tell.
std::optional<ModelGrid> presume_model(const bw::Dataset& dataset, const bw::ModelOptions& options,
                                       const bw::Selection& selection) try {
  ModelGrid model = bw::find_model_grid(dataset, with_checks_left(options), selection);
  const auto will_be_verified = [&](const bw::DataFile& file) {
    return !bw::detail::is_presumed(file) || file.find(model.fields.front().name) != nullptr ||
           file.find(model.fields.back().name) != nullptr;
  };
  if (!std::ranges::all_of(dataset.files(), will_be_verified)) return std::nullopt;
  return model;
} catch (const bw::BadInput& error) {
  if (is_refused_anyway(dataset, options, error.what())) throw;
  return std::nullopt;
}

}  // namespace

Input open_input(const std::vector<std::string>& paths, const bw::ModelOptions& options,
                 Headers headers, const bw::Selection& selection, bw::detail::Urls urls) {
  // A range of times would leave files unread, and so unverified, whose dates may lie within it.
  if (headers == Headers::few && !selection.ranges[bw::ModelAxes::time_axis]) {
    const bw::Dataset record =
        bw::detail::open_long_record(paths, urls, options.outside_valid_range());
    if (std::optional<ModelGrid> model = presume_model(record, options, selection))
      return input_of(record, std::move(*model), options);
  }
  return open_dataset(bw::detail::open_paths(paths, urls, options.outside_valid_range()), options,
                      selection);
}

Input open_dataset(const bw::Dataset& dataset, const bw::ModelOptions& options,
                   const bw::Selection& selection) {
  return input_of(dataset, bw::find_model_grid(dataset, with_checks_left(options), selection),
                  options);
}

}  // namespace census
