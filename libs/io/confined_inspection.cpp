#include "io/confined_inspection.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <blockwork/io/description.hpp>
#include <blockwork/serialize.hpp>

#include "base/fd.hpp"
#include "io/forked.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_read_bytes = 64 << 20;

struct ReadRequest {
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
};
struct Refusal {
  std::string message;
};
using Message = std::variant<ReadRequest, Refusal, FileIndex>;

// The file as the confined process sees it. If a read fails, that process is ended.
class RelayedFile final : public InputFile {
 public:
  RelayedFile(const InputFile& file, const Forked::Send& send, int replies)
      : InputFile(file.path(), file.version()), send_(send), replies_(replies) {}

  bool is_on_shared_file_system() const override { return false; }

 private:
  void read_cells(std::int64_t offset, Buffers outs) const override {
    for (std::span<std::byte> out : outs) {
      send_(to_bytes(Message(ReadRequest{offset, std::ssize(out)})));
      offset += std::ssize(out);
      while (!out.empty()) {
        const ssize_t count = ::read(replies_, out.data(), out.size());
        if (count == 0 || (count < 0 && errno != EINTR)) _exit(1);
        out = out.subspan(std::max<ssize_t>(count, 0));
      }
    }
  }

  const Forked::Send& send_;
  const int replies_;
};

void require(bool is_sound) {
  if (!is_sound) throw Malformed("its index contradicts itself");
}

void answer(const ReadRequest& request, const InputFile& file, const Fd& replies) {
  require(request.bytes <= max_read_bytes);
  const std::string bytes = file.read(request.offset, request.bytes);
  for (std::string_view rest = bytes; !rest.empty();) {
    const ssize_t count = ::send(replies.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    require(count > 0 || errno == EINTR);
    rest.remove_prefix(std::max<ssize_t>(count, 0));
  }
}

void check_types(const Attributes& attributes) {
  for (const auto& [name, attribute] : attributes) require(attribute.type <= DataType::other);
}

void check_chunks(const Storage& storage) {
  require(!std::holds_alternative<ZarrChunks>(storage.chunks));
  if (const auto* memory = std::get_if<InMemory>(&storage.chunks)) {
    const std::int64_t bytes = storage.shape.product() * storage.encoding.cell_bytes();
    require(std::ssize(memory->cells) == bytes && storage.codecs.empty());
    for (int axis = 0; axis < storage.shape.size(); ++axis) {
      require(storage.chunk_shape[axis] == std::max<std::int64_t>(storage.shape[axis], 1));
    }
  }
  if (const auto* index = std::get_if<Hdf5NewIndex>(&storage.chunks)) {
    require(index->strides.size() == storage.shape.size());
  }
  for (const Codec& codec : storage.codecs) {
    require(codec.kind != Codec::Kind::transpose && codec.kind <= Codec::Kind::szip);
  }
}

// Takes only what HDF5 has to tell, and works the rest out anew. So the index names no other file,
// and says nothing that the readers of chunks could not also be told by a file's own bytes.
Storage checked(Storage told, const VariableInfo& variable) {
  require(variable.type <= DataType::other && variable.dimensions.size() == variable.shape.size());
  check_types(variable.attributes);
  Storage storage = storage_for(variable, told.encoding.swapped, told.default_fill);
  storage.digest = told.digest;
  if (!told.unreadable.empty()) storage.unreadable = told.unreadable;
  if (!storage.unreadable.empty()) return storage;
  const int rank = storage.shape.size();
  require(told.extent.size() == rank && told.chunk_shape.size() == rank &&
          told.fill.size() == storage.fill.size());
  for (int axis = 0; axis < rank; ++axis) {
    require(told.extent[axis] >= 0 && told.extent[axis] <= storage.shape[axis]);
  }
  storage.fill = std::move(told.fill);
  storage.extent = told.extent;
  storage.chunk_shape = told.chunk_shape;
  storage.codecs = std::move(told.codecs);
  storage.chunks = std::move(told.chunks);
  if (auto* tree = std::get_if<Hdf5BTree>(&storage.chunks))
    tree->surplus_axes = surplus_axes(variable);
  check_chunk_shape(storage);
  if (storage.unreadable.empty()) check_chunks(storage);
  return storage;
}

FileIndex checked(FileIndex told, const InputFile& file) {
  require(told.storage.size() == told.variables.size());
  check_types(told.attributes);
  FileIndex index{file.path(), file.version()};
  for (std::size_t i = 0; i < told.variables.size(); ++i) {
    index.storage.push_back(checked(std::move(told.storage[i]), told.variables[i]));
  }
  index.attributes = std::move(told.attributes);
  index.unlimited_dimensions = std::move(told.unlimited_dimensions);
  index.variables = std::move(told.variables);
  return index;
}

}  // namespace

FileIndex inspect_confined(const InputFile& file, FileIndex (*inspect)(const InputFile&)) try {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw JobFailed("cannot make a socket to read the input; raise ulimit -n");
  }
  const Fd ours(ends[0]);
  Fd theirs(ends[1]);
  const auto work = [&](const Forked::Send& send) {
    try {
      send(to_bytes(Message(inspect(RelayedFile(file, send, theirs.get())))));
    } catch (const BadInput& error) {
      send(to_bytes(Message(Refusal{error.what()})));
    }
  };
  Forked child(work, Forked::Rights::reading);
  theirs = Fd();
  for (;;) {
    auto message = from_bytes<Message>(child.receive_header_of(file.path()));
    if (auto* index = std::get_if<FileIndex>(&message)) return checked(std::move(*index), file);
    if (const auto* refusal = std::get_if<Refusal>(&message)) {
      file.check_unchanged();
      const std::size_t named =
          refusal->message.starts_with(file.path() + ": ") ? file.path().size() + 2 : 0;
      refuse(file.path(), refusal->message.substr(named));
    }
    answer(std::get<ReadRequest>(message), file, ours);
  }
} catch (const Malformed& error) {
  file.damaged(error.what());
}

}  // namespace bw::io
