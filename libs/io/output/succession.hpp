#pragma once

// What all formats share in going on from an earlier output: see detail/appending.hpp.

#include <blockwork/errors.hpp>

#include "io/output/destination.hpp"

namespace bw::io {

inline constexpr const char* note_attribute = "blockwork_append";

class Successor {
 public:
  virtual void set_succession(detail::Succession succession) = 0;
  virtual void record_own_setting(const std::string& name, const std::string& value) = 0;

 protected:
  ~Successor() = default;
};

// The stamp of what has the output's name, if that extends one of these drafts: see
// Succession::is_sequel.
std::optional<std::string> stamp_of_sequel(const Destination& destination, const std::string& stamp,
                                           const std::set<std::string>& drafts);

// The same if it is one of those drafts, put back in its bucket. Its ETag then differs from
// `stamp`, unless it was sent in the same parts. It reads the whole object.
std::optional<std::string> stamp_of_restored(const Destination& destination,
                                             const std::string& stamp,
                                             const std::set<std::string>& drafts);

// Calls `copy` if the output keeps anything. That reads the earlier output as if it were input.
void copy_earlier_output(const Destination& destination, const std::function<void()>& copy);

}  // namespace bw::io
