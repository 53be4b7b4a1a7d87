#pragma once

// A small world for the real Publisher, RoleLease and Attempts: launchers, file systems and the
// ledger's registers. Jobs are only records that change at random, and pieces that appear.

#include <fmt/format.h>

#include <list>

#include "protocol/publishing/publisher.hpp"
#include "run.hpp"

namespace bw::sim::publishing {

inline constexpr int chunks = 3;  // of each output

// An output or a draft of one. Like a Zarr store, it can be read whatever chunks it lacks.
struct Store {
  int job = 0;
  Epoch epoch{};  // of the outcome for which it was completed
  std::set<int> chunks{};
  std::uint64_t stamp = 0;
  bool is_sealed = false;
  bool is_annotated = false;  // by the program, once it was published
  std::string edition{};      // once it is sealed
};

struct Area {
  std::map<std::string, std::optional<Store>> attempts;
  std::set<std::pair<Epoch, int>> pieces;  // with the number of the chunk
  std::set<int> markers;                   // of machines

  bool is_empty() const { return attempts.empty() && pieces.empty() && markers.empty(); }
};

struct FileSystem {
  std::map<int, Store> outputs;               // by path
  std::map<std::pair<int, int>, Area> areas;  // by job and path
};

// What a launcher knows of its job from the ledger's record.
struct JobRecord {
  enum class State : std::uint8_t { running, done, failed };

  State state = State::running;
  Epoch epoch{1};
  int run = 0;  // rises whenever all that the job has made is dropped
  bool has_commit = false;
  std::vector<int> holders{};     // the first follows the log
  std::map<int, Epoch> staged{};  // the chunks that the log only names
};

struct Job {
  JobRecord record;
  std::map<std::string, Bytes> registers;
  std::map<std::string, Bytes> beside_registers;
  std::vector<RoleLease::Entry> entries;  // what the registers say
  std::optional<Epoch> published;         // the latest run that they call done

  // In a script, as job_sequence.hpp has them.
  bool has_draft = false;
  bool has_gone_on = false;
};

class Launcher;

class World {
 public:
  World(std::uint64_t seed, bool tracing);
  ~World();

  RunResult run();

  // Lets everything happen that does not need a launcher that is in the middle of a call.
  void pass(Duration time);
  FileSystem& file_system_of(int machine) { return file_systems_[is_shared ? 0 : machine]; }
  bool is_faulty(std::uint32_t one_in) { return has_faults_ && random.one_in(one_in); }
  void write_register(int job, const std::string& name, const Bytes& value);
  void write_register_later(int job, const std::string& name, const Bytes& value);
  void carry_out_later(std::function<void()> request);
  void kill(Launcher& launcher);

  void event(const std::string& name, const std::string& detail = "");
  void expect(bool holds, std::string checker, std::string text);

  Random random;
  Time now{};
  const int machines;
  const int paths;
  const bool is_shared;
  const bool can_exchange;  // two names in one step, which NFS cannot
  const bool is_script;     // whose jobs all write the same paths
  std::vector<Job> jobs;
  bool is_damaged = false;  // a piece or an output has been deleted, so a job may rightly fail
  bool is_passing_again = false;  // the finished script is resumed, and meets its jobs once more

 private:
  struct LateWrite {
    Time at;
    int job;
    std::string name;
    Bytes value;
  };

  int present_job() const;
  bool is_idle() const;
  bool is_finished() const;
  void tick();
  void advance_job();
  void stage_pieces(int job);
  void inject_fault();
  void resume(bool from_start);
  void launch(int machine);
  void delete_outputs();
  void settle();
  void resume_finished_script();
  void pass_again(int job);
  void check_published(int job, const RoleLease::Entry& done);
  void check_leftovers();

  const bool tracing_;
  bool has_faults_ = true;
  bool has_killed_ = false;
  std::vector<FileSystem> file_systems_;
  std::list<Launcher> launchers_;  // all that there have been
  std::vector<Launcher*> latest_;  // by machine
  std::vector<LateWrite> late_writes_;
  std::multimap<Time, std::function<void()>> late_requests_;  // to the outputs' storage
  RunResult result_;
};

}  // namespace bw::sim::publishing
