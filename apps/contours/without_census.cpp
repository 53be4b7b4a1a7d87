// Compiled in place of the rest of this folder when BLOCKWORK_WITH_CENSUS is off.

#include "contours/atlas.hpp"

namespace contours {
namespace {

[[noreturn]] void refuse() {
  throw bw::BadInput("contours need the census's readers; build with -DBLOCKWORK_WITH_CENSUS=ON");
}

}  // namespace

int main(bw::RunOptions) { refuse(); }
Request Request::parse(const std::vector<std::string>&) { refuse(); }
std::vector<std::string> Request::option_names() { refuse(); }
std::unique_ptr<Atlas> Atlas::declare(const Request&, const bw::Dataset&, bw::RunOptions) {
  refuse();
}

}  // namespace contours
