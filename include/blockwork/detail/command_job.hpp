#pragma once

// For a job that a program has a command run, in a process of its own, as Python does the census.
// It is one of the program's jobs like any other: in the program's directory, and in its resume.

#include <blockwork/options.hpp>
#include <functional>
#include <string>

namespace bw::detail {

struct CommandJob {
  std::string handover;  // for the command's environment, as BLOCKWORK_HANDOVER
  std::string dir;       // the job's, unless it runs on separate machines
  // Makes that directory if need be, and gives a path that leads to it whatever then takes its
  // name.
  std::function<std::string()> held_dir{};
  // What to tell the user if a request to stop has ended the command before it could say so itself.
  std::function<std::string()> how_to_go_on{};
};

// Calls `run`, which starts the command and waits for it. A resume knows the job by `identity`. On
// separate machines, call this inside take_turn().
void run_command_job(const RunOptions& options, const std::string& identity,
                     const std::function<void(const CommandJob&)>& run);

// The program has caught a signal to stop, so it is to begin no other job.
void note_stop_request();

// Where a resume is to run the program, if it changed its directory before it loaded this library.
void set_start_directory(const std::string& dir);

}  // namespace bw::detail
