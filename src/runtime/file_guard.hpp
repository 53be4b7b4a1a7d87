#pragma once

namespace bw {

struct Leeway {
  bool may_use_network = false;
  bool may_change_shared_memory = false;  // that which is in no file
};

// For a child that only tries a program's callbacks. From now on it is killed before it overwrites,
// renames or removes a file, starts a program, signals a process or sends to a server. What it
// appends or writes to open files is dropped. An error would let the callback go on, and give
// something else. Folders and links are really made, since it may go on to read through them.
// Other effects get through too: see journal/bugs/trials-run-callbacks-of-committed-rounds.md.
void end_before_any_effect(const Leeway& leeway);

}  // namespace bw
