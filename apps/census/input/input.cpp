#include "census/input/input.hpp"

#include <algorithm>

#include "census/input/file_source.hpp"

namespace census {

Input open_input(const std::vector<std::string>& paths, const bw::ModelOptions& options) {
  const bw::Dataset dataset(paths, options.outside_valid_range());
  ModelGrid model = bw::find_model_grid(dataset, options);
  Input input{.zero_is_land = model.is_plain && options.zero_is_land,
              .announcements = {model.summary}};
  std::ranges::copy(model.warnings, std::back_inserter(input.announcements));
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

}  // namespace census
