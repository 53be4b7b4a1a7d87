#include "slurm_nodes.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <map>
#include <sstream>

#include "runtime/system.hpp"
#include "runtime/words.hpp"

namespace command {
namespace {

std::string variable(const std::string& name) {
  if (const char* value = std::getenv(name.c_str())) return value;
  throw bw::BadInput(fmt::format("{} is not set: run this inside sbatch or salloc", name));
}

std::string output_of(const std::string& command) {
  FILE* pipe = popen(command.c_str(), "r");
  if (pipe == nullptr) bw::throw_errno("run " + command);
  std::string text;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) text += static_cast<char>(letter);
  if (pclose(pipe) != 0) throw bw::JobFailed("this failed: " + command);
  return text;
}

// Slurm writes "64(x3),32" for three nodes of 64 cores and one of 32.
std::vector<int> cores_by_node(const std::string& runs) {
  std::vector<int> cores;
  for (const std::string& run : bw::split(runs, ',')) {
    const std::size_t times = run.find("(x");
    cores.insert(cores.end(), times == run.npos ? 1 : std::stoi(run.substr(times + 2)),
                 std::stoi(run));
  }
  return cores;
}

// Two components may share a node, which then runs only the machine of the first.
void add_nodes(std::vector<SlurmNode>& nodes, std::optional<int> component) {
  const std::string suffix = component ? fmt::format("_HET_GROUP_{}", *component) : "";
  const std::vector<int> cores = cores_by_node(variable("SLURM_JOB_CPUS_PER_NODE" + suffix));
  const std::string list = fmt::format(R"("$SLURM_JOB_NODELIST{}")", suffix);
  std::map<std::string, std::string> addresses;
  std::istringstream table(output_of(fmt::format("sinfo -ahN -n {} -o '%N %o'", list)));
  for (std::string node; table >> node;) table >> addresses[node];

  std::istringstream names(output_of("scontrol show hostnames " + list));
  std::size_t index = 0;
  for (std::string name; names >> name; ++index) {
    if (!addresses.contains(name) || index == cores.size()) {
      throw bw::JobFailed(fmt::format("Slurm gives no address or no count of cores for {}", name));
    }
    if (std::ranges::count(nodes, name, &SlurmNode::name) == 0)
      nodes.push_back({name, addresses[name], cores[index], component});
  }
}

// A site or a batch script sets these for its own steps. To srun they are options, which would
// deny a machine its whole node, its streams or its directory, and which ours do not override.
constexpr std::array variables_of_other_steps{
    "SLURM_EXACT",           "SLURM_EXCLUSIVE",  "SRUN_CPUS_PER_TASK", "SLURM_NTASKS_PER_GPU",
    "SLURM_NTASKS_PER_TRES", "SLURM_LABELIO",    "SLURM_STDINMODE",    "SLURM_STDOUTMODE",
    "SLURM_STDERRMODE",      "SLURM_REMOTE_CWD", "SLURM_SRUN_MULTI"};

}  // namespace

SlurmRun SlurmRun::current() {
  const char* restarts = std::getenv("SLURM_RESTART_COUNT");
  return parse(
      fmt::format("{} {}", variable("SLURM_JOB_ID"), restarts == nullptr ? "0" : restarts));
}

SlurmRun SlurmRun::parse(const std::string& text) {
  SlurmRun run;
  std::istringstream(text) >> run.job_id >> run.restarts;
  return run;
}

std::string SlurmRun::text() const { return fmt::format("{} {}\n", job_id, restarts); }

std::vector<SlurmNode> slurm_nodes() {
  std::vector<SlurmNode> nodes;
  const auto is_there = [](int component) {
    const std::string name = fmt::format("SLURM_JOB_NODELIST_HET_GROUP_{}", component);
    return std::getenv(name.c_str()) != nullptr;
  };
  // A job that a heterogeneous one has submitted inherits its variables, but has another id.
  const char* const first_id = std::getenv("SLURM_JOB_ID_HET_GROUP_0");
  if (first_id == nullptr || first_id != variable("SLURM_JOB_ID") || !is_there(0)) {
    add_nodes(nodes, std::nullopt);
    return nodes;
  }
  for (int component = 0; is_there(component); ++component) add_nodes(nodes, component);
  return nodes;
}

std::vector<std::string> srun_on(const SlurmNode& node) {
  std::vector<std::string> words =
      bw::split(fmt::format("env -u {} srun --no-kill --kill-on-bad-exit=0 --nodes=1 --ntasks=1 "
                            "--ntasks-per-node=1 --whole --cpu-bind=none --mpi=none --export=ALL "
                            "--nodelist={}",
                            fmt::join(variables_of_other_steps, " -u "), node.name),
                ' ');
  if (node.component) words.push_back(fmt::format("--het-group={}", *node.component));
  // This command may itself be a step, as in a shell of `srun --pty`, which has the cores.
  if (std::getenv("SLURM_STEP_ID") != nullptr) words.emplace_back("--overlap");
  return words;
}

}  // namespace command
