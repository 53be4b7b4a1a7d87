#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <list>

#include "io/cache/decoders.hpp"
#include "io/cache/messages.hpp"
#include "io/cache/read_ahead.hpp"

namespace bw::io {

// Gives the workers of other machines their cells of the chunks that this machine reads. Whatever
// goes wrong, it refuses, and they read the chunk themselves. For the worker's own thread.
class ChunkServer {
 public:
  ChunkServer(detail::WorkerContext& worker, ChunkCache& cache, ReadAhead& read_ahead,
              Decoders& decoders)
      : worker_(worker), cache_(cache), read_ahead_(read_ahead), decoders_(decoders) {}

  void on_request(detail::Peer from, const CellsWanted& wanted);
  void on_declined(const CellsDeclined& declined);
  void on_lost(std::uint16_t machine);

  // Answers all that it can, decoding one chunk at most. Returns whether it answered any.
  bool step();
  bool has_pending() const { return !requests_.empty(); }

 private:
  struct Request {
    detail::Peer from;
    Chunk chunk;
    CellsWanted wanted;
    std::chrono::steady_clock::time_point arrived_at = std::chrono::steady_clock::now();
  };

  bool try_answer(const Request& request, bool& has_decoded);
  void answer(const Request& request, const Cells& decoded);
  void reassure_askers();

  detail::WorkerContext& worker_;
  ChunkCache& cache_;
  ReadAhead& read_ahead_;
  Decoders& decoders_;
  std::list<Request> requests_;                    // as many as the askers have memory for
  std::optional<std::uint64_t> searched_version_;  // of the cache, when none could be answered
  std::uint64_t reassured_progress_ = 0;
  std::chrono::steady_clock::time_point reassured_at_;
};

}  // namespace bw::io
