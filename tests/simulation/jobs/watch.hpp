#pragma once

#include "jobs/job.hpp"
#include "world/world.hpp"

namespace bw::sim {

// Makes each of the plan's callbacks show itself to the world's observers, and take up to `cost`.
void watch(detail::Plan& plan, World& world, Duration cost);
inline Seconds mean_cost(Duration cost) { return Seconds(cost / 4 + cost) / 2; }

class RealMischief : public Mischief {
 public:
  static constexpr std::string_view error_text = "this callback gives up";
  static constexpr Duration linger_time = 25s;
  static constexpr Duration toil_time = 40ms;

  RealMischief(World& world, Flaw flaw) : world_(world), flaw_(flaw) {}

  // Returns 0 or 1, so that a replay sometimes matches by luck.
  std::uint64_t roll(BlockId /*block*/, std::size_t /*index*/) override {
    return world_.random.below(2);
  }
  void misbehave() override;
  void linger() override { world_.running->spend(linger_time); }
  void toil() override { world_.running->spend(toil_time); }

 private:
  World& world_;
  Flaw flaw_;
  int crashes_ = 0;
};

}  // namespace bw::sim
