#pragma once

#include "io/output/destination.hpp"
#include "io/output/files.hpp"

namespace bw::io {

// A new name for a version of that output which is kept beside it. It has an ending of its own, or
// a pattern such as "*.nc" would give a later job both versions as its input.
std::string name_for_displaced(const fs::path& output);

// The one rule for every output: a job replaces only what is unchanged since a job wrote it under
// that name, only the edition that it found or has made itself, and never its own input. A writer
// asks when it seals its draft, and again just before that takes its name.
class Replacement {
 public:
  explicit Replacement(const Destination& destination) : destination_(destination) {}

  // Throws JobFailed if there is an objection. It reads the earlier output only if that has been
  // touched since the last call.
  void check();
  // The same, for a draft whose own edition is not known yet. It lets any edition pass.
  void check_contents();

  // The stamp of the earlier output that the last check() has allowed to go. Empty if it found
  // none.
  const std::string& condemned() const { return passed_.stamp; }

  bool is_lent() const { return passed_.is_lent; }  // as the last check() found it
  // It was lent and has changed, so it may be replaced only if it is kept under another name.
  bool must_keep() const { return passed_.is_lent && passed_.stamp.empty(); }

  struct Passed {
    std::optional<std::string> version;  // that was found intact, and need not be read again
    std::string stamp;
    bool is_lent = false;
    std::string edition{};  // see Occupant
  };

 private:
  const Destination& destination_;
  Passed passed_;
};

// Returns why what now has the output's name must stay whatever its edition, and the remedy; or
// nothing.
std::string objection_to_replacing(const Destination& destination, Scrutiny scrutiny,
                                   Replacement::Passed& passed);

[[noreturn]] void fail_as_superseded(const Destination& destination);

}  // namespace bw::io
