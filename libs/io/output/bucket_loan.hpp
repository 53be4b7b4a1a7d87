#pragma once

// As folder_loan.hpp, for an object store. That has no rename, so the next writer keeps a copy.
// A request for the marker that arrives late leads to a refusal or to a copy, never to a loss.

#include "io/output/bucket.hpp"

namespace bw::io {

void lend_in_bucket(const Destination& destination);
// As StagingArea::take_back.
std::optional<std::string> take_back_in_bucket(const Destination& destination,
                                               const std::function<void()>& confirm);

bool is_lent_in_bucket(const Destination& destination, const std::string& stamp);
void end_loan_in_bucket(const Destination& destination);

// A copy of an output beside it, as "displaced-*".
class KeptCopy {
 public:
  explicit KeptCopy(const Destination& destination);

  // Copies those of the output's objects that it does not have in this version.
  void update(const std::vector<objects::Object>& found);

 private:
  void copy(const objects::Object& object) const;

  const Destination& destination_;
  const std::string url_;
  std::map<std::string, std::string> etags_;  // by the URLs of the originals
};

}  // namespace bw::io
