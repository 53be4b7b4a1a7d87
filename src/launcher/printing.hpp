#pragma once

// What a launcher prints when its job has ended.

#include <blockwork/result.hpp>
#include <string_view>

namespace bw {

std::string outcome_as_json(const Result& result);
std::string departure_as_json();
std::string failure_as_json(std::string_view reason);

// The lines that --json prints.
void print_outcome(const Result& result);
void print_delivery_elsewhere(std::string_view machine);
void print_departure();
void print_failure(std::string_view reason);

// Prints a line on standard error for each merge whose schedule was chosen automatically.
void say_what_auto_chose(const Result& result);

}  // namespace bw
