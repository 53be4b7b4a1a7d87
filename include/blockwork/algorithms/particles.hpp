#pragma once

// Particles that a velocity field carries, by fourth-order Runge-Kutta, on a plane or the sphere.
// Link with Blockwork::algorithms.
//
//   struct Tile { bw::Particles particles; };
//   const bw::Flow flow{u, v, times, latitudes, longitudes, bw::Surface::sphere};
//   job.each([&](Tile& tile, const bw::Block& block) { tile.particles.add({id, x, y}); });
//   bw::advect(job, flow, &Tile::particles, {.start = 0, .end = 86400, .steps = 24});
//
// The velocity is linear between snapshots and bilinear between cells. Where it is NaN, as on land,
// it counts as zero. No bit of a position depends on the blocks.

#include <blockwork/algorithms/field.hpp>
#include <blockwork/job.hpp>

namespace bw {

enum class Surface : std::uint8_t {
  plane,   // the velocity is in units of the coordinates for each unit of time
  sphere,  // x and y are degrees east and north, times are seconds, and the velocity is in m/s
};

// A velocity on the job's grid, whose axes are time, y and x. The grid says which of y and x are
// periodic. Along those the cells are evenly spaced, and the first follows the last. On the sphere,
// x may jump by 360 or go beyond one turn. A hole in y or x (io/description.hpp) is outside the
// grid.
struct Flow {
  Field u;                    // toward rising x
  Field v;                    // toward rising y
  std::vector<double> times;  // of the snapshots, rising. With only one, the flow is steady
  std::vector<double> y;      // of each row, rising or falling
  std::vector<double> x;      // of each column, rising or falling
  Surface surface = Surface::plane;
  double velocity_scale = 1;  // such as 0.01 for cm/s
};

struct AdvectOptions {
  double start = 0;
  double end = 0;          // before `start`, to go backward in time
  std::int64_t steps = 1;  // of equal length
  // If set, each particle's position is recorded at the start and after every so many steps.
  std::int64_t record_every = 0;
};

// A position is not wrapped on a periodic axis, so it shows how far the particle has come. It is
// NaN from the step in which the particle leaves the grid.
struct Particle {
  std::int64_t id = 0;  // the analyst's own; the library only carries it
  double x = 0;
  double y = 0;
};

struct ParticleRecord {
  Particle particle;
  std::int64_t step = 0;  // how many it had taken
};

// One block's particles. Keep one in the block's state.
class Particles {
 public:
  // A particle may be added to any block, but is cheapest in the one that covers it.
  void add(const Particle& particle) { at_rest_.push_back(particle); }

  // Before and after the steps of advect(): the particles that are on this block. Their order
  // depends on the blocks.
  const std::vector<Particle>& all() const { return at_rest_; }
  // What was recorded on this block by the last advect(). Nothing is recorded outside the grid.
  const std::vector<ParticleRecord>& records() const { return records_; }

  void serialize(auto& archive) {
    archive(at_rest_, records_, moving_, last_step_, cells_, velocity_);
  }

 private:
  friend class AdvectionSteps;

  // A particle between two of the four evaluations of a step, which may be on different blocks.
  struct Moving {
    Particle particle;  // at the start of the step
    std::int64_t step = 0;
    std::int64_t stage = 0;
    std::array<double, 2> slope{};      // of the last stage
    std::array<double, 2> slope_sum{};  // of all the stages so far, with their weights
  };

  std::vector<Particle> at_rest_;
  std::vector<ParticleRecord> records_;
  std::vector<Moving> moving_;
  std::int64_t last_step_ = 0;    // of the present batch
  Box cells_;                     // of velocity_: some snapshots of the block and its halo
  std::vector<double> velocity_;  // u and v of each cell in turn
};

// The callbacks that advect() declares, apart from the type of the state.
class AdvectionSteps {
 public:
  using Message = std::span<const Particles::Moving>;

  // Throws BadInput, as advect() says.
  AdvectionSteps(const Decomposition& decomposition, Flow flow, AdvectOptions options);

  // The block that covers a position, or the first if it is outside the grid.
  BlockId block_at(double x, double y) const;

  // The steps are taken in batches, for each of which a block reads a few snapshots.
  std::int64_t batch_count() const;
  void read_batch(Particles& particles, const Block& block) const;
  void move(Particles& particles, Outbox<Message>& outbox, const Block& block) const;
  static void receive(Particles& particles, Inbox<Message>& inbox);
  void end_batch(Particles& particles, const Block& block) const;

 private:
  class Integrator;
  std::shared_ptr<const Integrator> integrator_;
};

// Declares the steps that carry the particles in `std::invoke(particles, state)`, such as a member
// `&Tile::particles`, from `options.start` to `options.end`. The job's grid has the shape of the
// flow, one block along time, and no windows. Memory does not depend on the number of snapshots.
//
// Throws BadInput if the grid or the coordinates are not so, or the times lie outside the flow's.
template <class State>
void advect(Job<State>& job, Flow flow, auto particles, AdvectOptions options) {
  using Message = AdvectionSteps::Message;
  const auto& [u, v, times, y, x, surface, velocity_scale] = flow;
  detail::plan_of(job).describe("advect", u.description(), v.description(), times, y, x, surface,
                                velocity_scale, detail::offset_of(particles), options);
  const AdvectionSteps steps(job.decomposition(), std::move(flow), options);
  job.repeat(steps.batch_count(), [&] {
    job.read([=](State& state, const Block& block) {
      steps.read_batch(std::invoke(particles, state), block);
    });
    job.template exchange_until_quiet<Message>(
        Links::adjacent(job.decomposition(), Neighbors::all, {1, 2}),
        [=](State& state, Outbox<Message>& outbox, const Block& block) {
          steps.move(std::invoke(particles, state), outbox, block);
        },
        [=](State& state, Inbox<Message>& inbox) {
          AdvectionSteps::receive(std::invoke(particles, state), inbox);
        });
    job.each([=](State& state, const Block& block) {
      steps.end_batch(std::invoke(particles, state), block);
    });
  });
}

}  // namespace bw
