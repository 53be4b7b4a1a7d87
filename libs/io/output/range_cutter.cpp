#include "io/output/range_cutter.hpp"

#include "base/threads.hpp"
#include "io/input_file.hpp"
#include "io/output/piece.hpp"

namespace bw::io {

void RangeCutter::keep(std::int64_t bytes) {
  BW_REQUIRE(ranges_ == 0 && bytes_ == 0);
  const auto earlier = InputFile::open(destination_.path());
  std::vector<std::int64_t> starts{0};
  while (starts.back() + draft_.bytes_of_range(ranges_) <= bytes)
    starts.push_back(starts.back() + draft_.bytes_of_range(ranges_++));
  starts.push_back(bytes);
  const auto fetch = [&](std::int64_t index) {
    const Bytes range(starts[index + 1] - starts[index]);
    earlier->read(starts[index], {range.data(), range.size()});
    return Part{range};
  };
  std::vector<char> is_copied(ranges_);
  constexpr std::size_t copies_at_once = 128;
  in_parallel(ranges_, copies_at_once,
              [&](std::int64_t i) { is_copied[i] = draft_.keep_range(i, starts[i]) ? 1 : 0; });
  in_parallel(ranges_, ranges_in_memory, [&](std::int64_t i) {
    if (is_copied[i] == 0) draft_.put_range(i, fetch(i));
  });
  if (starts[ranges_] < bytes) append(fetch(ranges_));
}

void RangeCutter::append(const Part& part) {
  const std::uint64_t size = part.file.empty() ? part.bytes.size() : part.size;
  for (std::uint64_t offset = 0; offset < size;) {
    const std::uint64_t room = draft_.bytes_of_range(ranges_) - bytes_;
    const std::uint64_t taken = std::min(size - offset, room);
    slices_.push_back({part, offset, taken});
    offset += taken;
    bytes_ += taken;
    if (taken == room) put_range();
  }
}

void RangeCutter::catch_up() {
  for (Slice& slice : slices_) slice.part = {read_part(destination_, slice.part)};
  askers_.wait_for_all();
  senders_.wait_for_all();
}

void RangeCutter::finish() {
  if (bytes_ > 0) fetch_and_send(ranges_++, std::exchange(slices_, {}));
  catch_up();
}

Bytes RangeCutter::take_rest() {
  Bytes rest = read_slices(destination_, std::exchange(slices_, {}));
  catch_up();
  return rest;
}

// Bytes that have come in the log would have to be sent to the other machine first.
void RangeCutter::put_range() {
  std::uint64_t staged_bytes = 0;
  for (const Slice& slice : slices_) staged_bytes += slice.part.file.empty() ? 0 : slice.size;
  if (2 * staged_bytes <= std::exchange(bytes_, 0) || !destination_.runners().are_there())
    return fetch_and_send(ranges_++, std::exchange(slices_, {}));
  askers_.add([this, index = ranges_++, slices = std::exchange(slices_, {})] {
    if (!draft_.join_range(index, slices)) fetch_and_send(index, slices);
  });
}

void RangeCutter::fetch_and_send(std::int64_t index, std::vector<Slice> slices) {
  const std::lock_guard lock(mutex_);
  senders_.add([this, index, slices = std::move(slices)] {
    draft_.put_range(index, {read_slices(destination_, slices)});
  });
}

}  // namespace bw::io
