#pragma once

namespace bw {

// For a child that only tries a program's callbacks. From now on it is killed before it overwrites,
// renames or removes a file, or starts a program. It may append, and what it writes to other
// open files is dropped. An error would let the callback go on, and give something else.
void end_before_changing_files();

}  // namespace bw
