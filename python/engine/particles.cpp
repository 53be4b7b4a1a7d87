#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/particles.hpp>

#include "fields.hpp"

namespace engine {
namespace {

using Positions = nb::ndarray<const double, nb::ndim<1>, nb::c_contig>;

// The position of every particle after every `every` steps, or NaN where it has none.
nb::tuple positions_of(std::span<const bw::ParticleRecord> records, std::size_t count,
                       std::size_t times, std::int64_t every) {
  std::vector<double> x(times * count, NAN);
  std::vector<double> y(times * count, NAN);
  for (const auto& [particle, step] : records) {
    const std::size_t at = step / every * count + particle.id;
    x.at(at) = particle.x;
    y.at(at) = particle.y;
  }
  return nb::make_tuple(to_numpy(std::move(x)), to_numpy(std::move(y)));
}

// Returns the function that reads the positions from the job's result.
nb::object advect(Job& job, const bw::Flow& flow, const Positions& x, const Positions& y,
                  const bw::AdvectOptions& options) {
  const std::size_t count = x.size();
  const bw::AdvectionSteps steps(job.decomposition(), flow, options);
  auto seeds =
      std::make_shared<std::vector<std::vector<bw::Particle>>>(job.decomposition().block_count());
  for (std::size_t id = 0; id < count; ++id) {
    (*seeds)[steps.block_at(x(id), y(id)).value].push_back(
        {static_cast<std::int64_t>(id), x(id), y(id)});
  }
  const Slot<bw::Particles> particles(job);
  job.each([=](State& state, const bw::Block& block) {
    particles(state) = {};
    for (const bw::Particle& seed : (*seeds)[block.id().value]) particles(state).add(seed);
  });
  bw::advect(job, flow, particles, options);

  const std::int64_t every = options.record_every;
  const auto gathered = job.gather([=](State& state) {
    if (every > 0) return particles(state).records();
    std::vector<bw::ParticleRecord> last;
    for (const bw::Particle& particle : particles(state).all()) last.push_back({particle});
    return last;
  });
  const std::size_t times = every > 0 ? options.steps / every + 1 : 1;
  return nb::cpp_function([=](const bw::Result& result) {
    return positions_of(result.get(gathered), count, times, std::max<std::int64_t>(every, 1));
  });
}

}  // namespace

void bind_particles(nb::module_& module) {
  module.def("advect", [](Job& job, const bw::Field& u, const bw::Field& v,
                          std::vector<std::vector<double>> axes, bool on_sphere,
                          double velocity_scale, const Positions& x, const Positions& y,
                          double start, double end, std::int64_t steps, std::int64_t record_every) {
    const bw::Flow flow{u,
                        v,
                        axes.at(0),
                        axes.at(1),
                        axes.at(2),
                        on_sphere ? bw::Surface::sphere : bw::Surface::plane,
                        velocity_scale};
    return advect(job, flow, x, y, {start, end, steps, record_every});
  });
}

}  // namespace engine
