#pragma once

#include <string>
#include <vector>

#include "protocol/events.hpp"

namespace bw {

struct Note {
  Event event;
  std::string detail;
};

// The lines of the log that describe a proposed record. They are true only if the ledger takes it.
using Notes = std::vector<Note>;

}  // namespace bw
