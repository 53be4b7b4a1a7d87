#include "commands.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <cstring>

#include "job/sequence_dir.hpp"
#include "launcher/gate.hpp"

namespace command {

Words parse_up_to_program(CLI::App& app, const Words& words) {
  const auto dashes = std::ranges::find(words, "--");
  parse(app, Words(words.begin(), dashes));
  if (words.end() - dashes < 2) throw bw::BadInput("end the command with: -- PROGRAM ARGS");
  return {dashes + 1, words.end()};
}

// Keeps saved work that a new launch would refuse; there is no gain to measure. It is off because a
// real change would then mix old and new in the answer. Give it only if nothing that the program
// reads has changed (journal/launches.md).
void add_unchanged_flag(CLI::App& app) {
  app.add_flag_callback(
      "--unchanged", [] { setenv(bw::unchanged_variable, "1", 1); },
      "your word that nothing which bears on the answer has changed since the job began");
}

// Keeps the saved work of jobs that have no name; there is no gain to measure. It is off because a
// job would get the result of one that the program has skipped (journal/names-of-jobs.md).
void add_same_jobs_flag(CLI::App& app) {
  app.add_flag_callback(
      "--same-jobs", [] { setenv(bw::same_jobs_variable, "1", 1); },
      "your word that the program makes the same jobs in the same order, and adds none before "
      "them");
}

void add_any_order_flag(CLI::App& app) {
  // Keeps saved work that would be refused; there is no gain to measure. It is off because two
  // orders would be mixed in the answer if they do matter (journal/orders-of-sets.md).
  app.add_flag_callback(
      "--any-order", [] { setenv(bw::any_order_variable, "1", 1); },
      "your word that the order of Python's sets cannot change the answer");
}

void become(const std::string& program, const Words& command) {
  std::vector<char*> argv;
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  execvp(program.c_str(), argv.data());
  throw bw::BadInput(fmt::format("cannot run {}: {}", program, std::strerror(errno)));
}

void become_job(bw::Handover handover, const std::string& program, const Words& command) {
  handover.serial = bw::random_number();
  if (handover.takes_turns) {
    const bw::SequenceDir sequence(handover.node->jobs_dir);
    const int latest = sequence.latest_job();
    handover.finished_jobs = sequence.has_result(latest) ? latest : latest - 1;
  }
  handover.put_in_environment();
  become(program, command);
}

}  // namespace command
