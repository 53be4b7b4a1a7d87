#include "io/output/bucket_late_pieces.hpp"

#include "io/output/seal.hpp"

namespace bw::io {
namespace {

constexpr const char* area_header = "x-amz-meta-blockwork-area";

}  // namespace

objects::Headers::value_type header_of_area(const Destination& destination) {
  return {area_header, destination.name_of_area()};
}

void remove_late_pieces(const Destination& destination) noexcept try {
  const std::string url = destination.format() == Format::zarr
                              ? destination.path() + "/" + root_metadata
                              : destination.path();
  const objects::Reply reply = objects::send_one({"HEAD", url}, {});
  const std::string name = reply.header(area_header);
  const std::int64_t published_s = objects::object_in(reply, url).modified_s;
  // The name is only data, and must not send us to any other place.
  const bool is_an_area = name.starts_with(".blockwork-") && name.find('/') == std::string::npos;
  if (!is_an_area || name == destination.name_of_area() || published_s <= 0) return;
  const std::string area = beside(destination, name + "/");
  std::vector<std::string> late;
  for (const objects::Object& object : objects_under(destination, area)) {
    if (!object.url.starts_with(area + "pieces-") || object.modified_s <= published_s) return;
    late.push_back(object.url);
  }
  remove_all(late);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): they only take up space
}

}  // namespace bw::io
