#include "world/writer.hpp"

#include "world/world.hpp"

namespace bw::sim {

Writer::Writer(World& world, Machine& machine, const NodeInfo& node, PieceStream::Send send)
    : world_(world),
      machine_(machine),
      random_(node.instance.value),
      stream_({node.address.host, static_cast<std::uint16_t>(node.address.port + port_offset)},
              world.settings.output_window_bytes, std::move(send)) {}

Address Writer::node_of(Address address) {
  address.port %= port_offset;
  return address;
}

void Writer::follow(const OutputNews& news) {
  if (news.holders.empty()) return;
  head_ = news.head;
  stream_.set_holders(news.holders, world_.now());
}

void Writer::on_ended(const Record& record) {
  const Outcome& outcome = *record.outcome;
  if (outcome.stripes.empty() ||
      std::ranges::count(outcome.log.holders, record.view->find(machine_.name)) == 0)
    return;
  ended_ = record;
  head_ = outcome.log.manifest;
}

// A holder that is started again leaves its new address in the ledger.
StripeHolders Writer::present_holders() const {
  StripeHolders holders;
  for (const auto& [id, stripe] : ended_->outcome->stripes) {
    for (const MachineId holder : stripe.holders) {
      Machine& machine = world_.machine_named(ended_->view->member(holder).node.name);
      holders[id].push_back(machine.node()->info.address);
    }
  }
  return holders;
}

void Writer::on_message(const NodeMessage& message) {
  const auto* given = std::get_if<BlobGiven>(&message);
  if (given == nullptr) return;
  if (!given->blob) world_.event("writer:refused", &machine_);
  stream_.on_blob(*given, world_.now());
  take_pieces();
}

void Writer::on_broken(const Address& node) { stream_.on_broken(node, world_.now()); }

void Writer::tick() {
  if (head_ == Hash()) return;
  if (random_.one_in(200)) stalled_until_ = world_.now() + random_.between(0s, 3s);
  if (ended_) stream_.set_holders(present_holders(), world_.now());
  stream_.tick(world_.now());
  take_pieces();
}

void Writer::take_pieces() {
  if (world_.now() < stalled_until_) return;
  const std::vector<OutputPiece>& pieces = log_.pieces();
  if (log_.head() != head_) {
    const auto read = [&](Hash hash) {
      const auto found = world_.blobs_written.find(hash);
      return found != world_.blobs_written.end() ? std::optional(found->second) : std::nullopt;
    };
    if (!log_.seek(head_, read)) return;
    const auto [had, has] = std::ranges::mismatch(written_, pieces, {}, {}, &OutputPiece::hash);
    if (had != written_.end() && has != pieces.end()) {
      world_.event("writer:began-again", &machine_);
      written_.clear();
    }
  }
  while (written_.size() < pieces.size()) {
    const OutputPiece& piece = pieces[written_.size()];
    if (piece.is_in_stripe()) {
      const std::optional<Bytes> bytes = stream_.take(pieces, written_.size(), world_.now());
      if (!bytes) return;
      if (hash_of(*bytes) != piece.hash) world_.fail({"merges", "the writer took a wrong piece"});
      world_.event(ended_ ? "writer:took-after-the-end" : "writer:took", &machine_);
    }
    written_.push_back(piece.hash);
  }
}

bool Writer::is_behind() const {
  if (!ended_) return false;
  if (log_.head() != head_) return true;
  if (written_.size() >= log_.pieces().size()) return false;
  const OutputPiece& piece = log_.pieces()[written_.size()];
  return std::ranges::any_of(ended_->outcome->stripes.at(piece.stripe).holders, [&](MachineId id) {
    return world_.machine_named(ended_->view->member(id).node.name).disk.readable(piece.hash);
  });
}

}  // namespace bw::sim
