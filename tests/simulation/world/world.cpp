#include "world/world.hpp"

#include <charconv>
#include <cstdio>

namespace bw::sim {

World::World(std::uint64_t seed, Hardware hardware, Settings settings, bool tracing)
    : hardware(std::move(hardware)),
      settings(std::move(settings)),
      random(seed),
      network(*this, seed),
      tracing_(tracing) {
  for (std::size_t index = 0; index < this->hardware.workers_by_machine.size(); ++index) {
    machines.emplace_back(*this, index);
  }
}

Machine& World::machine_named(std::string_view name) {
  std::size_t index = 0;
  std::from_chars(name.data() + 1, name.data() + name.size(), index);
  return machines.at(index);
}

void World::event(std::string_view name, Machine* machine, std::string_view detail) {
  auto count = events_.find(name);
  if (count == events_.end()) count = events_.emplace(name, 0).first;
  ++count->second;
  trace("{} * {} {}", machine != nullptr ? std::string_view(machine->name) : "--", name, detail);
  tell(&Observer::on_event, name, machine);
}

void World::fail(Violation violation) {
  if (violation_) return;
  trace("VIOLATION of {}: {}", violation.checker, violation.text);
  violation_ = std::move(violation);
}

void World::print_line(const std::string& line) const {
  fmt::print("{:10.6f} {}\n", std::chrono::duration<double>(now()).count(), line);
  std::fflush(stdout);  // a broken invariant aborts
}

}  // namespace bw::sim
