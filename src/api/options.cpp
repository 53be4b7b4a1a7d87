#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/options.hpp>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <functional>
#include <regex>
#include <string_view>

#include "runtime/system.hpp"
#include "runtime/words.hpp"
#include "storage/lasting/lasting.hpp"

// A job may use another version of CLI11, whose inline functions must not replace ours.
#define CLI blockwork_cli
#include <CLI/CLI.hpp>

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
  if (text != "dir" && text != "etcd" && !objects::is_s3(text) &&
      !std::ranges::all_of(split(text, ','), is_url)) {
    throw BadInput(
        fmt::format("--ledger must be dir, etcd, s3://BUCKET/KEY or http(s) URLs, not '{}'", text));
  }
  options.ledger = text;
}

void set_recovery(RunOptions& options, Text text) {
  if (text != "replay" && text != "rollback") {
    throw BadInput(fmt::format("--recovery must be replay or rollback, not '{}'", text));
  }
  options.recovery = text == "replay" ? Recovery::replay : Recovery::rollback;
}

void set_on_loss(RunOptions& options, Text text) {
  if (text != "redo" && text != "wait")
    throw BadInput(fmt::format("--on-loss must be redo or wait, not '{}'", text));
  options.on_loss = text == "redo" ? OnLoss::redo : OnLoss::wait;
}

double parse_seconds(Text option, Text text) {
  double seconds = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), seconds);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw BadInput(fmt::format("{} must be a number of seconds, not '{}'", option, text));
  }
  return seconds;
}

void set_failure_timeout(RunOptions& options, Text text) {
  options.failure_timeout_seconds = parse_seconds("--failure-timeout", text);
}

void set_grace(RunOptions& options, Text text) {
  options.grace_seconds = parse_seconds("--grace", text);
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

using Setter = std::function<void(RunOptions&, Text)>;

template <class Field>
Setter text_in(Field RunOptions::*field) {
  return [field](RunOptions& options, Text text) { options.*field = text; };
}

Setter fault_of(Fault::Kind kind) {
  return
      [kind](RunOptions& options, Text text) { options.faults.push_back(parse_fault(kind, text)); };
}

// The run options, each declared once for parsing and for the help. Words that are not among them
// are left over for the program's own parser, untouched and in order.
class Parser {
 public:
  explicit Parser(RunOptions& options) : options_(options) {
    app_.allow_extras()->set_help_flag();
    declare_options();
  }

  void parse(std::span<const char* const> words) {
    std::vector<std::string> reversed;
    bool is_after_options = false;
    for (const std::string word : words) {
      is_after_options = is_after_options || word == "--";
      const std::string name = word.substr(0, word.find('='));
      // After `--dir=`, as from a variable that a script left unset, CLI11 would take the next
      // word.
      if (!is_after_options && word == name + "=" && app_.get_option_no_throw(name) != nullptr) {
        reversed.insert(reversed.end(), {name, ""});
      } else {
        reversed.push_back(word);
      }
    }
    std::ranges::reverse(reversed);
    try {
      app_.parse(reversed);
    } catch (const CLI::ArgumentMismatch& error) {
      if (app_.get_option_no_throw(words.back()) == nullptr) throw BadInput(error.what());
      throw BadInput(fmt::format("{} needs a value", words.back()));
    } catch (const CLI::ParseError& error) {
      throw BadInput(error.what());
    }
    options_.arguments = app_.remaining();
  }

  std::vector<const CLI::Option*> all() const { return app_.get_options(); }

  std::string help() const {
    CLI::Formatter formatter;
    formatter.column_width(30);
    return formatter.make_group("Run options", false, all()).substr(1);  // without its empty line
  }

 private:
  void declare_options() {
    add_number("--machines", "M", "how many machines to imitate on this host (1)",
               &RunOptions::machines, 1, max_machines);
    add_number("--processes", "P", "workers on each machine (cores / M)", &RunOptions::processes, 1,
               max_processes);
    add("--memory", "SIZE", "the most that one machine uses, such as 8G (most of what it has)",
        [](RunOptions& options, Text text) {
          options.memory_bytes = parse_size(text, "--memory");
        });
    add("--dir", "DIR", "the job's ledger, stores and logs (a new one, printed)",
        text_in(&RunOptions::dir));
    add("--pool", "DIR", "run it on the machines of `blockwork pool --dir DIR` (on this host)",
        text_in(&RunOptions::pool));
    add("--share-with", "GROUP", "let that group read the job's status and logs (nobody may)",
        text_in(&RunOptions::share_with));
    add("--schedule", "auto|K,K,...", "merge group sizes (auto)", set_schedule);
    add("--commit", "auto|every|N", "take a checkpoint every N rounds (auto)", set_commit);
    add("--recovery", "replay|rollback", "run only the lost blocks again, or all of them (replay)",
        set_recovery);
    add("--on-loss", "redo|wait",
        "compute blocks with no live copy again after 20 s or more, or wait for one (redo)",
        set_on_loss);
    add("--failure-timeout", "SECONDS", "how long a machine may go unheard (1.5)",
        set_failure_timeout);
    add("--grace", "SECONDS", "how long a machine may take to leave after SIGTERM (20)", set_grace);
    add_number("--replay-log", "MB",
               "the most that a worker keeps for replay (256, unless the job says)",
               &RunOptions::replay_log_mb, 0, UINT32_MAX);
    add_number("--read-cache", "MB",
               "the most that a machine keeps of input chunks (1/3 of its memory)",
               &RunOptions::read_cache_mb, 0, UINT32_MAX);
    add("--ledger", "dir|etcd|s3://BUCKET/KEY|URL,...",
        "a directory, three etcd members of its own, an object store, or an etcd cluster (dir)",
        set_ledger);
    add("--ledger-ca", "FILE", "for https URLs: the certificate that signed the etcd members'",
        text_in(&RunOptions::ledger_ca));
    add("--ledger-cert", "FILE", "for https URLs: this client's certificate",
        text_in(&RunOptions::ledger_cert));
    add("--ledger-key", "FILE", "for https URLs: this client's private key",
        text_in(&RunOptions::ledger_key));
    add("--lasting-copy", "DIR|s3://BUCKET/KEY|none",
        "where a copy of the commits outlasts the machines (beside a shared ledger)",
        [](RunOptions& options, Text text) {
          check_lasting_copy_option(text);
          options.lasting_copy = text;
        });
    add_flag("--json", "print the outcome as one JSON object on standard output",
             &RunOptions::json);
    add_flag("--check", "run it several ways on this host, and look for flaws in its callbacks",
             &RunOptions::check);
    add_flag("--exist-ok", "pass an append whose part is there already", &RunOptions::exist_ok);
    add("--kill", "mN@ROUND", "inject a fault: destroy that machine and its store in that round",
        fault_of(Fault::Kind::kill));
    add("--freeze", "mN@ROUND", "inject a fault: make that machine hang in that round",
        fault_of(Fault::Kind::freeze));
  }

  // An option may be repeated, and each use is applied in turn.
  void add(const std::string& name, const std::string& value, const std::string& help,
           const Setter& set) {
    const auto apply = [this, name, set](const CLI::results_t& values) {
      // Left to itself, CLI11 would take the next option for the value.
      if (values.back().starts_with("--")) throw BadInput(name + " needs a value");
      set(options_, values.back());
      options_.given.insert(options_.given.end(), {name, values.back()});
      return true;
    };
    app_.add_option(name, apply, help)->type_name(value)->trigger_on_parse();
  }

  template <class Field>
  void add_number(const std::string& name, const std::string& value, const std::string& help,
                  Field RunOptions::*field, std::uint64_t min, std::uint64_t max) {
    add(name, value, help, [=](RunOptions& options, Text text) {
      options.*field = static_cast<std::uint32_t>(whole_number(text, min, max, name));
    });
  }

  void add_flag(const std::string& name, const std::string& help, bool RunOptions::*field) {
    const auto apply = [this, name, field] {
      options_.*field = true;
      options_.given.push_back(name);
    };
    app_.add_flag_callback(name, apply, help)->disable_flag_override()->trigger_on_parse();
  }

  RunOptions& options_;
  CLI::App app_;
};

}  // namespace

RunOptions RunOptions::parse(int argc, const char* const* argv) {
  RunOptions options;
  options.command.assign(argv, argv + argc);
  if (argc > 1) Parser(options).parse({argv + 1, argv + argc});
  return options;
}

void RunOptions::warn_of_misspellings() const {
  RunOptions unused;
  const Parser parser(unused);
  for (Text word : arguments) {
    if (word == "--") return;
    const std::string given = word.substr(0, word.find('='));
    for (const CLI::Option* option : parser.all()) {
      const std::string name = option->get_name();
      if (option->get_expected() > 0 &&
          (name == given + "s" || name == given + "es" || given == name + "s")) {
        say(fmt::format(
            "{} is not a run option, so it is passed on to the program; did you mean {}?", given,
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
  RunOptions unused;
  return Parser(unused).help();
}

}  // namespace bw
