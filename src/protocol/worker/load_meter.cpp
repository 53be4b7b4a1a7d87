#include "protocol/worker/load_meter.hpp"

namespace bw {
namespace {

// A measurement must span several of the kernel's time slices to show a lack of processor time.
constexpr double min_measurement_seconds = 0.03;

// Never 0, so that the costs of a worker's blocks can be divided by their sum.
float own_seconds(const LocalBlock& block) {
  constexpr float min_seconds = 1e-9F;
  return block.load.cost.seconds() + min_seconds;
}

}  // namespace

void LoadMeter::begin_iteration(LocalBlock& block) {
  const std::optional<float> last = std::exchange(block.load.iteration_seconds, 0.0F);
  if (!last) return;
  block.load.cost.add(*last);
  worker_.seconds += *last;
  ++worker_.block_iterations;
  if (worker_.block_iterations < blocks_.size() || worker_.seconds < min_measurement_seconds)
    return;

  const double seconds = std::exchange(worker_.seconds, 0);
  const auto iterations = static_cast<double>(std::exchange(worker_.block_iterations, 0));
  worker_.cost.add(static_cast<float>(seconds * static_cast<double>(blocks_.size()) / iterations));
  worker_.has_news = worker_.cost.known();
}

std::optional<Load> LoadMeter::load() const {
  if (!worker_.cost.known()) return std::nullopt;
  const double seconds = worker_.cost.seconds();
  float heaviest = 0;
  double weight = 0;
  const std::vector<float>& weights = env_.plan.hints.weights;
  for (const LocalBlock& block : blocks_.all()) {
    heaviest = std::max(heaviest, own_seconds(block));
    weight += weights.empty() ? 1 : weights[block.id.value];
  }
  Load load{seconds, seconds, heaviest * cost_scale()};
  if (weight > 0) {
    load.min_seconds_per_weight = seconds / weight;
    load.mean_seconds_per_weight = worker_.cost.mean_seconds() / weight;
  }
  return load;
}

std::vector<BlockCost> LoadMeter::block_costs() const {
  const float scale = cost_scale();
  std::vector<BlockCost> costs;
  for (const LocalBlock& block : blocks_.all()) {
    costs.push_back({block.id, own_seconds(block) * scale});
  }
  return costs;
}

float LoadMeter::cost_scale() const {
  float sum = 0;
  for (const LocalBlock& block : blocks_.all()) sum += own_seconds(block);
  return worker_.cost.seconds() / sum;
}

void LoadMeter::take_costs(const std::function<void(BlockId, float)>& take) {
  for (LocalBlock& block : blocks_.all()) {
    take(block.id, std::exchange(block.load.untaken_seconds, 0.0F));
  }
}

}  // namespace bw
