#pragma once

// Where an output goes, which job writes it, and the staging area that it has on the way there.

#include <atomic>
#include <blockwork/detail/appending.hpp>
#include <blockwork/detail/errands.hpp>
#include <blockwork/io/attributes.hpp>

#include "io/output/staging_area.hpp"

namespace bw::io {

enum class Format : std::uint8_t { csv, netcdf, zarr, parquet, other };

Format format_of(std::string_view path);

class Destination {
 public:
  // Throws BadInput if nothing can be written there. It replaces only outputs of the same author.
  explicit Destination(std::string path, std::string author = "job");
  Destination(const Destination&) = delete;

  const std::string& path() const { return path_; }  // as the user gave it
  const std::string& author() const { return author_; }
  Format format() const { return format_; }
  bool is_in_bucket() const;
  bool has_many_files() const;  // a Zarr store has, and so has Parquet in a file system
  // How many threads may store chunks at once.
  std::size_t writing_threads() const;
  StagingArea& area() const { return *area_; }
  std::string name_of_area() const;

  // Replacing a store takes with it all that lies in it, another output's staging area too.
  void refuse_if_in_store(const std::string& folder) const;

  // As those of Output.
  void check_for(const Provenance& provenance);
  void prepare(const OutputContext& context);  // fences the dropped jobs, or throws JobFailed
  void set_run(RunId run) { context_.run = run; }
  const Provenance& provenance() const { return provenance_; }
  void record_own_setting(const std::string& name, const std::string& value) {
    own_settings_[name] = value;
  }
  const OutputContext& context() const { return context_; }

  const detail::Succession& succession() const { return succession_; }
  void set_succession(detail::Succession succession) { succession_ = std::move(succession); }

  const detail::ErrandRunners& runners() const { return runners_; }
  void set_runners(detail::ErrandRunners runners) { runners_ = std::move(runners); }

  // That of the Occupant which this job has published, once it has.
  const std::string& stamp() const { return stamp_; }
  void set_stamp(std::string stamp) const { stamp_ = std::move(stamp); }
  // That of the draft which was sealed last, if it keeps its stamp when it is published.
  const std::string& stamp_of_draft() const { return stamp_of_draft_; }
  void set_stamp_of_draft(std::string stamp) const { stamp_of_draft_ = std::move(stamp); }

  // As those of Output. Until allow() is called, only what was found may be replaced.
  Edition found() const;
  std::vector<Edition> drafts() const;
  void allow(Replaceable replaceable) { allowed_ = std::move(replaceable); }
  const std::set<std::string>& ids_of_drafts() const { return drafts_; }
  void add_draft(std::string id) const { drafts_.insert(std::move(id)); }
  // `edition` is empty for a vacant name. Replacing the equal of a draft loses nothing.
  bool may_replace(const std::string& edition, bool is_lent = false) const;
  bool may_take_name() const;

  // Adds the provenance to the attributes of a whole file.
  Attributes with_provenance(Attributes attributes) const;

  // For Output::progress. Any thread may call these.
  void count_progress() const { ++progress_; }
  std::uint64_t progress() const { return progress_; }

  // These throw JobFailed with the name of the output.
  [[noreturn]] void fail(std::string_view reason) const;
  void check(bool succeeded) const;  // with errno for a reason

 private:
  std::string present_edition() const;

  std::string path_;
  std::string author_;
  Format format_;
  Provenance provenance_;
  std::map<std::string, std::string> own_settings_;  // which replace the job's
  OutputContext context_;
  detail::Succession succession_;
  detail::ErrandRunners runners_;
  std::unique_ptr<StagingArea> area_;
  std::optional<std::string> found_;
  std::optional<Replaceable> allowed_;
  mutable std::set<std::string> drafts_;
  mutable std::string stamp_;
  mutable std::string stamp_of_draft_;
  mutable std::atomic<std::uint64_t> progress_ = 0;
};

}  // namespace bw::io
