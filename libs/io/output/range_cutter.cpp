#include "io/output/range_cutter.hpp"

#include "base/threads.hpp"
#include "io/input_file.hpp"
#include "io/output/piece.hpp"

namespace bw::io {

void RangeCutter::keep(std::int64_t bytes) {
  BW_REQUIRE(ranges_ == 0 && bytes_ == 0);
  const auto earlier = InputFile::open(destination_.path());
  const auto fetch = [&](std::int64_t index) {
    const Bytes range(std::min(Draft::range_bytes, bytes - index * Draft::range_bytes));
    earlier->read(index * Draft::range_bytes, {range.data(), range.size()});
    return Part{range};
  };
  ranges_ = bytes / Draft::range_bytes;
  std::vector<char> is_copied(ranges_);
  in_parallel(ranges_, askers_.threads(),
              [&](std::int64_t i) { is_copied[i] = draft_.keep_range(i) ? 1 : 0; });
  in_parallel(ranges_, ranges_in_memory, [&](std::int64_t i) {
    if (is_copied[i] == 0) draft_.put_range(i, fetch(i));
  });
  if (bytes % Draft::range_bytes > 0) append(fetch(ranges_));
}

void RangeCutter::append(const Part& part) {
  const std::uint64_t size = part.file.empty() ? part.bytes.size() : part.size;
  for (std::uint64_t offset = 0; offset < size;) {
    const std::uint64_t taken = std::min(size - offset, Draft::range_bytes - bytes_);
    slices_.push_back({part, offset, taken});
    offset += taken;
    bytes_ += taken;
    if (bytes_ == Draft::range_bytes) put_range();
  }
}

void RangeCutter::catch_up() {
  for (Slice& slice : slices_) slice.part = {read_part(destination_, slice.part)};
  askers_.wait_for_all();
  senders_.wait_for_all();
}

void RangeCutter::finish() {
  if (bytes_ > 0) put_range();
  catch_up();
}

// For each slice the store needs several requests, and copies over 5 MiB. That pays only if the
// slices are few and it has most of their bytes, and not for the last range, which the job awaits.
void RangeCutter::put_range() {
  constexpr std::size_t max_slices = 16;
  std::uint64_t staged_bytes = 0;
  for (const Slice& slice : slices_) staged_bytes += slice.part.file.empty() ? 0 : slice.size;
  const bool is_full = std::exchange(bytes_, 0) == Draft::range_bytes;
  if (!is_full || 2 * staged_bytes <= Draft::range_bytes || slices_.size() > max_slices) {
    return fetch_and_send(ranges_++, std::exchange(slices_, {}));
  }
  askers_.add([this, index = ranges_++, slices = std::exchange(slices_, {})] {
    if (!draft_.join_range(index, slices)) fetch_and_send(index, slices);
  });
}

void RangeCutter::fetch_and_send(std::int64_t index, std::vector<Slice> slices) {
  const std::lock_guard lock(mutex_);
  senders_.add([this, index, slices = std::move(slices)] {
    constexpr std::size_t threads = 8;
    std::vector<Bytes> all(slices.size());
    in_parallel(all.size(), threads, [&](std::size_t i) {
      all[i] = read_part(destination_, slices[i].part).slice(slices[i].offset, slices[i].size);
    });
    draft_.put_range(index, {Bytes::joined(std::exchange(all, {}))});
  });
}

}  // namespace bw::io
