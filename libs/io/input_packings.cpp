#include "io/input_packings.hpp"

#include <pthread.h>

#include <cmath>
#include <mutex>
#include <set>

namespace bw::io {
namespace {

using Packing = std::pair<double, double>;

std::mutex mutex;

std::set<Packing>& packings() {
  static std::set<Packing> all;  // a Dataset may be opened before main()
  return all;
}

[[maybe_unused]] const int is_safe_to_fork =
    pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); });

std::optional<Packing> packing_of(const VariableInfo& variable) {
  const Packing packing{variable.number_or("scale_factor", 1), variable.number_or("add_offset", 0)};
  if (packing == Packing{1, 0} || std::isnan(packing.first + packing.second)) return std::nullopt;
  return packing;
}

}  // namespace

void note_packings_of(const FileIndex& index) {
  const std::scoped_lock lock(mutex);
  for (const VariableInfo& variable : index.variables) {
    if (const auto packing = packing_of(variable)) packings().insert(*packing);
  }
}

bool has_packing_of_an_input(const VariableInfo& variable) {
  const std::optional<Packing> packing = packing_of(variable);
  const std::scoped_lock lock(mutex);
  return packing && packings().contains(*packing);
}

}  // namespace bw::io
