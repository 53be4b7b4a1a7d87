#pragma once

// The machine that writes an output may have the job's other machines move its bytes. Each such
// request is an errand. One may be run twice, late or never, and none of that may do any harm.

#include <blockwork/bytes.hpp>
#include <functional>
#include <optional>

namespace bw::detail {

// Any thread may call these.
struct ErrandRunners {
  std::function<bool()> are_there = [] { return false; };
  // Waits for the result of an errand that needs about so much memory. Gives nothing if it has
  // failed or nobody has answered, and the writer must then do that work itself.
  std::function<std::optional<Bytes>(Bytes errand, std::uint64_t memory_bytes)> ask{};
};

// An Output may be one of these too.
class GivesErrands {
 public:
  virtual bool has_errands() const = 0;
  virtual void set_runners(ErrandRunners runners) = 0;  // in a launcher, while it has no writer
  // In a node, on several threads at once. It may throw.
  virtual Bytes run_errand(const Bytes& errand) const = 0;

 protected:
  ~GivesErrands() = default;
};

}  // namespace bw::detail
