#include "publishing/model_output.hpp"

#include <blockwork/errors.hpp>

namespace bw::sim::publishing {

void ModelOutput::enter() {
  if (launcher_.reaches_call()) area().markers.insert(launcher_.machine);
}

std::optional<Store>& ModelOutput::draft_in(const std::string& attempt) const {
  if (!launcher_.reaches_call() || !area().attempts.contains(attempt)) {
    throw JobFailed("the attempt is gone");
  }
  return area().attempts.at(attempt);
}

void ModelOutput::write_chunk(const std::string& attempt, int chunk, const JobRecord& record) {
  std::optional<Store>& draft = draft_in(attempt);
  if (record.staged.contains(chunk) && !area().pieces.contains({record.staged.at(chunk), chunk})) {
    throw JobFailed("a piece is missing");
  }
  if (chunk == 0) draft = Store{launcher_.job};
  if (!draft) throw JobFailed("the draft is gone");
  draft->chunks.insert(chunk);
}

void ModelOutput::seal(const std::string& attempt) {
  std::optional<Store>& draft = draft_in(attempt);
  if (!draft) throw JobFailed("the draft is gone");
  draft->is_sealed = true;
  drafts_.push_back({name_, name_, draft->edition = attempt});
}

void ModelOutput::annotate() {
  if (!launcher_.reaches_call() || !file_system().outputs.contains(path_)) return;
  file_system().outputs.at(path_).is_annotated = true;
}

void ModelOutput::publish(const std::string& attempt, Epoch epoch) {
  for (int path = 0; path < launcher_.world.paths; ++path) {
    const auto& others = file_system().areas[{launcher_.job, path}].attempts;
    const auto other = others.find(attempt);
    launcher_.world.expect(other == others.end() || !other->second || other->second->is_sealed,
                           "phases", "an output takes its name while another may still fail");
  }
  if (launcher_.world.is_shared && launcher_.is_alive() && launcher_.world.is_faulty(15)) {
    die_with_request_under_way(attempt, epoch);
  }
  if (!launcher_.world.can_exchange && draft_in(attempt)) file_system().outputs.erase(path_);
  std::optional<Store> store = std::exchange(draft_in(attempt), std::nullopt);
  if (!store) throw JobFailed("the draft is gone");
  take_name(*store, epoch);
}

// A server may carry out a rename or a copy long after its sender has died, if the source is there.
void ModelOutput::die_with_request_under_way(const std::string& attempt, Epoch epoch) {
  launcher_.world.kill(launcher_);
  launcher_.world.carry_out_later([this, attempt, epoch] {
    const auto source = area().attempts.find(attempt);
    const bool has_source = source != area().attempts.end() && source->second;
    launcher_.world.event(has_source ? "late-request-lands" : "late-request-is-fenced");
    if (has_source) take_name(*std::exchange(source->second, std::nullopt), epoch);
  });
}

void ModelOutput::take_name(Store store, Epoch epoch) {
  store.epoch = epoch;
  store.stamp = stamp_ = launcher_.world.random.next();
  launcher_.event("renamed");
  check_publication(store);
  file_system().outputs[path_] = store;
}

void ModelOutput::check_publication(const Store& store) const {
  World& world = launcher_.world;
  const Job& job = world.jobs[launcher_.job];
  world.expect(store.chunks.size() == chunks, "whole", "a store that lacks chunks is published");
  world.expect(!world.is_passing_again, "superseded", "a resumed script writes over an output");
  if (!world.is_shared) return;  // each machine then has one launcher at a time, and its own files
  world.expect(!job.has_gone_on, "order", "a job is published again after its script has gone on");
  world.expect(!job.entries.empty() && !job.entries.back().is_done && job.published <= store.epoch,
               "order", "an attempt takes effect after a later one was recorded as done");
}

bool ModelOutput::is_published(const Bytes& summary) const {
  const std::map<int, Store>& outputs = file_system().outputs;
  return launcher_.reaches_call() && outputs.contains(path_) &&
         outputs.at(path_).stamp == from_bytes<std::uint64_t>(summary);
}

bool ModelOutput::is_occupied() const {
  return launcher_.reaches_call() && file_system().outputs.contains(path_);
}

bool ModelOutput::may_take_name() const {
  return !is_occupied() || allowed_.contains(file_system().outputs.at(path_).edition);
}

void ModelOutput::remove_pieces_if(const std::function<bool(const StagedPiece&)>& is_garbage) {
  if (!launcher_.reaches_call()) return;
  for (const auto& [epoch, chunk] : std::set(area().pieces)) {
    if (!is_garbage({{epoch, BlockId(chunk)}, {}}) || !launcher_.reaches_call()) continue;
    area().pieces.erase({epoch, chunk});
    const Job& job = launcher_.world.jobs[launcher_.job];
    const JobRecord& record = job.record;
    const bool is_over = record.state == JobRecord::State::failed ? !record.has_commit
                                                                  : job.published == record.epoch;
    const bool is_named = record.staged.contains(chunk) && record.staged.at(chunk) == epoch;
    launcher_.world.expect(is_over || !is_named, "pieces", "a piece that is needed is removed");
  }
}

void ModelOutput::begin_attempt(const std::string& name) {
  if (!launcher_.reaches_call()) return;
  launcher_.event("attempt-begun", name);
  area().attempts[name];
}

std::vector<std::string> ModelOutput::attempts() const {
  std::vector<std::string> names;
  if (!launcher_.reaches_call()) return names;
  for (const auto& [name, draft] : area().attempts) names.push_back(name);
  return names;
}

std::string ModelOutput::fence(const std::string& attempt) {
  std::string fenced = attempt.ends_with(".fenced") ? attempt : attempt + ".fenced";
  if (!launcher_.reaches_call()) return fenced;
  if (auto folder = area().attempts.extract(attempt)) {
    launcher_.event("fenced", attempt);
    folder.key() = fenced;
    area().attempts.insert(std::move(folder));
  }
  return fenced;
}

void ModelOutput::erase(const std::string& fenced) noexcept {
  while (launcher_.reaches_call() && area().attempts.contains(fenced)) {
    std::optional<Store>& draft = area().attempts.at(fenced);
    if (draft && !draft->chunks.empty()) {
      draft->chunks.erase(draft->chunks.begin());
    } else {
      area().attempts.erase(fenced);
    }
  }
}

void ModelOutput::clean_up(bool is_over) noexcept {
  if (!launcher_.reaches_call()) return;
  std::erase_if(area().markers,
                [&](int machine) { return is_over || machine == launcher_.machine; });
}

}  // namespace bw::sim::publishing
