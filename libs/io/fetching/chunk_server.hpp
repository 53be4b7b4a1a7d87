#pragma once

#include <list>

#include "io/fetching/host.hpp"

namespace bw::io {

// Gives the workers of other machines their cells of the chunks that this machine reads. Whatever
// goes wrong, it refuses, and they read the chunk themselves. For the worker's own thread.
class ChunkServer {
 public:
  explicit ChunkServer(FetchHost& host) : host_(host) {}

  void on_request(detail::Peer from, const CellsWanted& wanted);
  void on_declined(const CellsDeclined& declined);
  void on_lost(std::uint16_t machine);

  // Answers all that it can, decoding one chunk at most. Returns whether it answered any.
  bool step();
  bool has_pending() const { return !requests_.empty(); }

 private:
  struct Request {
    detail::Peer from;
    std::unique_ptr<CachedChunk> chunk;
    CellsWanted wanted;
    FetchHost::Time arrived_at;
  };

  bool try_answer(const Request& request, bool& has_decoded);
  void answer(const Request& request, const Cells& decoded);
  void reassure_askers();

  FetchHost& host_;
  std::list<Request> requests_;                    // as many as the askers have memory for
  std::optional<std::uint64_t> searched_version_;  // of the cache, when none could be answered
  std::uint64_t reassured_progress_ = 0;
  FetchHost::Time reassured_at_;
};

}  // namespace bw::io
