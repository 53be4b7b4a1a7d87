#include <blockwork/detail/script.hpp>

#include "job/program_dir.hpp"
#include "launcher/printing.hpp"

namespace bw {

void detail::set_start_directory(const std::string& dir) { bw::set_start_directory(dir); }

std::string detail::outcome_as_json(const Result& result) { return bw::outcome_as_json(result); }

}  // namespace bw
