#include <fcntl.h>
#include <unistd.h>

#include <blockwork/detail/earlier_outputs.hpp>
#include <blockwork/detail/publisher_role.hpp>
#include <blockwork/io/whole_file.hpp>

#include "base/attempt_name.hpp"
#include "base/held_folder.hpp"
#include "io/output/files.hpp"

namespace bw {

WholeFile::WholeFile(const std::string& path, const Provenance& provenance,
                     const std::string& author)
    : destination_(std::make_shared<io::Destination>(path, author)) {
  destination_->check_for(provenance);
  found_ = std::make_shared<Edition>(destination_->found());
  detail::announce_file(found_);
}

Attributes WholeFile::attributes() const { return destination_->with_provenance({}); }

void WholeFile::write(const std::function<void(const std::string&)>& fill) const {
  // Outside a job, all of a user's writers share one area, so each clears what a death has left.
  const detail::PublisherRole role = detail::publisher_role().value_or(
      detail::PublisherRole{{.job = "user" + std::to_string(::geteuid()), .machine = ""}});
  destination_->prepare(role.context);
  io::StagingArea& area = destination_->area();
  const std::string attempt = "attempt-" + io::random_word();
  const auto clean_up = [&] {
    area.erase(area.fence(attempt));
    area.leave(true);
  };
  try {
    area.begin_attempt(attempt);
    const std::vector<std::string> attempts = area.attempts();
    role.confirm();
    for (const std::string& other : attempts) {
      if (other != attempt && is_writers_attempt(other)) area.erase(area.fence(other));
    }
    const std::unique_ptr<io::Draft> draft = area.open(attempt);
    fill(for_children(draft->path()));
    if (is_directory(draft->path())) {
      for (const auto& entry : io::fs::recursive_directory_iterator(draft->path())) {
        io::OpenFile(*destination_, entry, O_RDONLY).sync();
      }
    }
    io::OpenFile(*destination_, draft->path(), O_RDONLY).sync();
    destination_->allow(role.agree ? role.agree(*found_, {}) : Replaceable{{found_->id}});
    draft->seal();
    if (role.agree) role.agree(*found_, destination_->drafts());
    draft->publish();
    if (const auto own = area.occupant(); own && own->stamp == destination_->stamp())
      found_->id = own->edition();
  } catch (...) {
    clean_up();
    throw;
  }
  clean_up();
  if (detail::publisher_role()) detail::note_written_by_job(destination_->path());
}

}  // namespace bw
