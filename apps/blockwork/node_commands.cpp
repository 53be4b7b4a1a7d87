#include <fmt/format.h>

#include <regex>

#include "commands.hpp"
#include "job/ledger_client.hpp"
#include "job/program_dir.hpp"
#include "launcher/gate.hpp"
#include "runtime/words.hpp"
#include "storage/permissions.hpp"
#include "transport/sockets.hpp"

namespace command {
namespace {

// The options that CLI11 passes on as text, to be parsed here.
struct Texts {
  std::string listen, advertise, ports, logs, ledger, job, ca, certificate, private_key,
      sequence_dir, peers;
  bool claims_parent = false;
  bool resumed = false;
  int start = 0;  // see SequenceDir::start()
  std::uint64_t launch = 0;
};

void describe(CLI::App& app, bw::NodeOptions& node, Texts& texts) {
  app.footer("Then: -- PROGRAM ARGS, the same on every machine.");
  app.add_option("--name", node.name, "this machine's, which it keeps through restarts")
      ->required();
  app.add_option("--listen", texts.listen, "HOST or HOST:PORT")->required();
  app.add_option("--advertise", texts.advertise, "the host that others dial, if it differs");
  app.add_option("--ports", texts.ports, "FROM:TO, one for each worker, and two more (any)");
  app.add_option("--store", node.dir, "a directory on this machine's own disk")->required();
  app.add_option("--logs", texts.logs, "a directory for the logs of all machines (in --store)");
  // See RunOptions::share_with for why there is none by default.
  app.add_option("--share-with", node.share_with, "a group that may read status and logs (none)");
  // Keeps other accounts out of the folder above the store too; there is no gain to measure. It is
  // off because that folder is usually a project's, and not the job's to close. Give it if the
  // folder was made for this job alone (journal/private-files.md).
  app.add_flag("--private-parent", texts.claims_parent,
               "the directory that holds --store is the job's too");
  app.add_option("--jobs-dir", texts.sequence_dir,
                 "a new directory that all machines share, for a program that runs several jobs");
  // These are for `blockwork slurm` alone, so the help leaves them out. They tell a node that Slurm
  // runs it, and what the user asked for. They are off because none holds for a node that is
  // started by hand, and have no gain to measure (journal/slurm.md).
  app.add_flag("--by-slurm", node.is_slurms)->group("");
  app.add_flag("--resumed", texts.resumed)->group("");
  app.add_option("--start", texts.start)->group("");
  app.add_option("--launch", texts.launch)->group("");
  add_unchanged_flag(app);
  add_same_jobs_flag(app);
  add_any_order_flag(app);
  app.add_option("--secret", node.secret, "a file from `blockwork secret`")->required();
  app.add_option("--ledger", texts.ledger, "a shared directory, s3://BUCKET/KEY, or etcd's URL,...")
      ->required();
  app.add_option(
      "--peers", texts.peers,
      "HOST[:PORT],... of a few machines, through which the others join (all ask the ledger)");
  app.add_option("--job", texts.job,
                 "its name in etcd or the object store (derived from the secret)");
  app.add_option("--ledger-ca", texts.ca, "for https: the authority's certificate");
  app.add_option("--ledger-cert", texts.certificate, "for https: this client's certificate");
  app.add_option("--ledger-key", texts.private_key, "for https: this client's key");
  app.add_option("--lasting-copy", node.lasting_copy,
                 "a shared directory or s3://BUCKET/KEY for a copy of the commits, or none (beside "
                 "the ledger)")
      ->each(bw::check_lasting_copy_option);
  app.add_option("--machines", node.machines, "how many to wait for at the start")
      ->required()
      ->transform(whole_number(1, 4096));
  app.add_option("--processes", node.processes, "workers on this machine (one for each core)")
      ->transform(whole_number(1, 4096));
}

std::uint16_t port_from(std::string_view text) {
  return bw::whole_number(text, 1, UINT16_MAX, "a port");
}

// Takes HOST or HOST:PORT. The port is 0 if there is none.
bw::Address split_port(std::string host) {
  std::uint16_t port = 0;
  const std::size_t colon = host.rfind(':');
  if (colon != std::string::npos && (colon == host.find(':') || host[colon - 1] == ']')) {
    port = port_from(host.substr(colon + 1));
    host.resize(colon);
  }
  std::erase_if(host, [](char letter) { return letter == '[' || letter == ']'; });
  return {host, port};
}

bw::Network network_from(const Texts& texts, int machines) {
  const auto resolve = machines > 1 ? bw::resolve_for_others : bw::resolve_host;
  const auto [host, port] = split_port(texts.listen);
  bw::Network network{.listen = resolve(host), .node_port = port};
  network.advertise = texts.advertise.empty() ? network.listen : resolve(texts.advertise);
  if (network.advertise == "0.0.0.0" || network.advertise == "::") {
    throw bw::BadInput("other machines cannot dial " + host + "; add --advertise HOST");
  }
  if (texts.ports.empty()) return network;
  const Words ends = bw::split(texts.ports, ':');
  if (ends.size() != 2) throw bw::BadInput("--ports must be FROM:TO");
  network.first_port = port_from(ends[0]);
  network.last_port = port_from(ends[1]);
  return network;
}

std::string whole_path(const std::string& path) {
  return path.empty() ? "" : bw::fs::absolute(path).string();
}

bw::LedgerPlace ledger_from(const Texts& texts, const std::string& default_name) {
  if (std::regex_search(texts.job, std::regex(R"(\.job-\d+(\.\d+)?$)"))) {
    throw bw::BadInput(
        "a name that ends in .job-N is kept for a program's later jobs; choose another --job");
  }
  const std::string job = texts.job.empty() ? default_name : texts.job;
  bw::LedgerPlace place{.key = "blockwork/" + job,
                        .ca = whole_path(texts.ca),
                        .certificate = whole_path(texts.certificate),
                        .private_key = whole_path(texts.private_key)};
  if (bw::objects::is_s3(texts.ledger)) {
    place.endpoints = {texts.ledger};
  } else if (bw::is_url(texts.ledger)) {
    place.endpoints = bw::split(texts.ledger, ',');
  } else {
    place.dir = whole_path(texts.ledger);
  }
  return place;
}

// A machine's name is also that of a directory and a log, beside the job's own files.
void check_name(const std::string& name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || std::strchr("-_.", c);
  };
  if (name.empty() || name[0] == '.' || name == "logs" || name == "lock" || name == "launcher" ||
      name == "running" || !std::ranges::all_of(name, allowed)) {
    throw bw::BadInput(fmt::format("'{}' cannot name a machine; use its host name", name));
  }
}

// Other errors are ignored: a machine that cannot share its logs should still join the job.
void link_logs(const bw::NodeOptions& node, const std::string& logs) {
  bw::storage::claim_directory(logs, node.share_with);
  std::error_code ignored;
  bw::fs::create_directory_symlink(whole_path(logs),
                                   bw::through_held(bw::fs::path(node.dir) / "logs"), ignored);
}

// It comes before the program starts, since that may turn to the ledger before it looks at the
// store. A job.json that cannot be read is left for the launcher to judge.
void check_version(const bw::JobDir& store) {
  bw::JobFile job;
  try {
    job = store.read();
  } catch (const bw::BadInput&) {
    return;
  }
  store.check_version(job);
}

// The usual port is the last of --ports, or else one that follows from the job's name and lies
// below those that Linux hands out by itself.
std::vector<bw::Address> peers_from(const Texts& texts, const bw::NodeOptions& node) {
  const std::uint16_t usual_port =
      node.network.last_port != 0
          ? node.network.last_port
          : 20000 + bw::hash_of(bw::Bytes::copy_of(node.ledger.key)).low % 12000;
  std::vector<bw::Address> peers;
  for (const std::string& text : texts.peers.empty() ? Words() : bw::split(texts.peers, ',')) {
    const auto [host, port] = split_port(text);
    try {
      peers.push_back({bw::resolve_for_others(host), port != 0 ? port : usual_port});
    } catch (const bw::BadInput& error) {  // its name may have gone with the machine
      bw::say(fmt::format("{}; it is left out of --peers", error.what()));
    }
  }
  return peers;
}

// Hundreds of machines must not all turn to the same peer, or to the same member of etcd.
void begin_with_own_choice(auto& list, const std::string& machine) {
  if (list.empty()) return;
  const std::size_t first = std::hash<std::string>()(machine) % list.size();
  std::ranges::rotate(list, list.begin() + static_cast<int>(first));
}

// With --peers, most machines are to leave the ledger alone. Those whose job needs a ticket then
// get it later, by a stricter rule.
void give_tickets(bw::Handover& handover, const Texts& texts) {
  const bw::NodeOptions& node = *handover.node;
  const bool may_wait =
      !texts.peers.empty() && node.jobs_dir.empty() && !bw::is_any_word_for_one_launch_said();
  if (node.is_slurms) {
    handover.ticket = bw::Ticket{bw::LaunchId(texts.launch), bw::Ticket::after_any_start};
  } else if (!may_wait) {
    bw::draw_tickets(handover);
  }
}

// Machines that join through peers are too many for each to ask the ledger.
std::optional<bool> began_on_several(const bw::NodeOptions& node) try {
  if (node.machines > 1 && !node.peers.empty()) return std::nullopt;
  bw::LedgerClient ledger(node.ledger);
  if (!ledger.refresh() || !ledger.latest().record) return std::nullopt;
  return ledger.latest().record->began_on_several;
} catch (const std::runtime_error&) {  // The launcher will say what is wrong with the ledger.
  return std::nullopt;
}

}  // namespace

std::string default_job_name(const std::string& secret_file) {
  return fmt::format("{:016x}", bw::Secret::load(secret_file, "the job's name").job());
}

int node(const Words& words) {
  bw::NodeOptions node;
  Texts texts;
  CLI::App app("One machine's share of a job.", "blockwork node");
  describe(app, node, texts);
  const Words program = parse_up_to_program(app, words);

  check_name(node.name);
  node.dir = whole_path(node.dir);
  // Under Slurm everything else lies in this one, so it is held before anything is read.
  std::vector<bw::HeldFolder> held;
  if (!texts.sequence_dir.empty()) held.push_back(bw::HeldFolder::own(texts.sequence_dir));
  node.secret = whole_path(node.secret);
  node.network = network_from(texts, node.machines);
  node.ledger = ledger_from(texts, default_job_name(node.secret));
  node.peers = peers_from(texts, node);
  begin_with_own_choice(node.peers, node.name);
  begin_with_own_choice(node.ledger.endpoints, node.name);
  const auto claim = [&](const bw::fs::path& dir) {
    if (!dir.empty()) held.push_back(bw::storage::claim_directory(dir, node.share_with));
  };
  // These are checked now, since the program may read them before it launches its job.
  claim(texts.sequence_dir);
  if (texts.claims_parent) node.private_parent = bw::fs::path(node.dir).parent_path();
  claim(node.private_parent);
  claim(node.dir);
  check_version(bw::JobDir(node.dir));
  claim(node.ledger.dir);
  if (!texts.logs.empty()) link_logs(node, texts.logs);
  node.jobs_dir = whole_path(texts.sequence_dir);
  const std::optional<bool> on_several = began_on_several(node);
  node.began_on_one = on_several == false;
  node.began_on_several = on_several == true;
  bw::Handover handover{.resumed = texts.resumed,
                        .node = node,
                        .takes_turns = !node.jobs_dir.empty(),
                        .start = texts.start};
  give_tickets(handover, texts);
  // Each machine starts its own interpreter, and all must agree on Python's hash() of a string.
  setenv(bw::hash_seed_variable, bw::hash_seed_at_start().c_str(), /*replace=*/1);
  become_job(handover, program.front(), program);
}

int secret(const Words& words) {
  std::string file;
  CLI::App app("Makes a secret for `blockwork node`. Copy it to each machine.", "blockwork secret");
  app.add_option("FILE", file, "a new file")->required()->check(CLI::NonexistentPath);
  parse(app, words);
  bw::Secret::create(file);
  return 0;
}

}  // namespace command
