#include "transport/frame.hpp"

#include <unistd.h>

#include <bit>

#include "base/require.hpp"

namespace bw {
namespace {

constexpr FrameLength no_frame = ~FrameLength{0};  // Padding is made of these.

// Copies what fits from the front of `from`, removes it there, and returns how much that was.
std::size_t take_into(std::span<std::byte> to, std::span<const std::byte>& from) {
  const std::size_t count = std::min(to.size(), from.size());
  if (count > 0) std::memcpy(to.data(), from.data(), count);
  from = from.subspan(count);
  return count;
}

std::uint64_t physical_memory_bytes() {
  static const std::uint64_t bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return bytes;
}

}  // namespace

Frame::Frame(const Bytes& written, Writer::Splices splices) : bytes_(written.size()) {
  buffers_.reserve(2 * splices.size() + 1);
  std::size_t taken = 0;
  const auto take_up_to = [&](std::size_t end) {
    if (end > taken) buffers_.push_back(written.slice(taken, end - taken));
    taken = end;
  };
  for (auto& [offset, bytes] : splices) {
    take_up_to(sizeof(FrameLength) + offset);
    bytes_ += bytes.size();
    buffers_.push_back(std::move(bytes));
  }
  take_up_to(written.size());
  const FrameLength length = bytes_ - sizeof length;
  std::memcpy(written.data(), &length, sizeof length);
}

Frame Frame::padding(std::size_t bytes) {
  const std::vector<FrameLength> words(bytes / sizeof(FrameLength) + 1, no_frame);
  const Bytes whole(words.size() * sizeof(FrameLength));
  std::memcpy(whole.data(), words.data(), whole.size());
  return Frame(whole);
}

void FrameQueue::push(Frame frame) {
  bytes_ += frame.bytes();
  for (Bytes& buffer : std::move(frame).take_buffers()) buffers_.push_back(std::move(buffer));
}

void FrameQueue::drop(std::size_t count) {
  BW_REQUIRE(count <= bytes_);
  bytes_ -= count;
  while (count > 0 && count >= buffers_.front().size()) {
    count -= buffers_.front().size();
    buffers_.pop_front();
  }
  if (count > 0) buffers_.front() = buffers_.front().slice(count, buffers_.front().size() - count);
}

void FrameQueue::move_to(std::span<std::byte> out) {
  BW_REQUIRE(out.size() <= bytes_);
  while (!out.empty()) {
    std::span<const std::byte> buffer(buffers_.front().data(), buffers_.front().size());
    const std::size_t count = take_into(out, buffer);
    out = out.subspan(count);
    drop(count);
  }
}

FrameParser::FrameParser() : FrameParser(physical_memory_bytes()) {}

void FrameParser::feed(std::span<const std::byte> bytes, const OnBody& on_body) {
  while (!bytes.empty()) {
    if (length_filled_ < length_.size()) {
      length_filled_ += take_into(std::span(length_).subspan(length_filled_), bytes);
      if (length_filled_ < length_.size()) return;
      const auto length = std::bit_cast<FrameLength>(length_);
      if (length == no_frame) {
        length_filled_ = 0;
        continue;
      }
      if (length > max_body_bytes_) throw Malformed("a frame is larger than memory");
      body_ = Bytes(length);
    }
    filled(take_into(rest_of_body(), bytes), on_body);
  }
}

void FrameParser::filled(std::size_t count, const OnBody& on_body) {
  filled_ += count;
  BW_REQUIRE(filled_ <= body_.size());
  if (length_filled_ < length_.size() || filled_ < body_.size()) return;
  length_filled_ = filled_ = 0;
  on_body(std::exchange(body_, Bytes()));
}

}  // namespace bw
