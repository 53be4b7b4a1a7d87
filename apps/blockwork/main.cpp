#include <fmt/format.h>

#include <blockwork/blockwork.hpp>
#include <blockwork/detail/pool.hpp>
#include <map>

#include "census/census.hpp"
#include "commands.hpp"
#include "contours/atlas.hpp"
#include "drill/drill.hpp"
#include "runtime/system.hpp"
#include "tracks/command.hpp"

namespace {

constexpr const char* usage = R"(Usage: blockwork COMMAND ...   (each has --help)
       blockwork --version

  census    find the eddies in NetCDF files of currents
  tracks    sort a catalog of eddies into trajectories
  contours  make an atlas of eddies from closed contours of the sea's height
  synth     write a made-up field of currents
  drill     a self-checking load, to prove and measure a cluster
  status    how a job is going
  report    what a job did, as a page with a timeline and maps
  resume    continue a job from its last commit, after everything has stopped
  restart   have a paused job load its input again
  plan      how a merge would be scheduled, and its rivals, without running it
  node      run one machine's share of a job
  slurm     run a job on every node of a Slurm allocation
  pool      start machines that wait for jobs, as from a notebook
  secret    make the secret that a job's nodes share
)";

int run_job(int argc, char** argv, int (*job)(bw::RunOptions)) {
  bw::RunOptions options = bw::RunOptions::parse(argc, argv);
  const auto asks_for_help = [](const std::string& word) {
    return word == "--help" || word == "-h";
  };
  // This spares the client the inspection of the input.
  if (bw::detail::is_for_pool(options) && std::ranges::none_of(options.arguments, asks_for_help))
    return bw::detail::relay_to_pool(options);
  options.arguments.erase(options.arguments.begin());  // the command's name
  return job(std::move(options));
}

int dispatch(int argc, char** argv) {
  const std::map<std::string, std::function<int(const command::Words&)>> commands = {
      {"census", [&](auto&) { return run_job(argc, argv, census::main); }},
      {"tracks", [&](auto&) { return run_job(argc, argv, tracks::main); }},
      {"contours", [&](auto&) { return run_job(argc, argv, contours::main); }},
      {"drill", [&](auto&) { return run_job(argc, argv, drill::main); }},
      {"synth", census::synth_main},
      {"status", command::status},
      {"report", command::report},
      {"resume", command::resume},
      {"restart", command::restart},
      {"plan", command::plan},
      {"node", command::node},
      {"slurm", command::slurm},
      {"pool", command::pool},
      {"secret", command::secret},
  };
  if (argc < 2) {
    fmt::print(stderr, "{}", usage);
    return 2;
  }
  const std::string name = argv[1];
  if (name == "--help" || name == "-h" || name == "help") {
    fmt::print("{}", usage);
    return 0;
  }
  if (name == "--version") {
    fmt::print("blockwork {}\n", VERSION);
    return 0;
  }
  const auto command = commands.find(name);
  if (command == commands.end()) {
    throw bw::BadInput(fmt::format("there is no command '{}' (see blockwork --help)", name));
  }
  return command->second({argv + 2, argv + argc});
}

}  // namespace

int main(int argc, char** argv) {
  bw::occupy_standard_files();
  return bw::detail::or_exit<int>([&] {
    const int status = dispatch(argc, argv);
    if (status == 0) bw::flush_standard_output();
    return status;
  });
}
