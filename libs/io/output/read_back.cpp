#include "io/output/read_back.hpp"

#include "base/held_folder.hpp"
#include "io/output/folder_seal.hpp"
#include "io/output/staged_output.hpp"

namespace bw::io {

// Another account can give a file of its own any size and time, but cannot set the time of ours.
bool is_as_published(const std::string& path, int held, const Bytes& summary) {
  const Destination destination(path);
  const std::string stamp = from_bytes<OutputSummary>(summary).stamp;
  if (destination.is_in_bucket()) {
    const std::optional<Occupant> occupant = destination.area().occupant();
    return occupant && occupant->stamp == stamp;
  }
  const std::optional<Ownership> ours =
      Ownership::in(fs::absolute(behind_links(destination.path())).parent_path());
  struct stat about {};
  return ours && ::fstat(held, &about) == 0 && about.st_uid == ours->owner &&
         OutputListing(destination, fmt::format("/proc/self/fd/{}", held), /*follows_link=*/true)
                 .stamp() == stamp;
}

}  // namespace bw::io
