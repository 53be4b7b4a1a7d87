#pragma once

// A program that is run again finds the outputs that it wrote the first time. Its code may then
// read other contents than it first did, and nothing can show whether it does. So where the program
// passes the job that wrote such an output, it needs the analyst's word, --exist-ok. See
// journal/records-that-are-ahead.md.

#include <blockwork/detail/plan.hpp>
#include <blockwork/options.hpp>
#include <blockwork/output.hpp>

namespace bw {

// `blockwork resume --exist-ok` sets it to 1.
inline constexpr const char* exist_ok_variable = "BLOCKWORK_EXIST_OK";
bool is_exist_ok(const RunOptions& options);

// One text for all spellings of a path. It is a prefix of that for anything inside.
std::string place_of(const std::string& path);

// This process has read these paths, in a job or outside of one.
void note_paths_read(const std::vector<std::string>& paths);
bool has_read_paths();

// For an output that an earlier run or another machine has published. Throws BadInput if this
// process has read it, unless the options have the word.
void refuse_if_read(const Output& published, const RunOptions& options);
// Likewise for any job but an append, once the program has gone past finished jobs without making
// them. A call that reads a replaced file matches a later job, and so skips the one that replaced
// it.
void refuse_if_read_after_a_skip(const detail::Plan& plan, const RunOptions& options);

}  // namespace bw
