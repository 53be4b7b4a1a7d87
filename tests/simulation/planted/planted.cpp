#include "planted/planted.hpp"

#include <cstdio>
#include <cstdlib>
#include <set>

namespace {

std::string_view choose_bug() {
  const std::set<std::string_view> bugs{
#include "planted.inc"
  };
  const char* chosen = std::getenv("PLANTED_BUG");
  if (chosen != nullptr && bugs.contains(chosen)) return chosen;
  std::fputs("PLANTED_BUG names no bug of bugs.toml, or one whose edits no longer fit the source\n",
             stderr);
  std::exit(2);
}

const std::string_view chosen_bug = choose_bug();

}  // namespace

bool planted(std::string_view bug) { return bug == chosen_bug; }
