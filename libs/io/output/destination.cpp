#include "io/output/destination.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

#include "base/attempt_name.hpp"
#include "base/held_folder.hpp"
#include "io/output/bucket_area.hpp"
#include "io/output/folder_area.hpp"
#include "io/output/netcdf_writer.hpp"
#include "io/output/provenance.hpp"
#include "io/output/replacing.hpp"
#include "io/output/succession.hpp"
#include "objects/url.hpp"

namespace bw::io {

Format format_of(std::string_view path) {
  if (path.ends_with(".csv")) return Format::csv;
  if (path.ends_with(".nc")) return Format::netcdf;
  if (path.ends_with(".parquet") || path.ends_with(".parquet/")) return Format::parquet;
  return path.ends_with(".zarr") || path.ends_with(".zarr/") ? Format::zarr : Format::other;
}

Destination::Destination(std::string path, std::string author)
    : path_(std::move(path)), author_(std::move(author)), format_(format_of(path_)) {
  if (format_ != Format::other && path_.ends_with('/')) path_.pop_back();
  if (format_ == Format::netcdf) require_netcdf(path_);
  if (objects::is_url(path_) && !objects::is_s3(path_)) {
    throw BadInput(fmt::format("cannot write {}: give a path, or an s3:// URL", path_));
  }
  area_ = is_in_bucket() ? make_bucket_area(*this) : make_folder_area(*this);
}

bool Destination::is_in_bucket() const { return objects::is_s3(path_); }

bool Destination::has_many_files() const {
  return format_ == Format::zarr || (format_ == Format::parquet && !is_in_bucket());
}

// It does not contain the output's name, which may already be as long as a name can be.
std::string Destination::name_of_area() const {
  return fmt::format(".blockwork-{}-{}-staged", context_.job, short_hash(area_->output_name()));
}

void Destination::refuse_if_in_store(const std::string& folder) const {
  if ((folder + "/").find(".zarr/") == std::string::npos) return;
  throw BadInput(
      fmt::format("cannot write {}: it lies in a Zarr store; put it beside that", path_));
}

// A NetCDF file holds its chunks in the order in which they came. A resume that writes it again
// must give the same bytes, or a later job would take it for other input
// (job/earlier_output.hpp).
std::size_t Destination::writing_threads() const {
  return format_ == Format::netcdf && !is_in_bucket() ? 1 : area_->threads();
}

void Destination::check_for(const Provenance& provenance) {
  provenance_ = provenance;
  for (const auto& [name, value] : own_settings_) provenance_.settings[name] = value;
  area_->restore_occupant();
  Replacement::Passed passed;
  const std::string objection = objection_to_replacing(*this, Scrutiny::at_the_start, passed);
  found_ = passed.edition;
  allowed_.reset();
  drafts_.clear();
  if (!objection.empty()) throw BadInput(fmt::format("cannot write {}: {}", path_, objection));
}

// The area is that of the job in `context_`, so each dropped job is put there in turn.
void Destination::prepare(const OutputContext& context) {
  context_ = context;
  for (const std::string& job : context.dropped_jobs) {
    BW_REQUIRE(job != context.job);
    context_.job = job;
    for (const std::string& attempt : area_->attempts()) {
      if (is_writers_attempt(attempt)) area_->erase(area_->fence(attempt));
    }
    area_->leave(/*is_over=*/true);
  }
  context_.job = context.job;
  // A dropped job may have published until it was fenced.
  if (!found_ || !context.dropped_jobs.empty()) found_ = present_edition();
}

std::string Destination::present_edition() const {
  const std::optional<Occupant> occupant = area_->occupant();
  return occupant ? occupant->edition() : "";
}

Edition Destination::found() const {
  Edition edition = area_->place();
  edition.id = succession_.replaced_stamp.value_or(found_.value_or(""));
  return edition;
}

std::vector<Edition> Destination::drafts() const {
  std::vector<Edition> all;
  for (const std::string& id : drafts_) all.emplace_back(area_->place()).id = id;
  return all;
}

bool Destination::may_replace(const std::string& edition, bool is_lent) const {
  if (edition.empty()) return succession_.replaced_stamp.value_or("").empty();
  if (drafts_.contains(edition)) return true;
  if (is_lent && edition.starts_with(Occupant::unsealed) && !(allowed_ && allowed_->is_published))
    return !succession_.replaced_stamp;
  return allowed_ ? allowed_->editions.contains(edition) : edition == found().id;
}

bool Destination::may_take_name() const {
  const std::optional<Occupant> occupant = area_->occupant();
  return occupant ? may_replace(occupant->edition(), occupant->is_lent) : may_replace("");
}

Attributes Destination::with_provenance(Attributes attributes) const {
  attributes["blockwork"] = text_attribute("Blockwork output " + short_hash(area_->output_name()));
  for (auto& [name, text] : texts_of(provenance_)) attributes[name] = text_attribute(text);
  if (!succession_.note.empty()) attributes[note_attribute] = text_attribute(succession_.note);
  return attributes;
}

void Destination::fail(std::string_view reason) const {
  throw JobFailed(fmt::format("cannot write {}: {}", path_, with_held_names(std::string(reason))));
}

void Destination::check(bool succeeded) const {
  if (!succeeded) fail(std::generic_category().message(errno));
}

}  // namespace bw::io
