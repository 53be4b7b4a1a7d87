#pragma once

#include <stdexcept>

namespace bw {

// The user's mistake: a bad option, plan or input file. Ends the program with status 2, also when
// a callback throws it. The message is one line and names the remedy.
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The job ended without an answer. Ends the program with status 1.
struct JobFailed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Bytes that do not hold a value of the type that was asked for.
struct Malformed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace bw
