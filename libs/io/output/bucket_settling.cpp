#include "io/output/bucket_settling.hpp"

#include <fmt/format.h>

#include <array>

namespace bw::io {
namespace {

// How the names of markers end.
constexpr const char* of_uploads = ".uploads";
constexpr const char* of_kept_copies = ".kept";

std::string markers_of_store(const Destination& destination) {
  return beside(destination, fmt::format(".blockwork-{}-unsettled/",
                                         short_hash(destination.area().output_name())));
}

std::string markers_of_job(const Destination& destination) {
  return markers_of_store(destination) + destination.context().job + ".";
}

// Many servers ignore these conditions, and some refuse a copy even if its condition holds.
bool honours_conditions(const Destination& destination, Transfer transfer = Transfer::copies) {
  const objects::Client client;
  const std::string probe =
      beside(destination, destination.name_of_area() + "/markers/" + random_word());
  const std::array urls{probe + "-from", probe + "-to"};
  constexpr std::string_view text = "probe";
  client.put(urls[0], text);
  const std::string etag = client.put(urls[1], text);
  const auto is_copied_over = [&](const std::string& expected) {
    try {
      transfer == Transfer::copies ? client.copy_over(urls[0], urls[1], expected)
                                   : upload_over({urls[0], std::ssize(text)}, urls[1], expected);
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

Transfer choose_transfer(const Destination& destination, bool keeps_chunks) {
  if (!destination.succession().replaced_stamp || honours_conditions(destination) ||
      !honours_conditions(destination, Transfer::uploads))
    return Transfer::copies;
  return keeps_chunks ? Transfer::uploads_and_kept_copies : Transfer::uploads;
}

std::string upload_over(const objects::Object& from, const std::string& to,
                        const std::string& etag_there, const objects::Headers& headers) {
  const objects::Client client;
  const objects::Upload upload = client.begin_upload(to, headers);
  try {
    const objects::Part part = client.copy_part(upload, 1, from, 0, from.bytes);
    if (auto etag = client.complete_upload(upload, {&part, 1}, etag_there.empty(), etag_there))
      return *etag;
    objects::Reply occupied;
    occupied.status = 412;
    objects::refuse(to, occupied);
  } catch (const objects::Refused&) {
    client.abort_upload(upload);
    throw;
  }
}

std::string mark_as_unsettled(const Destination& destination, const std::string& attempt_name,
                              Transfer transfer) {
  std::string marker = markers_of_job(destination) + attempt_name;
  if (transfer != Transfer::copies)
    marker += transfer == Transfer::uploads ? of_uploads : of_kept_copies;
  objects::Client().put(marker, "");
  return marker;
}

void abort_earlier_uploads(const Destination& destination, const std::function<void()>& confirm) {
  std::vector<std::string> markers = urls_under(destination, markers_of_store(destination));
  const auto has_uploads = [](const std::string& url) {
    return url.ends_with(of_uploads) || url.ends_with(of_kept_copies);
  };
  if (std::ranges::none_of(markers, has_uploads)) return;
  const objects::Client client;
  const std::vector<objects::Upload> uploads = client.list_uploads(destination.path() + "/");
  confirm();
  for (const objects::Upload& upload : uploads) client.abort_upload(upload);
  std::erase_if(markers, [](const std::string& url) { return !url.ends_with(of_uploads); });
  remove_all(markers);
}

void settle(const Destination& destination, const std::string& marker, Copies copies) {
  if (copies.were_answered) objects::Client().remove(marker);
  if (!copies.were_conditional) return;
  const std::vector<std::string> markers = urls_under(destination, markers_of_store(destination));
  if (!markers.empty() && honours_conditions(destination)) remove_all(markers);
}

std::string objection_to_unsettled(const Destination& destination) {
  const auto is_harmless = [&](const std::string& url) {
    return url.starts_with(markers_of_job(destination)) || url.ends_with(of_uploads) ||
           (url.ends_with(of_kept_copies) && destination.succession().kept > 0);
  };
  if (std::ranges::all_of(urls_under(destination, markers_of_store(destination)), is_harmless) ||
      honours_conditions(destination)) {
    return "";
  }
  return "an earlier job got no answer to some writes there, and this server could still carry "
         "them out over a new store; choose another path, or remove " +
         markers_of_store(destination) + " once the server can no longer be working on them";
}

}  // namespace bw::io
