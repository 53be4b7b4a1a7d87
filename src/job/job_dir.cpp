#include "job/job_dir.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <ctime>
#include <nlohmann/json.hpp>
#include <set>

#include "core/hash.hpp"
#include "objects/signed_urls.hpp"
#include "storage/mounts.hpp"
#include "storage/permissions.hpp"

template <class T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) {
    if (value) out = *value;
  }
  static void from_json(const json& in, std::optional<T>& value) {
    if (!in.is_null()) value = in.get<T>();
  }
};

namespace bw {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Hash, high, low)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaunchId, value)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ticket, launch, fresh_starts, first_launch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Network, listen, advertise, node_port, first_port, last_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerPlace, dir, endpoints, key, ca, certificate, private_key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeOptions, name, dir, secret, network, ledger, machines,
                                   processes, share_with, peers, jobs_dir, is_slurms, lasting_copy,
                                   private_parent, began_on_one, began_on_several)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Resources, machines, workers, memory_bytes, over_network,
                                   workers_per_core)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Program, executable, command, cwd, hash_seed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobPosition, ordinal, serial, identity, name, named_dir,
                                   is_named_by_dir, program_dir)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobFile, executable, command, cwd, hash_seed, host, position,
                                   fingerprint, machines, processes, ledger, own_etcd, node,
                                   first_node, start, resources_by_request, node_instances)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PoolPlace, dir, job, machines_on_host)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Handover, resumed, from_start, resume_dir, process, node,
                                   takes_turns, pool, first_node, start, ticket, ticket_on_word,
                                   finished_jobs, serial)

namespace {

using Json = nlohmann::json;

constexpr int job_layout = 3;  // Each release raises it. Until 0.1.0, job.json had none.
constexpr const char* from_start_mark = "from-start";
constexpr std::string_view named_job_prefix = "named-job-";

bool is_utf8(const Json& text) {
  using Handler = Json::error_handler_t;
  return text.dump(-1, ' ', false, Handler::replace) == text.dump(-1, ' ', false, Handler::ignore);
}

// A path or an argument may be any bytes, but a JSON string must be UTF-8. One that is not is
// written as {"bytes": [...]}.
void spell_out_bytes(Json& json) {
  if (json.is_structured()) std::ranges::for_each(json, spell_out_bytes);
  if (!json.is_string() || is_utf8(json)) return;
  const std::string text = json;
  json = {{"bytes", std::vector<std::uint8_t>(text.begin(), text.end())}};
}

void join_bytes(Json& json) {
  if (json.contains("bytes")) {
    const std::vector<std::uint8_t> bytes = json["bytes"];
    json = std::string(bytes.begin(), bytes.end());
  }
  if (json.is_structured()) std::ranges::for_each(json, join_bytes);
}

std::string text_of(Json json, int indent) {
  spell_out_bytes(json);
  return json.dump(indent);
}

// An older version's job.json must still be read, so that its store is not taken for a damaged one.
void add_newer_fields(Json& json) {
  Json whole = JobFile();
  whole.update(json, /*merge_objects=*/true);
  for (const char* node : {"node", "first_node"}) {
    if (json[node].is_object())
      (whole[node] = NodeOptions()).update(json[node], /*merge_objects=*/true);
  }
  json = std::move(whole);
}

template <class T>
T parse(const std::string& text, const std::string& source) {
  try {
    Json json = Json::parse(text);
    join_bytes(json);
    const bool is_earlier = (json.contains("position") || json.contains("ordinal")) &&
                            json.value("layout", 0) < job_layout;
    if (is_earlier) add_newer_fields(json);
    auto parsed = json.get<T>();
    if constexpr (std::is_same_v<T, JobFile>) parsed.is_of_earlier_version = is_earlier;
    return parsed;
  } catch (const Json::exception&) {
    throw BadInput(fmt::format("{} is damaged, or from another version of Blockwork", source));
  }
}

// These are open file description locks. Unlike flock, they can be tested without being taken.
struct flock whole_file() {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET};
}

bool is_local_store(const std::string& name) {
  return name.size() > 1 && name[0] == 'm' && name.find_first_not_of("0123456789", 1) == name.npos;
}

std::string instance_mark(std::uint64_t number) { return fmt::format("instance-{:016x}", number); }

// A job writes over files with these names, so they must not be there when it starts.
bool is_reserved(const std::string& name) {
  static const std::set<std::string> names = {"secret",         "ledger",       "etcd",
                                              "last-record",    "shown-record", "last-delivery",
                                              "noted-input",    "noted-drafts", "noted-basis",
                                              "noted-findings", from_start_mark};
  return names.contains(name) || is_local_store(name);
}

// A store that lay in the directory of `blockwork slurm` belongs to the one that it lies in now.
void follow_slurms_dir(JobFile& job, const fs::path& store) {
  const fs::path earlier = job.node->jobs_dir;
  if (!job.node->dir.starts_with((earlier / "stores/").native())) return;
  const JobDir now(store / earlier.lexically_relative(job.node->dir));
  if (!now.holds_job()) return;
  job.node->jobs_dir = now.path();
  if (job.ledger.endpoints.empty()) {
    job.ledger.dir = now.path() / job.ledger.dir.lexically_relative(earlier);
  }
}

// `blockwork node` has checked these, but that was before its exec. Each may lie in one before it.
std::vector<HeldFolder> hold_folders_of(const Handover& handover) {
  const NodeOptions node = handover.node.value_or(NodeOptions());
  std::vector<HeldFolder> held;
  for (const std::string& dir :
       {node.jobs_dir, handover.resume_dir, node.dir, node.ledger.dir.native()}) {
    if (!dir.empty()) held.push_back(HeldFolder::own(dir));
  }
  return held;
}

}  // namespace

Handover Handover::from_environment() {
  const char* text = std::getenv(handover_variable);
  if (text == nullptr) return {};
  auto handover = parse<Handover>(text, handover_variable);
  if (handover.process != getpid()) handover.resume_dir.clear();
  // Those of later jobs lie beneath those of the first.
  static const std::vector<HeldFolder> held = hold_folders_of(handover);
  return handover;
}

void Handover::put_in_environment() const {
  checked(setenv(handover_variable, text().c_str(), 1), "set the environment");
}

std::string Handover::text() const { return text_of(*this, -1); }

std::string command_on(std::string_view subcommand, const fs::path& dir) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::strchr("/._-+:,@%=", letter) != nullptr;
  };
  std::string word = dir;
  if (!std::ranges::all_of(word, is_plain)) {
    word = "'";
    for (const char letter : dir.native())
      word += letter == '\'' ? R"('\'')" : std::string(1, letter);
    word += "'";
  }
  return fmt::format("blockwork {} {}", subcommand, word);
}

std::vector<std::string> comparable(std::vector<std::string> command) {
  std::erase(command, "--json");
  for (std::string& word : command) word = objects::without_signatures(word);
  return command;
}

std::string local_machine_name(std::size_t number) { return fmt::format("m{}", number); }

JobDir::JobDir(const fs::path& path)
    : path_((fs::absolute(path) / "").lexically_normal().parent_path()) {}

fs::path JobDir::later_job(int number) const { return path_ / fmt::format("job-{}", number); }

std::vector<int> JobDir::later_jobs() const {
  std::vector<int> numbers;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(through_held(path_), ignored)) {
    const std::string name = entry.path().filename();
    int number = 0;
    if (name.starts_with("job-")) std::from_chars(&name[4], name.data() + name.size(), number);
    if (number >= 2 && later_job(number).filename() == name) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

JobDir JobDir::make_new() {
  const std::time_t now = std::time(nullptr);
  std::tm today{};
  localtime_r(&now, &today);
  const auto name = fmt::format("blockwork-{:%Y%m%d}-{:06x}", today, random_number() >> 40);
  std::error_code error;
  if (mkdir(name.c_str(), 0700) == 0) return JobDir(name);
  const fs::path elsewhere = fs::temp_directory_path(error) / name;
  if (!error && mkdir(elsewhere.c_str(), 0700) == 0) return JobDir(elsewhere);
  throw BadInput("cannot make a directory for the job here or in TMPDIR; name one with --dir");
}

void JobDir::lock(const std::string& group) {
  // Only the owner may open the lock, since anyone who can open it can hold it, and so keep the job
  // from starting.
  held_ = storage::claim_directory(path_, group);
  if (held_.is_own()) {
    lock_ = storage::File(path_ / "lock", O_RDWR | O_CREAT | O_NOFOLLOW);
    if (lock_) storage::check_trusted(lock_, path_ / "lock");
  }
  if (!lock_) {
    const int error = errno;
    const std::string refusal =
        fmt::format("cannot use {}: {}", path_.string(), std::strerror(error));
    if (error == ENOSPC || error == EDQUOT) throw NoRoom(refusal);
    throw BadInput(refusal);
  }
  struct flock lock = whole_file();
  const bool is_granted = fcntl(lock_.fd(), F_OFD_SETLK, &lock) == 0;
  const bool is_taken = !is_granted && (errno == EAGAIN || errno == EACCES);
  const bool needs_lease = !is_granted || storage::has_only_local_locks(lock_.fd());
  if (is_taken || (needs_lease && !lease_instead())) {
    throw BadInput(fmt::format("a job is still running in {}; see: {}", path_.string(),
                               command_on("status", path_)));
  }
  held_logs_ = storage::claim_directory(logs(), group);
  if (!storage::is_shared(path_)) return;
  // This is a read lock, so that those who may only read the file cannot block it.
  running_ = storage::File(path_ / "running", O_RDONLY | O_CREAT, Readers::as_directory);
  lock.l_type = F_RDLCK;
  fcntl(running_.fd(), F_OFD_SETLK, &lock);
}

// Takes a lease where the file system has no lock that holds on all machines. Returns false if
// another process has the directory.
bool JobDir::lease_instead() {
  lease_ = storage::Lease::acquire(path_ / "lock");
  if (lease_ || errno == EBUSY) return lease_ != nullptr;
  throw BadInput(fmt::format("cannot lock {}: {}", path_.string(), std::strerror(errno)));
}

void JobDir::hold_to_view() const { held_ = HeldFolder::anyones(path_); }

bool JobDir::in_use() const {
  storage::File file(path_ / "lock", O_RDONLY);
  if (!file) file = storage::File(path_ / "running", O_RDONLY);
  struct flock lock = whole_file();
  if (fcntl(file.fd(), F_OFD_GETLK, &lock) == 0) return lock.l_type != F_UNLCK;
  return storage::Lease::is_held_here(path_ / "lock");
}

bool JobDir::in_use_on_any_host() const {
  return in_use() || storage::Lease::is_held_elsewhere(path_ / "lock");
}

bool JobDir::holds_job() const {
  std::error_code ignored;
  return fs::exists(through_held(path_ / "job.json"), ignored);
}

void JobDir::check_unused() const {
  if (holds_job()) {
    throw BadInput(
        fmt::format("{} already holds a job: continue it with `{}`, or use another --dir",
                    path_.string(), command_on("resume", path_)));
  }
  for (const auto& entry : fs::directory_iterator(through_held(path_))) {
    if (!is_reserved(entry.path().filename())) continue;
    throw BadInput(fmt::format("{} is in the way; use an empty --dir",
                               (path_ / entry.path().filename()).string()));
  }
}

void JobDir::check_no_later_jobs() const {
  const std::vector<int> numbers = later_jobs();
  if (numbers.empty()) return;
  throw BadInput(
      fmt::format("{} is in the way; use an empty --dir", later_job(numbers[0]).string()));
}

JobFile JobDir::read() const { return job_from(read_anyones_file(path_ / "job.json")); }

JobFile JobDir::read_trusted() const {
  constexpr std::uint64_t max_bytes = 64 << 20;
  held_ = storage::hold_trusted(path_);
  const storage::File file(path_ / "job.json", O_RDONLY);
  storage::check_trusted(file, path_ / "job.json");
  const std::optional<Bytes> text = file.read_whole(max_bytes);
  JobFile job = job_from(text ? std::optional(std::string(text->text())) : std::nullopt);
  check_version(job);
  return job;
}

void JobDir::check_version(const JobFile& job) const {
  if (!job.is_of_earlier_version) return;
  throw BadInput(fmt::format(
      "the job in {} was started by an earlier version of Blockwork, and only that can read or "
      "resume it; what it has saved is kept",
      path_.string()));
}

JobFile JobDir::job_from(const std::optional<std::string>& text) const {
  const fs::path file = path_ / "job.json";
  if (!text && access(through_held(file).c_str(), R_OK) != 0 && errno == EACCES) {
    throw BadInput(fmt::format("the job in {} is private: its owner did not give --share-with",
                               path_.string()));
  }
  if (!text) throw BadInput(fmt::format("{} holds no job: it has no job.json", path_.string()));
  JobFile job;
  try {
    job = parse<JobFile>(*text, file);
  } catch (const BadInput& error) {
    // A node's command has all that the file had, and its replicas are kept.
    throw BadInput(fmt::format(
        "{}. If this is a --store, give that machine's `blockwork node` command again, which "
        "writes the file anew",
        error.what()));
  }
  const bool is_a_store = job.node && !job.node->name.empty();  // not `blockwork slurm`'s
  // A version that lists no launches takes our job.json for damaged, and replaces it.
  if (is_a_store && job.is_of_earlier_version && job.node_instances.empty() &&
      !marked_instances().empty()) {
    throw BadInput(
        fmt::format("an earlier version of Blockwork has replaced {}; give that machine's "
                    "`blockwork node` command again",
                    file.string()));
  }
  if (!is_a_store && job.ledger.endpoints.empty())
    job.ledger.dir = ledger(job.start);  // it may have moved
  if (is_a_store && job.node->is_slurms) follow_slurms_dir(job, path_);
  return job;
}

void JobDir::write(JobFile job) const {
  for (std::string& word : job.command) word = objects::without_signatures(word);
  Json json = job;
  json["layout"] = job_layout;
  replace_file(path_ / "job.json", text_of(json, 2) + '\n', Durable::yes, Readers::as_directory);
}

void JobDir::remove_stores() const {
  const HeldFolder held = HeldFolder::own(path_);
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(through_held(path_), ignored)) {
    const std::string name = entry.path().filename();
    if (is_local_store(name)) fs::remove_all(through_held(path_ / name), ignored);
  }
}

// job.json goes first, so that what a death leaves behind is not taken for a job to resume.
void JobDir::remove_all() const {
  const HeldFolder held = HeldFolder::own(path_);
  if (!held.is_own() || !later_jobs().empty()) return remove_stores();
  std::error_code ignored;
  if (!fs::remove(through_held(path_ / "job.json"), ignored)) return;
  for (const std::string& name : storage::names_in(path_).value_or(std::vector<std::string>()))
    fs::remove_all(through_held(path_ / name), ignored);
  remove_if_empty();
}

void JobDir::remove_if_empty() const {
  rmdir((through_held(path_.parent_path()).path() / path_.filename()).c_str());
}

// job.json goes last, so that what a death leaves behind is still known to be a job's.
void JobDir::remove_job() const {
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(through_held(path_))) {
    if (is_reserved(entry.path().filename())) names.push_back(entry.path().filename());
  }
  std::erase(names, from_start_mark);
  names.insert(names.end(), {"job.json", from_start_mark});
  for (const std::string& name : names) fs::remove_all(through_held(path_ / name));
}

void JobDir::mark_instance(NodeInstanceId instance) const {
  const storage::File mark(path_ / instance_mark(instance.value), O_WRONLY | O_CREAT | O_NOFOLLOW);
}

std::vector<std::uint64_t> JobDir::marked_instances() const {
  std::vector<std::uint64_t> instances;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(through_held(path_), ignored)) {
    const std::string name = entry.path().filename();
    std::uint64_t instance = 0;
    std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), instance, 16);
    if (name == instance_mark(instance)) instances.push_back(instance);
  }
  return instances;
}

void JobDir::note_named_job(const fs::path& dir) const {
  const fs::path note =
      path_ / fmt::format("{}{:016x}", named_job_prefix, digest_of(to_bytes(dir.native())));
  if (read_file(note) != dir.native()) storage::try_replace_file(note, dir.native(), Durable::yes);
}

std::vector<fs::path> JobDir::named_jobs() const {
  std::vector<fs::path> dirs;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(through_held(path_), ignored)) {
    const fs::path name = entry.path().filename();
    if (!name.native().starts_with(named_job_prefix) || name.has_extension()) continue;
    if (const std::optional<std::string> dir = read_file(path_ / name)) dirs.emplace_back(*dir);
  }
  return dirs;
}

void JobDir::mark_from_start() const { replace_file(path_ / from_start_mark, "", Durable::yes); }

bool JobDir::is_marked_from_start() const {
  return storage::status_of(path_ / from_start_mark).has_value();
}

void JobDir::unmark_from_start() const {
  if (fs::remove(through_held(path_ / from_start_mark))) storage::sync_directory(path_);
}

}  // namespace bw
