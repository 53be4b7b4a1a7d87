#include <fcntl.h>

#include <blockwork/io/whole_file.hpp>

#include "base/held_folder.hpp"
#include "io/output/files.hpp"

namespace bw {

WholeFile::WholeFile(const std::string& path, const Provenance& provenance)
    : destination_(std::make_shared<io::Destination>(path)) {
  destination_->prepare({.job = io::random_word(), .machine = ""});
  destination_->check_for(provenance);
}

Attributes WholeFile::attributes() const { return destination_->with_provenance({}); }

void WholeFile::write(const std::function<void(const std::string&)>& fill) const {
  io::StagingArea& area = destination_->area();
  const std::string attempt = "attempt-" + io::random_word();
  const auto clean_up = [&] {
    area.erase(area.fence(attempt));
    area.leave(true);
  };
  try {
    area.begin_attempt(attempt);
    const std::unique_ptr<io::Draft> draft = area.open(attempt);
    fill(for_children(draft->path()));
    if (is_directory(draft->path())) {
      for (const auto& entry : io::fs::recursive_directory_iterator(draft->path())) {
        io::OpenFile(*destination_, entry, O_RDONLY).sync();
      }
    }
    draft->publish();
  } catch (...) {
    clean_up();
    throw;
  }
  clean_up();
}

}  // namespace bw
