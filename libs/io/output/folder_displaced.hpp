#pragma once

// A rename has no condition, so what a draft displaces from the output's name may be somebody's
// work. It lands in the writer's attempt, and the writer may die or be fenced just then. So the
// writer first leaves a note there of what may be deleted, and whoever empties an attempt keeps all
// else beside the output, as "displaced-*". Where names cannot be exchanged, the writer may
// also die with the name vacant. Only then is the earlier output put back: it replaces nothing, so
// even a fenced writer, or another job, may do that.

#include "io/output/replacing.hpp"

namespace bw::io {

// How the names begin under which a writer moves an earlier output into its attempt.
inline constexpr std::string_view aside_prefix = "earlier";

// Call it before the draft, which has that stamp, takes the name.
void note_expendable(const Destination& destination, const fs::path& attempt,
                     const std::string& stamp, const Replacement& replacement);

// Gives a vacant name back to the earlier output that was moved into the attempt. Returns false if
// that is still there, and nothing has its name.
bool put_back(const fs::path& attempt, const fs::path& target);

struct Spared {
  std::vector<fs::path> kept;
  std::error_code error;  // why something that must be kept is still in the attempt
};
Spared spare_displaced(const Destination& destination, const fs::path& attempt,
                       const fs::path& target);

// Call it once all that must stay has been spared. Nothing comes out of the attempt afterwards.
void remove_note(const fs::path& attempt);

// Call it once the draft has been withdrawn. Returns whether the attempt may be deleted.
bool release_attempt(const Destination& destination, const fs::path& attempt,
                     const fs::path& target);

}  // namespace bw::io
