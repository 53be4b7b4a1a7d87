#include "slurm_nodes.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <map>
#include <sstream>

#include "runtime/system.hpp"
#include "runtime/words.hpp"

namespace command {
namespace {

std::string variable(const char* name) {
  if (const char* value = std::getenv(name)) return value;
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
std::vector<int> cores_by_node() {
  std::vector<int> cores;
  for (const std::string& run : bw::split(variable("SLURM_JOB_CPUS_PER_NODE"), ',')) {
    const std::size_t times = run.find("(x");
    cores.insert(cores.end(), times == run.npos ? 1 : std::stoi(run.substr(times + 2)),
                 std::stoi(run));
  }
  return cores;
}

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
  const std::vector<int> cores = cores_by_node();
  std::map<std::string, std::string> addresses;
  std::istringstream table(output_of(R"(sinfo -ahN -n "$SLURM_JOB_NODELIST" -o '%N %o')"));
  for (std::string node; table >> node;) table >> addresses[node];

  std::vector<SlurmNode> nodes;
  std::istringstream names(output_of(R"(scontrol show hostnames "$SLURM_JOB_NODELIST")"));
  for (std::string name; names >> name;) {
    if (!addresses.contains(name) || nodes.size() == cores.size()) {
      throw bw::JobFailed(fmt::format("Slurm gives no address or no count of cores for {}", name));
    }
    nodes.push_back({name, addresses[name], cores[nodes.size()]});
  }
  return nodes;
}

std::vector<std::string> srun_on(const SlurmNode& node) {
  std::vector<std::string> words = bw::split(
      "srun --no-kill --kill-on-bad-exit=0 --nodes=1 --ntasks=1 --ntasks-per-node=1 --whole "
      "--cpu-bind=none --mpi=none --export=ALL --nodelist=" +
          node.name,
      ' ');
  // This command may itself be a step, as in a shell of `srun --pty`, which has the cores.
  if (std::getenv("SLURM_STEP_ID") != nullptr) words.emplace_back("--overlap");
  return words;
}

}  // namespace command
