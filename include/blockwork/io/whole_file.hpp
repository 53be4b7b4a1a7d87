#pragma once

// An output that `finish` writes in one go, such as a picture. Like a table or a field, it appears
// whole or not at all, and replaces only what a job wrote before this object was made. Link with
// Blockwork::io.

#include <blockwork/io/attributes.hpp>
#include <blockwork/output.hpp>

namespace bw {
namespace io {
class Destination;
}

class WholeFile {
 public:
  // Make it before the job runs. Throws BadInput if the job cannot, or may not, write `path`.
  // A program whose files are not a job's results names itself as their `author`, so that neither
  // replaces the other's.
  WholeFile(const std::string& path, const Provenance& provenance,
            const std::string& author = "job");

  // Texts that say how the file was made. They are meant for its attributes.
  Attributes attributes() const;

  // Calls `fill` with a temporary name, at which it makes the file, or the store if the path ends
  // in .zarr. That then takes its name. Throws JobFailed, or whatever `fill` throws.
  void write(const std::function<void(const std::string&)>& fill) const;

 private:
  std::shared_ptr<io::Destination> destination_;
  std::shared_ptr<Edition> found_;  // at first, or what it has written since
};

}  // namespace bw
