#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/options.hpp>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <functional>
#include <map>
#include <regex>
#include <string_view>

#include "runtime/system.hpp"
#include "runtime/words.hpp"
#include "storage/storage.hpp"

namespace bw {
namespace {

using Text = const std::string&;

// Machine ids and slots are 16 bits wide.
constexpr std::uint64_t max_machines = 4096;
constexpr std::uint64_t max_processes = 4096;

void set_schedule(RunOptions& options, Text text) {
  options.schedule.clear();
  if (text == "auto") return;
  for (Text size : split(text, ',')) {
    options.schedule.push_back(whole_number(size, 1, UINT32_MAX, "each size in --schedule"));
  }
}

void set_commit(RunOptions& options, Text text) {
  if (text == "auto" || text == "every") {
    options.commit_every = text == "every" ? 1 : 0;
  } else {
    options.commit_every = whole_number(text, 1, UINT32_MAX, "--commit, unless auto or every,");
  }
}

void set_ledger(RunOptions& options, Text text) {
  if (text != "dir" && text != "etcd" && !std::ranges::all_of(split(text, ','), is_url)) {
    throw BadInput(fmt::format("--ledger must be dir, etcd or http(s) URLs, not '{}'", text));
  }
  options.ledger = text;
}

void set_recovery(RunOptions& options, Text text) {
  if (text != "replay" && text != "rollback") {
    throw BadInput(fmt::format("--recovery must be replay or rollback, not '{}'", text));
  }
  options.recovery = text == "replay" ? Recovery::replay : Recovery::rollback;
}

void set_failure_timeout(RunOptions& options, Text text) {
  const auto [end, error] =
      std::from_chars(text.data(), text.data() + text.size(), options.failure_timeout_seconds);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw BadInput(fmt::format("--failure-timeout must be a number of seconds, not '{}'", text));
  }
}

Fault parse_fault(Fault::Kind kind, Text text) {
  const auto parts = split(text, '@');
  if (parts.size() != 2 || !parts[0].starts_with('m')) {
    throw BadInput(fmt::format("name a machine and a round, such as m1@5, not '{}'", text));
  }
  const auto machine = whole_number(parts[0].substr(1), 0, max_machines, "a machine's number");
  return {kind, static_cast<int>(machine), whole_number(parts[1], 0, UINT32_MAX, "a round")};
}

// Such as 512M, 1.5G or 8GiB. Units are powers of 1,024, as they are for Slurm's --mem.
std::uint64_t parse_size(Text text, const char* option) {
  static const std::regex form(R"((\d{1,15}(\.\d+)?) ?(([KMGT])(i?B)?|B)?)", std::regex::icase);
  std::smatch parts;
  double bytes = 0;
  if (std::regex_match(text, parts, form)) {
    const auto unit = parts[4].matched ? std::toupper(parts.str(4)[0]) : 'B';
    std::from_chars(text.data(), text.data() + parts.length(1), bytes);
    bytes *= std::pow(1024, std::string_view("BKMGT").find(static_cast<char>(unit)));
  }
  if (bytes >= 1 && bytes < 0x1p62) return static_cast<std::uint64_t>(bytes);
  throw BadInput(fmt::format("{} takes a size, such as 512M or 8G, not '{}'", option, text));
}

const auto& setters() {
  static const std::map<std::string, std::function<void(RunOptions&, Text)>> table = {
      {"--machines",
       [](RunOptions& options, Text text) {
         options.machines = static_cast<int>(whole_number(text, 1, max_machines, "--machines"));
       }},
      {"--processes",
       [](RunOptions& options, Text text) {
         options.processes = static_cast<int>(whole_number(text, 1, max_processes, "--processes"));
       }},
      {"--dir", [](RunOptions& options, Text text) { options.dir = text; }},
      {"--share-with", [](RunOptions& options, Text text) { options.share_with = text; }},
      {"--schedule", set_schedule},
      {"--commit", set_commit},
      {"--ledger", set_ledger},
      {"--ledger-ca", [](RunOptions& options, Text text) { options.ledger_ca = text; }},
      {"--ledger-cert", [](RunOptions& options, Text text) { options.ledger_cert = text; }},
      {"--ledger-key", [](RunOptions& options, Text text) { options.ledger_key = text; }},
      {"--memory",
       [](RunOptions& options, Text text) { options.memory_bytes = parse_size(text, "--memory"); }},
      {"--recovery", set_recovery},
      {"--failure-timeout", set_failure_timeout},
      {"--replay-log",
       [](RunOptions& options, Text text) {
         options.replay_log_mb = whole_number(text, 0, UINT32_MAX, "--replay-log");
       }},
      {"--read-cache",
       [](RunOptions& options, Text text) {
         options.read_cache_mb = whole_number(text, 0, UINT32_MAX, "--read-cache");
       }},
      {"--kill", [](RunOptions& options,
                    Text text) { options.faults.push_back(parse_fault(Fault::Kind::kill, text)); }},
      {"--freeze",
       [](RunOptions& options, Text text) {
         options.faults.push_back(parse_fault(Fault::Kind::freeze, text));
       }},
  };
  return table;
}

}  // namespace

// By hand, because every other word must reach the program's own parser untouched and in order.
RunOptions RunOptions::parse(int argc, const char* const* argv) {
  RunOptions options;
  options.command.assign(argv, argv + argc);
  for (int i = 1; i < argc; ++i) {
    const std::string word = argv[i];
    if (word == "--") {
      options.arguments.insert(options.arguments.end(), argv + i, argv + argc);
      break;
    }
    const int first = i;
    const std::size_t equals = word.find('=');
    const auto setter = setters().find(word.substr(0, equals));
    if (word == "--json") {
      options.json = true;
    } else if (word == "--check") {
      options.check = true;
    } else if (setter == setters().end()) {
      options.arguments.push_back(word);
      continue;
    } else if (equals != std::string::npos) {
      setter->second(options, word.substr(equals + 1));
    } else if (++i < argc && !std::string_view(argv[i]).starts_with("--")) {
      setter->second(options, argv[i]);
    } else {
      throw BadInput(fmt::format("{} needs a value", word));
    }
    options.given.insert(options.given.end(), argv + first, argv + i + 1);
  }
  return options;
}

void RunOptions::warn_of_misspellings() const {
  for (Text word : arguments) {
    if (word == "--") return;
    const std::string given = word.substr(0, word.find('='));
    for (const auto& [name, setter] : setters()) {
      if (name == given + "s" || name == given + "es" || given == name + "s") {
        say(fmt::format("{} is no run option, and is left to the program; did you mean {}?", given,
                        name));
      }
    }
  }
}

void RunOptions::exit_if_asked_for_help() const {
  if (arguments.size() != 1 || (arguments[0] != "--help" && arguments[0] != "-h")) return;
  fmt::print("{}", help());
  std::exit(0);
}

std::string RunOptions::help() {
  return R"(Run options:
  --machines M                stand-in machines on this host (1)
  --processes P               workers on each machine (cores / M)
  --memory SIZE               the most that one machine uses, such as 8G (most of what it has)
  --dir DIR                   the job's ledger, stores and logs (a new one, printed)
  --share-with GROUP          let that group read the job's status and logs (nobody may)
  --schedule auto|K,K,...     merge group sizes (auto)
  --commit auto|every|N       commit every N rounds (auto)
  --recovery replay|rollback  run only the lost blocks again, or all of them (replay)
  --failure-timeout SECONDS   how long a machine may go unheard (1.5)
  --replay-log MB             the most that a worker keeps for replay (256, unless the job says)
  --read-cache MB             the most that a machine keeps of input chunks (1/3 of its memory)
  --ledger dir|etcd|URL,...   a directory, three etcd members of its own, or an etcd cluster (dir)
  --ledger-ca FILE, --ledger-cert FILE, --ledger-key FILE    for https URLs
  --json                      the outcome as one JSON object on standard output
  --check                     run it several ways on this host, and look for flaws in its callbacks
  --kill mN@ROUND             a rehearsal: destroy that machine and its store in that round
  --freeze mN@ROUND           a rehearsal: stop that machine silently in that round
)";
}

}  // namespace bw
