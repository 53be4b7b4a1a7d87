#include "io/output/bucket_settling.hpp"

#include <fmt/format.h>

#include <array>

namespace bw::io {
namespace {

std::string markers_of_store(const Destination& destination) {
  return beside(destination, fmt::format(".blockwork-{}-unsettled/",
                                         short_hash(destination.area().output_name())));
}

std::string markers_of_job(const Destination& destination) {
  return markers_of_store(destination) + destination.context().job + ".";
}

// Many servers ignore these conditions, and some refuse a copy even if its condition holds.
bool honours_conditions_on_copies(const Destination& destination) {
  const objects::Client client;
  const std::string probe =
      beside(destination, destination.name_of_area() + "/markers/" + random_word());
  const std::array urls{probe + "-from", probe + "-to"};
  client.put(urls[0], "probe");
  const std::string etag = client.put(urls[1], "probe");
  const auto is_copied_over = [&](const std::string& expected) {
    try {
      client.copy_over(urls[0], urls[1], expected);
      return true;
    } catch (const objects::Refused&) {
      return false;
    }
  };
  const bool honours = !is_copied_over("") &&
                       !is_copied_over(R"("00000000000000000000000000000000")") &&
                       is_copied_over(etag);
  remove_all(urls);
  return honours;
}

}  // namespace

void mark_as_unsettled(const Destination& destination, const std::string& attempt_name) {
  objects::Client().put(markers_of_job(destination) + attempt_name, "");
}

void settle(const Destination& destination, const std::string& attempt_name, Copies copies) {
  if (copies.were_answered) objects::Client().remove(markers_of_job(destination) + attempt_name);
  if (!copies.were_conditional) return;
  const std::vector<std::string> markers = urls_under(destination, markers_of_store(destination));
  if (!markers.empty() && honours_conditions_on_copies(destination)) remove_all(markers);
}

std::string objection_to_unsettled(const Destination& destination) {
  const auto is_own = [&](const std::string& url) {
    return url.starts_with(markers_of_job(destination));
  };
  if (std::ranges::all_of(urls_under(destination, markers_of_store(destination)), is_own) ||
      honours_conditions_on_copies(destination)) {
    return "";
  }
  return "an earlier job got no answer to some writes there, and this server could still carry "
         "them out over a new store; choose another path, or remove " +
         markers_of_store(destination) + " once the server can no longer be working on them";
}

}  // namespace bw::io
