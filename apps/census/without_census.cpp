// Compiled in place of the rest of this folder when BLOCKWORK_WITH_CENSUS is off.

#include <blockwork/errors.hpp>

#include "census/census.hpp"
#include "census/embedded.hpp"

namespace census {
namespace {

[[noreturn]] void refuse() {
  throw bw::BadInput(
      "this Blockwork was built without the census; build with -DBLOCKWORK_WITH_CENSUS=ON");
}

}  // namespace

int main(bw::RunOptions) { refuse(); }
std::unique_ptr<Census> Census::declare(const Call&, const bw::RunOptions&) { refuse(); }
std::vector<std::string> Census::option_names() { refuse(); }
int synth_main(const std::vector<std::string>&) { refuse(); }

}  // namespace census
