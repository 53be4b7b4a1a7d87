#pragma once

// The commands that look after a job, whatever its program. Each takes the words after its name,
// returns the exit status, and throws bw::BadInput or bw::JobFailed.

#include <string>
#include <vector>

#include "arguments/arguments.hpp"

namespace bw {
struct Handover;
}

namespace command {

using arguments::parse;
using arguments::whole_number;
using Words = std::vector<std::string>;

int status(const Words& words);
int report(const Words& words);
int resume(const Words& words);
int restart(const Words& words);
int plan(const Words& words);
std::string default_job_name(const std::string& secret_file);  // in its ledger

int node(const Words& words);
int slurm(const Words& words);
int pool(const Words& words);
int secret(const Words& words);

// For `OPTIONS -- PROGRAM ARGS`: parses the options, and returns the program and its arguments.
Words parse_up_to_program(CLI::App& app, const Words& words);

void add_unchanged_flag(CLI::App& app);
void add_same_jobs_flag(CLI::App& app);
void add_any_order_flag(CLI::App& app);

// Replaces this process with the program, by exec.
[[noreturn]] void become(const std::string& program, const Words& command);

// The same for a job's program, which finds `handover` in its environment.
[[noreturn]] void become_job(bw::Handover handover, const std::string& program,
                             const Words& command);

}  // namespace command
