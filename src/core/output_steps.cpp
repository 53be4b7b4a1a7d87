#include <blockwork/detail/callbacks.hpp>
#include <blockwork/detail/output_steps.hpp>

namespace bw::detail {
namespace {

constexpr std::uint32_t routing_ways = 8;

// Makes each block's rows, and tells it how many come before them. The result is how many there
// are.
Merged<std::int64_t> add_numbering(Plan& plan, const RowChunker& chunker, const EncodeRows& encode,
                                   RowNumbers& (*numbers_of)(void*)) {
  const auto count = [=, &chunker](void* state, const Block& block) {
    std::int64_t rows = 0;
    encode(state, block, [&](Bytes piece) {
      rows += chunker.count_rows(piece);
      numbers_of(state).pieces.push_back(std::move(piece));
    });
    return to_bytes(rows);
  };
  const auto note = [=](void* state, const Bytes& before, const Block& /*block*/) {
    numbers_of(state).first = from_bytes<std::int64_t>(before);
  };
  Merge scan{0, count, fold_by<std::int64_t>(std::plus())};
  scan.internal = true;
  scan.scan = {to_bytes(std::int64_t{0}), note};
  scan.split_floats = split_bytes<std::int64_t>;
  return {plan.add_merge(std::move(scan), {}), plan.serial};
}

}  // namespace

void add_table_steps(Plan& plan, const std::shared_ptr<Output>& output, const EncodeRows& encode,
                     RowNumbers& (*numbers_of)(void*)) {
  const std::uint32_t index = plan.add_output(output);
  plan.describe("write_table", index, std::string(encode.target_type().name()));
  // A window that slides does not know how many rows the earlier ones have written.
  const RowChunker* chunker = plan.slide ? nullptr : output->row_chunker();
  if (chunker == nullptr) {
    return plan.add(Work{[=](void* state, const Block& block) {
      encode(state, block, emitter(*output, index, block));
    }});
  }

  const Merged<std::int64_t> total = add_numbering(plan, *chunker, encode, numbers_of);
  // Each of these keeps the output, and so the chunker, alive.
  const auto send = [=](void* state, const Block& block) {
    RowNumbers& numbers = numbers_of(state);
    if (numbers.written.size() <= index) numbers.written.resize(index + 1);
    const std::int64_t begin = numbers.written[index];
    const std::int64_t end = numbers.written[index] += block.get(total);
    RoutedBuffers routed(block.decomposition().block_count());
    RoutedOutbox<Bytes> outbox(routed);
    chunker->send(std::exchange(numbers.pieces, {}),
                  {begin, end, begin + std::exchange(numbers.first, 0)},
                  block.decomposition().block_count(), outbox, emitter(*output, index, block));
    return routed.take(block.id());
  };
  const auto receive = [=](void* /*state*/, std::span<const Envelope> envelopes,
                           const Block& block) {
    Inbox<Bytes> inbox(envelopes);
    chunker->receive(inbox, emitter(*output, index, block));
  };
  plan.add(Route{routing_ways, send, receive});
}

}  // namespace bw::detail
