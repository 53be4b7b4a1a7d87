#include "pickled.hpp"

#include "engine.hpp"

namespace engine {
namespace {

// Statics here are never destroyed: the interpreter may be gone by then.
nb::handle pickling(const char* function) {
  return nb::object(nb::module_::import_("blockwork._pickling").attr(function)).release();
}

template <class Real>
std::span<const Real> reals_in(const Part& part) {
  return {reinterpret_cast<const Real*>(part.data()), part.size() / sizeof(Real)};
}

void write_dissected(nb::handle object, bw::Writer& out) {
  static const nb::handle dissect = pickling("dissect");
  const Parts parts = parts_from(call_back(dissect, object));
  out(parts.at(0), reals_in<float>(parts.at(1)), reals_in<double>(parts.at(2)));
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
  if (out.dissects()) return write_dissected(object, out);
  static const nb::handle pack = pickling("pack");
  static PyObject* measured = nullptr;
  static Parts& parts = *new Parts();
  if (out.only_measures() || measured != object.ptr()) {
    parts = parts_from(call_back(pack, object, views == Views::kept));
  }
  out(parts);
  measured = out.only_measures() ? object.ptr() : nullptr;
  if (measured == nullptr) parts.clear();
}

nb::object read_pickle(bw::Reader& in) {
  static const nb::handle unpack = pickling("unpack");
  Parts parts;
  in(parts);
  return call_back(unpack, owners_of(parts));
}

}  // namespace engine
