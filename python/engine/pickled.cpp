#include "pickled.hpp"

#include "engine.hpp"

namespace engine {
namespace {

// The value that was last measured and not yet written. It is never destroyed, since the
// interpreter may be gone by then.
struct Measured {
  PyObject* object = nullptr;
  Parts parts;
};
Measured& measured = *new Measured();

template <class Real>
std::span<const Real> floats_in(const Part& part) {
  return {reinterpret_cast<const Real*>(part.data()), part.size() / sizeof(Real)};
}

void write_split(nb::handle object, bw::Writer& out) {
  static const nb::handle split_floats =
      function_in("blockwork._workers._pickling", "split_floats");
  const Parts parts = parts_from(call_back(split_floats, object));
  out(parts.at(0), floats_in<float>(parts.at(1)), floats_in<double>(parts.at(2)));
}

}  // namespace

Part::Part(nb::handle owner, int flags)
    : view_(new Py_buffer{}, [](Py_buffer* view) {
        PyBuffer_Release(view);
        delete view;
      }) {
  if (PyObject_GetBuffer(owner.ptr(), view_.get(), flags) != 0) throw nb::python_error();
}

void Part::resize(std::size_t size) {
  const nb::object room =
      nb::steal(PyByteArray_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size)));
  if (!room) throw nb::python_error();
  *this = Part(room);
}

Parts parts_from(nb::handle list) {
  Parts parts;
  for (const nb::handle owner : list) parts.emplace_back(owner);
  return parts;
}

nb::list owners_of(const Parts& parts) {
  nb::list owners;
  for (const Part& part : parts) owners.append(part.owner());
  return owners;
}

// A value is measured and then at once written. Both must see the same pickle, and one is enough.
void write_pickle(nb::handle object, Views views, bw::Writer& out) {
  if (out.splits_floats()) return write_split(object, out);
  static const nb::handle pack_state = function_in("blockwork._workers._state", "pack");
  static const nb::handle pack = function_in("blockwork._workers._pickling", "pack");
  if (out.only_measures() || measured.object != object.ptr()) {
    measured = {object.ptr(),
                parts_from(call_back(views == Views::kept ? pack_state : pack, object))};
  }
  out(measured.parts);
  if (!out.only_measures()) forget_measured_pickle();
}

nb::object read_pickle(Views views, bw::Reader& in) {
  static const nb::handle unpack_state = function_in("blockwork._workers._state", "unpack");
  static const nb::handle unpack = function_in("blockwork._workers._pickling", "unpack");
  Parts parts;
  in(parts);
  return call_back(views == Views::kept ? unpack_state : unpack, owners_of(parts));
}

void forget_measured_pickle() { measured = {}; }

nb::handle function_in(const char* module, const char* name) {
  return nb::object(nb::module_::import_(module).attr(name)).release();
}

}  // namespace engine
