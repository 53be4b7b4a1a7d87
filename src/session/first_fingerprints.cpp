#include "session/first_fingerprints.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/detail/earlier_outputs.hpp>
#include <ranges>

#include "core/hash.hpp"
#include "job/earlier_output.hpp"
#include "launcher/gate.hpp"
#include "launcher/input_note.hpp"
#include "runtime/fingerprint.hpp"

namespace bw {
namespace {

std::string name_of(std::string_view kind, Hash key) {
  return fmt::format("{}-{:016x}{:016x}", kind, key.high, key.low);
}

// If the directory fails, the job keeps its present fingerprint, and a resume may then be refused.
template <class T>
T agree(Registers& registers, const std::string& name, const T& own) {
  const std::optional<Bytes> first = registers.propose(name, to_bytes(own), Durable::yes);
  return first ? from_bytes<T>(*first) : own;
}

// The leader comes here first, and spares the other machines the reading.
std::optional<OutputContents> contents_of(const EarlierOutput& output, Registers& registers) {
  const std::string name = name_of(
      "contents", hash_of(to_bytes(fs::path(output.path).filename().native(), output.stamp)));
  const Bytes known = registers.read(name).value_or(Bytes());
  if (!known.empty()) return from_bytes<OutputContents>(known);
  const std::optional<OutputContents> contents = output.hash_if_unchanged();
  return contents ? std::optional(agree(registers, name, *contents)) : std::nullopt;
}

struct Keys {
  Hash input;     // by its stamps
  Hash by_seals;  // an output that has none counts by its bytes here, and by its cells below
  Hash by_cells;
  std::map<int, std::vector<FileStamp>> sealed;                // the input that lies in each output
  std::vector<std::pair<std::string, OutputContents>> hashed;  // with their paths
};

// The job by its LooseIdentity, if it has one.
struct LooseJob {
  detail::Plan plan;
  std::vector<FileStamp> stamps;
  std::vector<std::string> paths{};  // of those stamps
};

LooseJob loosely(const detail::Plan& plan, const std::vector<FileStamp>& stamps) {
  LooseJob job{plan, stamps};
  const detail::LooseIdentity* const loose = detail::LooseIdentityInForce::get();
  if (loose != nullptr) job.plan.identity = loose->identity;
  if (loose != nullptr && !plan.rereadable) {
    job.plan.rereadable = loose->input;
    job.stamps = stamps_of_input(job.plan);
  }
  if (!job.plan.rereadable) return job;
  job.paths = job.plan.rereadable->files;
  for (const auto& [path, stamp] : job.plan.rereadable->inspected) job.paths.push_back(path);
  return job;
}

// Nothing if the job depends on no earlier output.
std::optional<Keys> keys_of(const SequenceDir& dir, const LooseJob& job, const RunOptions& options,
                            const std::function<std::string(int)>& seal_of) {
  const detail::Plan& plan = job.plan;
  if (!plan.rereadable) return std::nullopt;
  const std::vector<std::string>& paths = job.paths;
  std::vector<FileStamp> stamps = job.stamps;
  const std::vector<int> numbers = detail::numbers_of_earlier_outputs(paths);
  std::map<int, std::string> seals;
  for (const int number : numbers) {
    if (number != 0 && !seals.contains(number)) seals[number] = seal_of(number);
  }
  if (seals.empty() && detail::LooseIdentityInForce::get() == nullptr) return std::nullopt;
  std::vector<std::optional<EarlierOutput>> outputs;
  if (std::ranges::any_of(seals, [](const auto& seal) { return seal.second.empty(); }))
    outputs = find_earlier_outputs(*plan.rereadable, stamps);

  Keys keys;
  keys.input = hash_of(to_bytes(stamps));
  std::vector<FileStamp> cells = stamps;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (numbers[i] == 0) continue;
    const auto stamp_for = [&](const auto& contents) {  // the path may be of one array in a store
      const std::string name = (fs::path(paths[i]) / "").parent_path().filename();
      return FileStamp{.version = digest_of(to_bytes(contents, name))};
    };
    if (const std::string& seal = seals[numbers[i]]; !seal.empty()) {
      keys.sealed[numbers[i]].push_back(stamps[i]);
      stamps[i] = cells[i] = stamp_for(seal);
    } else if (const std::optional<OutputContents> contents =
                   outputs[i] ? contents_of(*outputs[i], *dir.fingerprints()) : std::nullopt) {
      keys.hashed.emplace_back(outputs[i]->path, *contents);
      stamps[i] = stamp_for(contents->bytes);
      cells[i] = contents->parts ? stamp_for(contents->parts->cells) : stamps[i];
    }
  }
  keys.by_seals = fingerprint_of_job(plan, options, stamps);
  keys.by_cells = fingerprint_of_job(plan, options, cells);
  return keys;
}

// A seal is trusted by the output's times, so one that was changed and given its old times gets no
// credit. Each is looked at by itself, since another may have been written again.
bool seals_hold(Registers& registers, const Keys& keys) {
  int place = 0;
  return std::ranges::all_of(keys.sealed | std::views::values, [&](const auto& stamps) {
    std::vector<std::int64_t> times;
    for (const FileStamp& stamp : stamps) times.push_back(stamp.modified_ns);
    const Hash key = hash_of(to_bytes(keys.by_seals, place++, times));
    const Hash versions = hash_of(to_bytes(stamps));
    return agree(registers, name_of("versions", key), versions) == versions;
  });
}

// The job may have used the attributes that differ, so that takes the user's word. Only one that
// stood in its place counts, since a program may change attributes between two equal jobs.
Hash first_with_same_cells(Registers& registers, const Keys& keys, int jobs_before, Hash own) {
  const auto [first, hashed] =
      agree(registers, name_of("cells", hash_of(to_bytes(keys.by_cells, jobs_before))),
            std::pair(own, keys.hashed));
  std::set<std::string> differences;
  for (std::size_t i = 0; i < keys.hashed.size(); ++i) {
    const auto& [path, now] = keys.hashed[i];
    const OutputContents& then = hashed.at(i).second;
    if (then.bytes != now.bytes)
      differences.insert(describe_rewriting(path, then.parts.value(), now.parts.value()));
  }
  if (differences.empty() || is_said_to_be_unchanged()) return first;
  throw BadInput(
      fmt::format("{}. If that does not bear on the answer, and the old one was not changed while "
                  "a job read it, resume with --unchanged",
                  fmt::join(differences, "; ")));
}

Hash without_versions(const LooseJob& job, const RunOptions& options, int jobs_before) {
  std::vector<FileStamp> stamps = job.stamps;
  for (FileStamp& stamp : stamps) stamp.version = 0;
  return hash_of(to_bytes(fingerprint_of_job(job.plan, options, stamps), job.paths, jobs_before));
}

// That of a finished job in this one's place, if only the versions of its input are other.
Hash first_before_restoring(Registers& registers, const LooseJob& job, const Fingerprints& own) {
  const Bytes noted = registers.read(name_of("finished", own.without_versions)).value_or(Bytes());
  if (noted.empty()) return own.present;
  const auto [first, stamps] = from_bytes<std::pair<Hash, std::vector<FileStamp>>>(noted);
  std::string restored;
  for (std::size_t i = 0; i < job.paths.size(); ++i) {
    if (stamps.at(i) == job.stamps[i]) continue;
    if (is_versioned_by_contents(job.paths[i])) return own.present;
    restored = job.paths[i];
  }
  if (restored.empty() || first == own.present) return own.present;
  if (is_said_to_be_unchanged()) return agree(registers, name_of("first", own.present), first);
  throw BadInput(restored +
                 " has its old size and time, but has been copied or touched. If it has had the "
                 "same contents ever since a finished job read it, resume with --unchanged");
}

}  // namespace

Fingerprints fingerprints_of(const SequenceDir& dir, int jobs_before, const detail::Plan& plan,
                             const RunOptions& options, const std::vector<FileStamp>& stamps,
                             const std::function<std::string(int)>& seal_of) {
  const Hash present = fingerprint_of_job(plan, options, stamps);
  const LooseJob job = loosely(plan, stamps);
  const std::optional<Keys> keys = keys_of(dir, job, options, seal_of);
  Fingerprints own{present, present, keys ? std::optional(keys->input) : std::nullopt,
                   without_versions(job, options, jobs_before), job.stamps};
  if (!keys && !dir.has_fingerprints()) return own;
  const std::unique_ptr<Registers> registers = dir.fingerprints();
  // A later resume may skip the job that writes the output, and then knows no seal.
  const Bytes known = registers->read(name_of("first", present)).value_or(Bytes());
  Hash first =
      known.empty() ? first_before_restoring(*registers, job, own) : from_bytes<Hash>(known);
  if (keys && seals_hold(*registers, *keys)) {
    const std::string sealed = name_of("sealed", keys->by_seals);
    if (!keys->hashed.empty() && registers->read(sealed).value_or(Bytes()).empty())
      first = first_with_same_cells(*registers, *keys, jobs_before, first);
    first = agree(*registers, sealed, first);
    if (first != present) first = agree(*registers, name_of("first", present), first);
  }
  if (detail::LooseIdentity* const loose = detail::LooseIdentityInForce::get())
    loose->fingerprint = to_bytes(first).text();
  own.first = first;
  return own;
}

void note_finished(const SequenceDir& dir, const Fingerprints& own) {
  if (own.stamps.empty()) return;
  agree(*dir.fingerprints(), name_of("finished", own.without_versions),
        std::pair(own.first, own.stamps));
}

bool may_go_on(const SequenceDir& dir, int job, const Fingerprints& own) {
  if (!own.input && own.first == own.present) return true;
  const std::unique_ptr<Registers> registers = dir.fingerprints();
  const bool has_first_input =
      own.input && agree(*registers, name_of("input", hash_of(to_bytes(job, own.first))),
                         *own.input) == own.input;
  if (has_first_input || own.first == own.present) return true;
  const std::string vouched = name_of("vouched", hash_of(to_bytes(job, own.present)));
  if (is_said_to_be_unchanged()) return agree(*registers, vouched, true);
  return !registers->read(vouched).value_or(Bytes()).empty();
}

}  // namespace bw
