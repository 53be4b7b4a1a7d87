#pragma once

// An output that `finish` writes in one go, such as a picture. Like a table or a field, it appears
// whole or not at all, and replaces only what a job wrote. Link with Blockwork::io.

#include <blockwork/io/attributes.hpp>
#include <blockwork/output.hpp>

namespace bw {
namespace io {
class WholeOutput;
}

class WholeFile {
 public:
  // Make it before the job runs. Throws BadInput if the job cannot, or may not, write `path`.
  WholeFile(const std::string& path, const Provenance& provenance);

  // Texts that say how the file was made.
  Attributes attributes() const;

  std::shared_ptr<Output> output() const;  // for Job::declare_output

  // Calls `fill` with a temporary name, at which it makes the file, or the store if the path ends
  // in .zarr. That then takes its name. It is called again if another writer of that path has
  // cleared it away. Throws JobFailed, or whatever `fill` throws.
  void write(const std::function<void(const std::string&)>& fill) const;

 private:
  std::shared_ptr<io::WholeOutput> output_;
};

}  // namespace bw
