#pragma once

// On a server that refuses the condition on a PUT, writers must themselves see to it that only one
// takes the claim of a Zarr store. See journal/stores-as-they-are.md.
//
// Such a writer first puts an intent beside the store. It then lists all intents, and replaces the
// claim only if there is no rival's, and if the claim is still the one that it has judged. Of two
// writers, the one that lists later sees the other's intent, or else the other's claim.

#include "io/output/bucket.hpp"

namespace bw::io {

// It has the text of a claim, and like that counts for as long as its attempt is there.
class Intent {
 public:
  Intent(const Destination& destination, const std::string& text);
  Intent(const Intent&) = delete;
  ~Intent();

 private:
  std::string url_;
};

std::vector<objects::Contents> intents_to_claim(const Destination& destination);

}  // namespace bw::io
