// Compiled in place of all that calls libcurl when BLOCKWORK_WITH_S3 is off.

#include <blockwork/errors.hpp>

#include "objects/transfers.hpp"

namespace bw::objects {

Transfers::Transfers() {
  throw BadInput(
      "this Blockwork was built without S3 and HTTP; use local files, or build with "
      "-DBLOCKWORK_WITH_S3=ON");
}

Transfers::~Transfers() {}  // NOLINT(modernize-use-equals-default): the real one is not trivial
void Transfers::start(Transfer&) {}
void Transfers::cancel(Transfer&) {}
void Transfers::run(std::chrono::milliseconds) {}

}  // namespace bw::objects
