#pragma once

#include <span>
#include <string>
#include <vector>

namespace census {

// A Python interpreter that has matplotlib.
class Python {
 public:
  // Takes the first that will do of: $BLOCKWORK_PYTHON alone, if that is set; `own`, or else the
  // one beside this program, as in a virtual environment; the one on the PATH; and the system's.
  // Throws bw::BadInput if none will.
  static Python with_matplotlib(const std::string& own = "");

  // Runs a script that reads a line of `header` and then the arrays, and writes a PNG to the path
  // in its argument. Returns that picture. Throws bw::JobFailed if it fails.
  std::string draw(const std::string& script, const std::string& header,
                   std::initializer_list<std::span<const std::byte>> arrays) const;

 private:
  explicit Python(std::string program) : program_(std::move(program)) {}

  std::string program_;
};

}  // namespace census
