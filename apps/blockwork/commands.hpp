#pragma once

// The commands that look after a job, whatever its program. Each takes the words after its name,
// returns the exit status, and throws bw::BadInput or bw::JobFailed.

#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace command {

using Words = std::vector<std::string>;

int status(const Words& words);
int report(const Words& words);
int resume(const Words& words);
int restart(const Words& words);
int plan(const Words& words);
int node(const Words& words);
int slurm(const Words& words);
int secret(const Words& words);

// Prints help and exits if that is what the words ask for.
void parse(CLI::App& app, const Words& words);

// The same for `OPTIONS -- PROGRAM ARGS`. Returns the program and its arguments.
Words parse_up_to_program(CLI::App& app, const Words& words);

// Replaces this process.
[[noreturn]] void become(const std::string& program, const Words& command);

}  // namespace command
