#include "io/output/netcdf_hashes.hpp"

#include <netcdf.h>
#include <xxhash.h>

#include <blockwork/errors.hpp>
#include <blockwork/serialize.hpp>
#include <filesystem>
#include <numeric>

#include "io/forked.hpp"

namespace bw::io {
namespace {

using Shape = std::vector<std::size_t>;

constexpr std::size_t max_cells_in_piece = 1 << 20;

void check(int status) {
  if (status != NC_NOERR) throw BadInput(nc_strerror(status));
}

template <class... Parts>
std::uint64_t hash_of_parts(const Parts&... parts) {
  const Bytes bytes = to_bytes(parts...);
  return XXH3_64bits(bytes.data(), bytes.size());
}

// The library copies an attribute's whole name, which may be longer than NC_MAX_NAME.
std::string name_from(const std::function<int(char*)>& ask) {
  std::vector<char> name((1 << 16) + 1);
  check(ask(name.data()));
  return name.data();
}

std::vector<int> ids_from(const std::function<int(int* count, int* ids)>& ask) {
  int count = 0;
  check(ask(&count, nullptr));
  std::vector<int> ids(count);
  check(ask(&count, ids.data()));
  return ids;
}

std::uint64_t hash_of_values(int group, nc_type type, std::size_t count,
                             const std::function<int(void*)>& read) {
  if (type > NC_MAX_ATOMIC_TYPE) check(NC_EBADTYPE);
  std::size_t value_bytes = 0;
  check(nc_inq_type(group, type, nullptr, &value_bytes));
  if (type != NC_STRING) {
    std::string values(count * value_bytes, '\0');
    check(read(values.data()));
    return hash_of_parts(type, values);
  }
  std::vector<char*> values(count);
  check(read(values.data()));
  std::vector<std::string> texts;
  for (const char* value : values) texts.emplace_back(value != nullptr ? value : "");
  nc_free_string(count, values.data());
  return hash_of_parts(type, texts);
}

// Whole chunks, so that none is decoded twice.
Shape shape_of_pieces(int group, int variable, const Shape& shape) {
  Shape piece(shape.size(), 1);
  int storage = NC_CONTIGUOUS;
  check(nc_inq_var_chunking(group, variable, &storage, piece.data()));
  if (storage != NC_CHUNKED) piece.assign(shape.size(), 1);
  for (std::size_t axis = shape.size(); axis-- > 0;) {
    const std::size_t cells = std::reduce(piece.begin(), piece.end(), 1UL, std::multiplies());
    piece[axis] = std::min(shape[axis], piece[axis] * std::max(max_cells_in_piece / cells, 1UL));
  }
  return piece;
}

class Hasher {
 public:
  explicit Hasher(std::function<void()> on_progress) : on_progress_(std::move(on_progress)) {}

  const detail::OutputHashes& hashes() const { return hashes_; }

  void add_group(int group, const std::string& prefix) {
    add(prefix);
    add_attributes(group, NC_GLOBAL, prefix);
    for (const int id :
         ids_from([&](int*count, int*ids) { return nc_inq_dimids(group, count, ids, 0); })) {
      add_dimension(group, id);
    }
    for (const int id :
         ids_from([&](int*count, int*ids) { return nc_inq_varids(group, count, ids); })) {
      add_variable(group, id, prefix);
    }
    for (const int id :
         ids_from([&](int*count, int*ids) { return nc_inq_grps(group, count, ids); })) {
      add_group(id, prefix + name_from([&](char* name) { return nc_inq_grpname(id, name); }) + "/");
    }
  }

 private:
  void add(const auto&... parts) { hashes_.cells = hash_of_parts(hashes_.cells, parts...); }

  std::size_t add_dimension(int group, int id) {
    std::size_t length = 0;
    add(name_from([&](char* name) { return nc_inq_dim(group, id, name, &length); }));
    add(length);
    return length;
  }

  void add_attributes(int group, int variable, const std::string& owner) {
    int count = 0;
    check(nc_inq_varnatts(group, variable, &count));
    std::map<std::string, std::uint64_t> meaning;
    for (int number = 0; number < count; ++number) {
      const std::string name =
          name_from([&](char* text) { return nc_inq_attname(group, variable, number, text); });
      nc_type type = NC_NAT;
      std::size_t length = 0;
      check(nc_inq_att(group, variable, name.c_str(), &type, &length));
      const std::uint64_t hash = hash_of_values(group, type, length, [&](void* values) {
        return nc_get_att(group, variable, name.c_str(), values);
      });
      const bool decodes = variable != NC_GLOBAL && detail::gives_cells_their_meaning(name);
      (decodes ? meaning[name] : hashes_.attributes[owner + ":" + name]) = hash;
    }
    add(meaning);
  }

  void add_variable(int group, int id, const std::string& prefix) {
    nc_type type = NC_NAT;
    check(nc_inq_vartype(group, id, &type));
    const std::string name = name_from([&](char* text) { return nc_inq_varname(group, id, text); });
    add(name, type);
    add_attributes(group, id, prefix + name);
    Shape shape;
    for (const int dimension : ids_from([&](int*count, int*ids) {
           return nc_inq_var(group, id, nullptr, nullptr, count, ids, nullptr);
         })) {
      shape.push_back(add_dimension(group, dimension));
    }
    if (std::ranges::count(shape, 0) == 0) add_cells(group, id, type, shape);
  }

  void add_cells(int group, int id, nc_type type, const Shape& shape) {
    const Shape piece = shape_of_pieces(group, id, shape);
    for (Shape start(shape.size()), count(shape.size());;) {
      for (std::size_t axis = 0; axis < shape.size(); ++axis)
        count[axis] = std::min(piece[axis], shape[axis] - start[axis]);
      const std::size_t cells = std::reduce(count.begin(), count.end(), 1UL, std::multiplies());
      add(count, hash_of_values(group, type, cells, [&](void* values) {
            return nc_get_vara(group, id, start.data(), count.data(), values);
          }));
      on_progress_();
      std::size_t axis = shape.size();
      for (; axis > 0 && (start[axis - 1] += piece[axis - 1]) >= shape[axis - 1]; --axis)
        start[axis - 1] = 0;
      if (axis == 0) return;
    }
  }

  std::function<void()> on_progress_;
  detail::OutputHashes hashes_;
};

}  // namespace

detail::OutputHashes hash_netcdf(const std::string& path, std::mutex& libraries_mutex) try {
  using Message = std::optional<detail::OutputHashes>;  // nothing is a sign of progress
  const std::string name = std::filesystem::absolute(path);
  const auto work = [&](const Forked::Send& send) {
    Hasher hasher([&] { send(to_bytes(Message())); });
    int file = -1;
    check(nc_open(name.c_str(), NC_NOWRITE, &file));
    hasher.add_group(file, "");
    send(to_bytes(Message(hasher.hashes())));
  };
  std::unique_lock lock(libraries_mutex);
  nc_initialize();  // it reads settings, which the child may not be allowed to
  Forked child(work, Forked::Rights::reading);
  lock.unlock();
  while (true) {
    if (Message hashes = from_bytes<Message>(child.receive_header_of(path))) return *hashes;
  }
} catch (const Malformed& error) {
  throw BadInput(path + ": " + error.what());
}

}  // namespace bw::io
