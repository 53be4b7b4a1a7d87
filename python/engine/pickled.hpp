#pragma once

// Python objects as values that bw::Writer and bw::Reader understand.
// blockwork/_workers/_pickling.py splits an object into parts, most of them the memory of arrays,
// which is copied once in each direction.

#include <nanobind/nanobind.h>

#include <blockwork/serialize.hpp>
#include <memory>
#include <span>
#include <vector>

namespace engine {

namespace nb = nanobind;

// The contiguous memory of a Python object.
class Part {
 public:
  using HoldsOnlyItsElements = void;  // so it is saved as a container of bytes

  Part() = default;
  explicit Part(nb::handle owner, int flags = PyBUF_C_CONTIGUOUS);
  void resize(std::size_t size);  // becomes a new bytearray, for a Reader to fill

  nb::handle owner() const { return view_->obj; }
  std::byte* data() const { return static_cast<std::byte*>(view_->buf); }
  std::size_t size() const { return view_->len; }
  std::byte* begin() const { return data(); }
  std::byte* end() const { return data() + size(); }

 private:
  std::shared_ptr<Py_buffer> view_;
};

using Parts = std::vector<Part>;
Parts parts_from(nb::handle list);
nb::list owners_of(const Parts& parts);

// Whether arrays that share memory still do so when they have been read back.
enum class Views { kept, copied };

void write_pickle(nb::handle object, Views views, bw::Writer& out);
nb::object read_pickle(Views views, bw::Reader& in);

// Lets go of the pickle that is kept between measuring a value and writing it.
void forget_measured_pickle();

// The result is never released, so that a static may hold it until the interpreter is gone.
nb::handle function_in(const char* module, const char* name);

template <Views views>
struct Pickled {
  nb::object object;

  void serialize(auto& archive) {
    if constexpr (std::is_same_v<decltype(archive), bw::Reader&>) {
      object = read_pickle(views, archive);
    } else {
      write_pickle(object, views, archive);
    }
  }
};

}  // namespace engine
