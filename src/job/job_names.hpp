#pragma once

// Sees to it that no two jobs of a program have one name, since a resume could not tell them apart.

#include <blockwork/options.hpp>

namespace bw {

// Holds a name while its job runs. A job that fails gives it back, and so can be tried again.
class NameInUse {
 public:
  // Throws BadInput if another job has it. Nothing resumes a notebook, so that may repeat a name.
  NameInUse(const std::string& name, const RunOptions& options);
  NameInUse(const NameInUse&) = delete;
  ~NameInUse();

  void keep() { name_.clear(); }  // for as long as the process lives

 private:
  std::string name_;  // to give back
};

}  // namespace bw
