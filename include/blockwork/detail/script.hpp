#pragma once

// What an interpreter needs of the launcher, beside launch().

#include <blockwork/result.hpp>
#include <string>

namespace bw::detail {

// Where a resume is to run the program, if it changed its directory before it loaded this library.
void set_start_directory(const std::string& dir);

// As --json prints it.
std::string outcome_as_json(const Result& result);

}  // namespace bw::detail
