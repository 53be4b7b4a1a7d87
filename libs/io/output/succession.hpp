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

// Throws JobFailed if the job may not replace that Occupant::edition, which is empty for no output.
void check_succession(const Destination& destination, const std::string& edition);

// Throws JobFailed if Succession::check_replaced objects to the output that is there.
void check_note_of_replaced(const Destination& destination);

// Calls `copy` if the output keeps anything. That reads the earlier output as if it were input.
void copy_earlier_output(const Destination& destination, const std::function<void()>& copy);

}  // namespace bw::io
