#pragma once

#include <string_view>

// Whether the environment's PLANTED_BUG names this one.
bool planted(std::string_view bug);
