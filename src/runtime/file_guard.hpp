#pragma once

namespace bw {

// For a child that only tries a program's callbacks. From now on it is killed before it overwrites,
// renames or removes a file, or starts a program. It may append, and write to what it has
// open. An error in place of death would let the callback go on, and give something else.
void end_before_changing_files();

}  // namespace bw
