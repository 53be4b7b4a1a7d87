#pragma once

// All that a job needs. Start reading at job.hpp.

#include <blockwork/job.hpp>  // IWYU pragma: export
