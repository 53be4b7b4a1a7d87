#include <blockwork/io/patterns.hpp>

#include "contours/atlas.hpp"

namespace contours {

int main(bw::RunOptions options) {
  Request request = Request::parse(options.arguments);
  request.files = bw::expand_arguments(request.files);
  const bw::Dataset dataset(request.files, request.input.outside_valid_range());
  const std::unique_ptr<Atlas> atlas = Atlas::declare(request, dataset, std::move(options));
  atlas->job().name("contours");
  atlas->job().try_run(std::bind_front(&Atlas::finish, atlas.get()));
  return 0;
}

}  // namespace contours
