// A block evaluates a Runge-Kutta stage if it has the cells around that stage's position, and
// otherwise sends the particle toward the block that does. So a step of any length is exact, and
// the halo only saves rounds.

#include <fmt/format.h>

#include <blockwork/algorithms/particles.hpp>
#include <blockwork/detail/tile_map.hpp>
#include <numbers>

#include "axis.hpp"

namespace bw {
namespace {

using particles::Axis;

constexpr int time_axis = 0;
constexpr int y_axis = 1;
constexpr int x_axis = 2;

constexpr double earth_radius_m = 6'371'000;
constexpr double radians_per_degree = std::numbers::pi / 180;

// With a narrower halo, a particle that runs along a block's edge changes blocks in nearly every
// step.
constexpr std::int64_t halo_cells = 4;
// Steps are taken in batches. A batch loads at most this many cells of the velocity, over all
// blocks and snapshots, unless that is too few for one step.
constexpr std::int64_t max_batch_cells = std::int64_t{1} << 25;

// Each stage's offset into the step, and its weight.
constexpr std::array<double, 4> stage_offsets = {0, 0.5, 0.5, 1};
constexpr std::array<double, 4> stage_weights = {1, 2, 2, 1};

std::int64_t wrapped(std::int64_t cell, std::int64_t length) {
  return (cell % length + length) % length;
}

Flow checked(Flow flow, const Decomposition& blocks, const AdvectOptions& options) {
  detail::refuse_tiles(blocks.grid(), "a particle");
  if (blocks.axes() != 3 || blocks.blocks()[time_axis] != 1 || blocks.grid().windows ||
      blocks.grid().periodic[time_axis]) {
    throw BadInput(
        "particles need a grid of time, y and x, with one block along time and no windows");
  }
  detail::check_field_fits(flow.u, blocks);
  detail::check_field_fits(flow.v, blocks);
  flow.u.check_matches(flow.v);
  if (Coords{std::ssize(flow.times), std::ssize(flow.y), std::ssize(flow.x)} !=
      blocks.grid().cells) {
    throw BadInput("the flow needs one coordinate for each snapshot, row and column");
  }
  if (options.steps < 1 || options.record_every < 0 ||
      !std::isfinite(options.end - options.start)) {
    throw BadInput("particles take at least one step, between two finite times");
  }
  const auto [earliest, latest] = std::minmax(options.start, options.end);
  if (flow.times.size() > 1 && !(earliest >= flow.times.front() && latest <= flow.times.back())) {
    throw BadInput(
        fmt::format("the particles move from time {} to {}, but the flow lasts only from {} to {}",
                    options.start, options.end, flow.times.front(), flow.times.back()));
  }
  return flow;
}

}  // namespace

class AdvectionSteps::Integrator {
 public:
  using Moving = Particles::Moving;
  using Cell = std::array<std::int64_t, 2>;  // row and column

  Integrator(const Decomposition& blocks, Flow flow, const AdvectOptions& options)
      : blocks_(blocks),
        flow_(checked(std::move(flow), blocks, options)),
        options_(options),
        step_length_((options.end - options.start) / static_cast<double>(options.steps)),
        y_(flow_.y, "y", blocks.grid().periodic[y_axis]),
        x_(flow_.x, "x", blocks.grid().periodic[x_axis],
           flow_.surface == Surface::sphere ? std::optional(360.0) : std::nullopt) {
    if (flow_.times.size() > 1) times_ = Axis::of_times(flow_.times);
    choose_batches();
  }

  // The first step of each batch, and then the number of steps.
  const std::vector<std::int64_t>& batch_starts() const { return batch_starts_; }

  std::optional<Cell> cell_at(double x, double y) const {
    const auto row = y_.locate(y);
    const auto column = x_.locate(x);
    if (!row || !column) return std::nullopt;
    return Cell{row->cell, column->cell};
  }
  BlockId owner(const Cell& cell) const { return blocks_.owner({0, cell[0], cell[1]}); }

  void read(Particles& particles, const Block& block) const {
    Box& cells = particles.cells_ = block.bounds();
    std::tie(cells.lower[time_axis], cells.upper[time_axis]) =
        snapshots_for(batch_starts_[block.iteration()], batch_starts_[block.iteration() + 1]);
    for (const int axis : {y_axis, x_axis}) {
      cells.lower[axis] -= halo_cells;
      cells.upper[axis] += halo_cells;
      if (blocks_.grid().periodic[axis]) continue;
      cells.lower[axis] = std::max<std::int64_t>(cells.lower[axis], 0);
      cells.upper[axis] = std::min(cells.upper[axis], length(axis));
    }
    particles.velocity_.assign(2 * cells.cells(), 0);
    // A halo may wrap around a periodic axis, so the cells are read in rectangles that do not.
    for (Box part = cells; part.lower[y_axis] < cells.upper[y_axis];
         part.lower[y_axis] = part.upper[y_axis]) {
      part.upper[y_axis] = end_of_turn(part.lower[y_axis], y_axis, cells);
      for (part.lower[x_axis] = cells.lower[x_axis]; part.lower[x_axis] < cells.upper[x_axis];
           part.lower[x_axis] = part.upper[x_axis]) {
        part.upper[x_axis] = end_of_turn(part.lower[x_axis], x_axis, cells);
        read_part(flow_.u, 0, part, particles);
        read_part(flow_.v, 1, part, particles);
      }
    }
  }

  // Moves a particle until it ends the batch or leaves the grid, or else returns the cell that it
  // needs next, which this block does not have.
  std::optional<Cell> advance(Moving& moving, Particles& particles) const {
    Particle& particle = moving.particle;
    while (moving.step < particles.last_step_) {
      const double offset = stage_offsets[moving.stage];
      const double x = particle.x + offset * step_length_ * moving.slope[0];
      const double y = particle.y + offset * step_length_ * moving.slope[1];
      const auto row = y_.locate(y);
      const auto column = x_.locate(x);
      if (!row || !column) return leave_grid(moving);
      const auto local_row = place_in(particles.cells_, y_axis, row->cell);
      const auto local_column = place_in(particles.cells_, x_axis, column->cell);
      if (!local_row || !local_column) return Cell{row->cell, column->cell};

      moving.slope = interpolate(particles, snapshot_at(static_cast<double>(moving.step) + offset),
                                 {*local_row, row->fraction}, {*local_column, column->fraction});
      if (flow_.surface == Surface::sphere) {
        moving.slope[0] /= earth_radius_m * radians_per_degree * std::cos(y * radians_per_degree);
        moving.slope[1] /= earth_radius_m * radians_per_degree;
      }
      for (const int i : {0, 1})
        moving.slope_sum[i] += stage_weights[moving.stage] * moving.slope[i];
      if (++moving.stage < std::ssize(stage_offsets)) continue;

      particle.x += step_length_ / 6 * moving.slope_sum[0];
      particle.y += step_length_ / 6 * moving.slope_sum[1];
      moving = {particle, moving.step + 1};
      if (!cell_at(particle.x, particle.y)) return leave_grid(moving);
      record(moving, particles);
    }
    return std::nullopt;
  }

  void record(const Moving& moving, Particles& particles) const {
    if (options_.record_every > 0 && moving.step % options_.record_every == 0) {
      particles.records_.push_back({moving.particle, moving.step});
    }
  }

  // The neighbor that is one block closer to the owner of `cell`, the shorter way around.
  BlockId next_hop(const Block& block, const Cell& cell) const {
    Coords position = block.position();
    const Coords goal = blocks_.position(owner(cell));
    for (const int axis : {y_axis, x_axis}) {
      std::int64_t distance = goal[axis] - position[axis];
      if (blocks_.grid().periodic[axis] && 2 * std::abs(distance) > blocks_.blocks()[axis])
        distance = -distance;
      position[axis] += std::clamp<std::int64_t>(distance, -1, 1);
    }
    return blocks_.block_at(position);
  }

 private:
  std::int64_t length(int axis) const { return blocks_.grid().cells[axis]; }

  std::optional<Cell> leave_grid(Moving& moving) const {
    moving = {{moving.particle.id, NAN, NAN}, options_.steps};
    return std::nullopt;
  }

  // `steps` may have a fraction.
  Axis::Place snapshot_at(double steps) const {
    if (!times_) return {};
    const auto [earliest, latest] = std::minmax(options_.start, options_.end);
    return times_->locate(std::clamp(options_.start + steps * step_length_, earliest, latest))
        .value();
  }

  // The first snapshot that these steps need, and one beyond the last.
  std::pair<std::int64_t, std::int64_t> snapshots_for(std::int64_t first_step,
                                                      std::int64_t end_step) const {
    const std::int64_t one = snapshot_at(static_cast<double>(first_step)).cell;
    const std::int64_t other = snapshot_at(static_cast<double>(end_step)).cell;
    return {std::min(one, other), std::max(one, other) + (times_ ? 2 : 1)};
  }

  void choose_batches() {
    const std::int64_t max_snapshots =
        std::max<std::int64_t>(4, max_batch_cells / (length(y_axis) * length(x_axis)));
    batch_starts_ = {0};
    for (std::int64_t step = 1; step < options_.steps; ++step) {
      const auto [first, end] = snapshots_for(batch_starts_.back(), step + 1);
      if (end - first > max_snapshots) batch_starts_.push_back(step);
    }
    batch_starts_.push_back(options_.steps);
  }

  std::int64_t end_of_turn(std::int64_t cell, int axis, const Box& cells) const {
    return std::min(cells.upper[axis], cell - wrapped(cell, length(axis)) + length(axis));
  }

  void read_part(const Field& field, int component, const Box& part, Particles& particles) const {
    Box inside = part;
    for (const int axis : {y_axis, x_axis}) {
      inside.lower[axis] = wrapped(part.lower[axis], length(axis));
      inside.upper[axis] = inside.lower[axis] + part.shape()[axis];
    }
    field.read(inside).for_each_row(inside, [&](Coords cell, auto row) {
      for (const int axis : {y_axis, x_axis}) cell[axis] += part.lower[axis] - inside.lower[axis];
      std::size_t at = 2 * Values::offset_in(particles.cells_, cell) + component;
      for (const auto value : row) {
        particles.velocity_[at] =
            std::isnan(value) ? 0 : static_cast<double>(value) * flow_.velocity_scale;
        at += 2;
      }
    });
  }

  // Where a cell is among `cells`, if both it and the next are there.
  std::optional<std::int64_t> place_in(const Box& cells, int axis, std::int64_t cell) const {
    std::int64_t place = cell - cells.lower[axis];
    if (blocks_.grid().periodic[axis] && (place < 0 || place >= length(axis)))
      place = wrapped(place, length(axis));
    if (place < 0 || place + 1 >= cells.upper[axis] - cells.lower[axis]) return std::nullopt;
    return place;
  }

  std::array<double, 2> interpolate(const Particles& particles, Axis::Place snapshot,
                                    Axis::Place row, Axis::Place column) const {
    const Box& cells = particles.cells_;
    const std::int64_t row_stride = 2 * (cells.upper[x_axis] - cells.lower[x_axis]);
    const std::int64_t snapshot_stride = row_stride * (cells.upper[y_axis] - cells.lower[y_axis]);
    const auto between = [](double a, double b, double fraction) { return a + fraction * (b - a); };
    const auto in_snapshot = [&](const double* at) {
      return between(between(at[0], at[2], column.fraction),
                     between(at[row_stride], at[row_stride + 2], column.fraction), row.fraction);
    };
    const double* corner =
        &particles.velocity_[(snapshot.cell - cells.lower[time_axis]) * snapshot_stride +
                             row.cell * row_stride + 2 * column.cell];
    if (!times_) return {in_snapshot(corner), in_snapshot(corner + 1)};
    return {between(in_snapshot(corner), in_snapshot(corner + snapshot_stride), snapshot.fraction),
            between(in_snapshot(corner + 1), in_snapshot(corner + 1 + snapshot_stride),
                    snapshot.fraction)};
  }

  Decomposition blocks_;
  Flow flow_;
  AdvectOptions options_;
  double step_length_;
  Axis y_;
  Axis x_;
  std::optional<Axis> times_;  // none if the flow is steady
  std::vector<std::int64_t> batch_starts_;
};

AdvectionSteps::AdvectionSteps(const Decomposition& decomposition, Flow flow, AdvectOptions options)
    : integrator_(std::make_shared<const Integrator>(decomposition, std::move(flow), options)) {}

BlockId AdvectionSteps::block_at(double x, double y) const {
  const auto cell = integrator_->cell_at(x, y);
  return cell ? integrator_->owner(*cell) : BlockId();
}

std::int64_t AdvectionSteps::batch_count() const {
  return std::ssize(integrator_->batch_starts()) - 1;
}

void AdvectionSteps::read_batch(Particles& particles, const Block& block) const {
  if (block.iteration() == 0) {
    particles.records_.clear();
    for (const Particle& particle : std::exchange(particles.at_rest_, {})) {
      const Particles::Moving& moving = particles.moving_.emplace_back(Particles::Moving{particle});
      if (integrator_->cell_at(particle.x, particle.y)) integrator_->record(moving, particles);
    }
  }
  particles.last_step_ = integrator_->batch_starts()[block.iteration() + 1];
  integrator_->read(particles, block);
}

void AdvectionSteps::move(Particles& particles, Outbox<Message>& outbox, const Block& block) const {
  std::map<BlockId, std::vector<Particles::Moving>> leaving;
  std::size_t staying = 0;
  for (Particles::Moving& moving : particles.moving_) {
    if (const auto cell = integrator_->advance(moving, particles)) {
      leaving[integrator_->next_hop(block, *cell)].push_back(moving);
    } else {
      particles.moving_[staying++] = moving;
    }
  }
  particles.moving_.resize(staying);
  for (const auto& [neighbor, list] : leaving) outbox.send(neighbor, list);
}

void AdvectionSteps::receive(Particles& particles, Inbox<Message>& inbox) {
  for (const auto& [from, list] : inbox)
    particles.moving_.insert(particles.moving_.end(), list.begin(), list.end());
}

void AdvectionSteps::end_batch(Particles& particles, const Block& block) const {
  particles.velocity_ = std::vector<double>();
  if (block.iteration() + 1 < batch_count()) return;
  for (const Particles::Moving& moving : std::exchange(particles.moving_, {}))
    particles.add(moving.particle);
}

}  // namespace bw
