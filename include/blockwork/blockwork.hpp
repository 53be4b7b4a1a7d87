#pragma once

// All that a job needs. Start reading at job.hpp.

#if __cplusplus < 202002L
#error "Blockwork needs -std=c++20"
#else
#include <blockwork/job.hpp>     // IWYU pragma: export
#include <blockwork/output.hpp>  // IWYU pragma: export
#endif
