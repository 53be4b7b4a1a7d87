#pragma once

// An output that `finish` writes in one go, such as a picture. Like a table or a field, it appears
// whole or not at all, and replaces only what a job wrote. Link with Blockwork::io.

#include <blockwork/io/attributes.hpp>
#include <blockwork/output.hpp>

namespace bw {
namespace io {
class Destination;
}

class WholeFile {
 public:
  // Make it before the job runs. Throws BadInput if the job cannot, or may not, write `path`.
  WholeFile(const std::string& path, const Provenance& provenance);

  // Texts that say how the file was made. Put them near its start, as they are and not compressed,
  // since by them a later job knows that it may replace the file.
  Attributes attributes() const;

  // Calls `fill` with a temporary name, at which it makes the file, or the store if the path ends
  // in .zarr. That then takes its name. Throws JobFailed, or whatever `fill` throws.
  void write(const std::function<void(const std::string&)>& fill) const;

 private:
  std::shared_ptr<io::Destination> destination_;
};

}  // namespace bw
