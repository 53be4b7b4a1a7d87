#pragma once

// A small world for the real ChunkFetcher and ChunkServer: workers whose blocks read cells, models
// of their machines' caches, and a network. Its checkers are these.
//
//   cells      a block gets exactly the cells that it asked for
//   liveness   no block waits a whole failure timeout for a machine that sends it nothing
//   economy    nothing is read twice while machines and links are healthy, however slow storage is
//   memory     a worker keeps no more than its budget, unless one order is larger

#include <list>

#include "fetching/model_cache.hpp"
#include "run.hpp"

namespace bw::sim::fetching {

class Reader;

// One incarnation of a machine.
struct Host {
  std::uint16_t machine = 0;
  ModelCache cache;
  Thread thread{};
  std::uint32_t epoch = 0;      // the latest that it has heard of
  std::vector<Host*> view{};    // by machine, as of that epoch; null if evicted
  std::vector<Action> early{};  // messages from later epochs
  std::vector<Reader*> workers{};
};

class World {
 public:
  World(std::uint64_t seed, bool tracing);
  ~World();

  RunResult run();

  void send(const Reader& from, detail::Peer to, const io::ChunkMessage& message, Bytes cells);
  void event(const std::string& name, const std::string& detail = "");
  void expect(bool holds, std::string checker, std::string text);

  Random random;
  Timeline timeline;
  const std::uint16_t machines;
  const std::uint16_t workers_each;
  const std::int64_t cell_bytes;
  const Duration failure_timeout;
  const bool has_faults;
  detail::InputCounters counters{};

 private:
  void boot(std::uint16_t machine);
  void begin_epoch();
  void learn(Host& host, std::uint32_t epoch, const std::vector<Host*>& view);
  void deliver(const Reader& from, std::uint32_t epoch, Reader& to, const io::ChunkMessage& message,
               const Bytes& cells);
  void inject_fault();
  bool is_finished() const;

  const bool tracing_;
  std::list<Host> hosts_;  // all that there have been
  std::list<Reader> readers_;
  std::vector<Host*> members_;
  std::uint32_t epoch_ = 0;
  Duration max_delay_ = 500us;
  std::uint32_t loses_one_in_ = 0;
  std::map<std::pair<const Reader*, const Reader*>, InOrder> links_;
  RunResult result_;
};

}  // namespace bw::sim::fetching
