#pragma once

#include "protocol/piece_stream.hpp"
#include "world/random.hpp"

namespace bw::sim {

class Machine;
class World;

// The part of a launcher that takes pieces from the stripes, through the real PieceStream. It lives
// and dies with its node, and also stalls by itself.
class Writer {
 public:
  Writer(World& world, Machine& machine, const NodeInfo& node, PieceStream::Send send);

  static bool is_writers(const Address& address) { return address.port >= port_offset; }
  static Address node_of(Address address);

  void follow(const OutputNews& news);
  // Both holders of the result write it, as the second does if the first stalls.
  void on_ended(const Record& record);
  void on_message(const NodeMessage& message);
  void on_broken(const Address& node);
  void tick();

  // Whether the job has ended, and this lacks a piece that some holder still has.
  bool is_behind() const;

 private:
  static constexpr std::uint16_t port_offset = 30'000;

  void take_pieces();
  StripeHolders present_holders() const;

  World& world_;
  Machine& machine_;
  Random random_;
  PieceStream stream_;
  Hash head_;
  OutputLog log_;
  std::vector<Hash> written_;
  std::optional<Record> ended_;
  Time stalled_until_{};
};

}  // namespace bw::sim
