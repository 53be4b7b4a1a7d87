// Ghost swaps straight between the memory of NumPy arrays.

#include "loan.hpp"

namespace engine {
namespace {

using bw::detail::Envelope;

// A block's arrays, as `arrays_of(state, block)` finds and checks them.
class Arrays {
 public:
  Arrays(nb::handle arrays_of, void* held, const bw::Block& block) {
    const nb::object found = call_for(block, arrays_of, Job::state(held).object());
    types_ = nb::cast<std::uint64_t>(found[1]);
    const bw::Box box = block.ghost_bounds();
    for (const nb::handle array : found[0]) {
      const Part& part = parts_.emplace_back(array, PyBUF_C_CONTIGUOUS | PyBUF_WRITABLE);
      cells_.push_back({box, part.size() / box.cells(), part.data()});
    }
  }

  std::span<const bw::detail::Cells> cells() const { return cells_; }

  // Unlike C++, Python lets blocks disagree about the type of a cell. So each envelope ends in one
  // more message, with a hash of the sender's types.
  void sign(bw::detail::OutboxBuffers& buffers) const {
    bw::Outbox<std::uint64_t> outbox(buffers);
    for (const bw::BlockId to : outbox.links()) outbox.send(to, types_);
  }

  Envelope without_signature(Envelope envelope) const {
    const std::size_t size = envelope.body.size();
    if (bw::from_bytes<std::uint64_t>(envelope.body.slice(size - sizeof types_, sizeof types_)) !=
        types_) {
      throw std::invalid_argument("it swapped ghosts with block " +
                                  std::to_string(envelope.from.value) +
                                  ", whose arrays have another dtype or other trailing axes");
    }
    envelope.body = envelope.body.slice(0, size - sizeof(std::uint64_t) - sizeof types_);
    return envelope;
  }

 private:
  Parts parts_;
  std::vector<bw::detail::Cells> cells_;
  std::uint64_t types_ = 0;
};

}  // namespace

void swap_ghosts(Job& job, Callback arrays_of, bw::Neighbors neighbors) {
  const auto swap = std::make_shared<const bw::detail::GhostSwap>(job.decomposition(), neighbors);
  const auto send = [=](void* held, bw::detail::OutboxBuffers& buffers, const bw::Block& block) {
    if (block.bounds().cells() == 0) return;
    const Arrays arrays(arrays_of, held, block);
    swap->send(block, arrays.cells(), buffers);
    arrays.sign(buffers);
  };
  const auto receive = [=](void* held, std::span<const Envelope> envelopes,
                           const bw::Block& block) {
    if (block.bounds().cells() == 0) return;
    const Arrays arrays(arrays_of, held, block);
    std::vector<Envelope> patches;
    for (const Envelope& envelope : envelopes)
      patches.push_back(arrays.without_signature(envelope));
    swap->receive(block, arrays.cells(), patches);
  };
  job.plan().add(bw::detail::Exchange{swap->links(), send, receive});
}

}  // namespace engine
