#pragma once

// Typed messages between linked blocks. With `std::span<const T>` as the message type, an array is
// built where it will be sent from and read where it arrived, with no copy in between.

#include <blockwork/ids.hpp>
#include <blockwork/serialize.hpp>
#include <map>
#include <span>

namespace bw {
namespace detail {

// All that one block says to another in one round: any number of messages, each after its length
// and padded. Its arrival closes the link for that round, so it is sent even when empty.
struct Envelope {
  Round round;
  BlockId from;
  BlockId to;
  Bytes body;
  std::uint32_t step = 0;  // of the plan, which decides what the body holds
};

// The same in a redistribution, where it may pass through other blocks on its way.
struct RoutedMessage {
  BlockId from;
  BlockId to;
  Bytes body;
};

// Collects the envelopes of one block in one round.
class OutboxBuffers {
 public:
  // `bodies` has an entry for each of `targets`.
  OutboxBuffers(std::span<const BlockId> targets, std::span<Bytes> bodies)
      : targets_(targets), bodies_(bodies) {}

  std::span<const BlockId> targets() const { return targets_; }
  std::span<const Bytes> bodies() const { return bodies_; }

  // Room for one more message. Throws if `to` is not a link.
  std::byte* append(BlockId to, std::uint64_t size) {
    // Most callbacks go through their links in order.
    const std::size_t link = next_ < targets_.size() && targets_[next_] == to ? next_ : find(to);
    next_ = link + 1;
    const std::size_t padding = padding_after(size);
    std::byte* room = bodies_[link].extend(sizeof size + size + padding);
    std::memcpy(room, &size, sizeof size);
    if (padding > 0) std::memset(room + sizeof size + size, 0, padding);
    return room + sizeof size;
  }

 private:
  std::size_t find(BlockId to) const;

  std::span<const BlockId> targets_;
  std::span<Bytes> bodies_;
  std::size_t next_ = 0;
};

// Collects the routed messages of one block in a redistribution.
class RoutedBuffers {
 public:
  explicit RoutedBuffers(std::uint32_t block_count) : block_count_(block_count) {}

  Bytes& body_for(BlockId to);  // throws if there is no such block
  std::vector<RoutedMessage> take(BlockId from);

 private:
  std::uint32_t block_count_;
  std::map<BlockId, Bytes> bodies_;
};

template <class T>
inline constexpr bool is_view = false;
template <class T>
inline constexpr bool is_view<std::span<const T>> = true;

}  // namespace detail

// Takes the messages that one block sends in one round. It is valid during the callback.
template <class Message>
class Outbox {
 public:
  explicit Outbox(detail::OutboxBuffers& buffers) : buffers_(buffers) {}

  // The blocks that this one may send to, by rising id. Sending to any other fails the job.
  std::span<const BlockId> links() const { return buffers_.targets(); }

  // Sends a copy of the message. A link takes any number of them in a round, or none. Throws
  // std::invalid_argument, which fails the job, if `to` is not a link.
  void send(BlockId to, const Message& message) {
    if constexpr (detail::is_view<Message>) {
      std::ranges::copy(message, make(to, message.size()).begin());
    } else {
      Writer(buffers_.append(to, serialized_size(message)))(message);
    }
  }

  // Sends `count` elements, all of which the caller fills in before its next message to `to`.
  // The outbox owns that memory.
  auto make(BlockId to, std::size_t count) requires detail::is_view<Message> {
    using T = typename Message::value_type;
    static_assert(detail::is_packed<T>() && alignof(T) <= detail::alignment);
    return std::span(reinterpret_cast<T*>(buffers_.append(to, count * sizeof(T))), count);
  }

 private:
  detail::OutboxBuffers& buffers_;
};

// An outbox for a redistribution, in which a block may send to any other. It is valid during the
// callback. `send` copies the message, and throws std::invalid_argument if there is no such block.
template <class Message>
class RoutedOutbox {
 public:
  explicit RoutedOutbox(detail::RoutedBuffers& routed) : routed_(routed) {}

  void send(BlockId to, const Message& message) {
    detail::OutboxBuffers buffers({&to, 1}, {&routed_.body_for(to), 1});
    Outbox<Message>(buffers).send(to, message);
  }

 private:
  detail::RoutedBuffers& routed_;
};

// A round's messages for one block, by rising sender and then in the order of sending:
//   for (auto [from, message] : inbox) ...
// Each message is decoded as it is visited. The inbox, and a message that is a span, are valid only
// during the callback.
template <class Message>
class Inbox {
 public:
  struct Received {
    BlockId from;
    Message message;
  };

  class Iterator {
   public:
    explicit Iterator(std::span<const detail::Envelope> envelopes) : envelopes_(envelopes) {
      settle();
    }

    Received operator*() const {
      const detail::Envelope& envelope = envelopes_.front();
      const std::size_t start = offset_ + sizeof(std::uint64_t);
      if constexpr (detail::is_view<Message>) {
        using T = typename Message::element_type;
        return {envelope.from,
                {reinterpret_cast<T*>(envelope.body.data() + start), size() / sizeof(T)}};
      } else {
        return {envelope.from, from_bytes<Message>(envelope.body.slice(start, size()))};
      }
    }
    Iterator& operator++() {
      offset_ += sizeof(std::uint64_t) + size() + detail::padding_after(size());
      settle();
      return *this;
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return envelopes_.empty(); }

   private:
    std::size_t size() const {
      std::uint64_t size = 0;
      std::memcpy(&size, envelopes_.front().body.data() + offset_, sizeof size);
      return size;
    }
    void settle() {
      for (; !envelopes_.empty() && offset_ >= envelopes_.front().body.size(); offset_ = 0) {
        envelopes_ = envelopes_.subspan(1);
      }
    }

    std::span<const detail::Envelope> envelopes_;
    std::size_t offset_ = 0;
  };

  explicit Inbox(std::span<const detail::Envelope> envelopes) : envelopes_(envelopes) {}

  Iterator begin() const { return Iterator(envelopes_); }
  std::default_sentinel_t end() const { return {}; }
  bool empty() const { return begin() == end(); }

 private:
  std::span<const detail::Envelope> envelopes_;
};

}  // namespace bw
