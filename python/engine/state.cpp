// An object is shared if it has more references than the state itself accounts for. Python's cycle
// collector finds garbage by the same sum.

#include "state.hpp"

#include <nanobind/stl/string.h>

#include <algorithm>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "engine.hpp"

namespace engine {
namespace {

// What a copy of a state has been seen to share with the original, since it is saved by name: the
// members of an enum, ufuncs and the like. It holds a reference to each, and is never destroyed.
std::unordered_set<PyObject*>& saved_by_name = *new std::unordered_set<PyObject*>();

bool is_instance(PyObject* object, nb::handle type) {
  return PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(type.ptr())) != 0;
}

bool is_array(PyObject* object) {
  static const nb::handle type = function_in("numpy", "ndarray");
  return is_instance(object, type);
}

// One element of a structured array, which is a view of it.
bool is_record(PyObject* object) {
  static const nb::handle type = function_in("numpy", "void");
  return is_instance(object, type);
}

// Whether it can lend changeable memory to an array.
bool is_buffer(PyObject* object) {
  static const nb::handle standard_array = function_in("array", "array");
  return is_array(object) || PyByteArray_Check(object) || is_instance(object, standard_array);
}

// Whether an array's base may lend it memory that is somebody else's, without showing whose. A
// capsule is how compiled code hands over what it has allocated, unless it is one of DLPack.
bool may_lend_unseen(nb::handle base) {
  if (PyCapsule_CheckExact(base.ptr())) {
    const char* name = PyCapsule_GetName(base.ptr());
    return name != nullptr && std::string_view(name).starts_with("numpy_dltensor");
  }
  return !base.is_none() && !PyBytes_Check(base.ptr()) &&
         !std::string_view(nb::type_name(base.type()).c_str()).starts_with("nanobind.");
}

bool holds_objects(nb::handle array) {
  return nb::cast<bool>(array.attr("dtype").attr("hasobject"));
}

// Not numbers and strings, which cannot change, nor code, which is saved by name.
bool is_data(PyObject* object) {
  static const nb::handle function = function_in("types", "FunctionType");
  if (PyType_IS_GC(Py_TYPE(object)) == 0) {
    return PyByteArray_Check(object) || is_array(object) || is_record(object);
  }
  return !PyType_Check(object) && !is_instance(object, function) && !PyModule_Check(object) &&
         !PyMemoryView_Check(object) && !saved_by_name.contains(object);
}

// Tuples may be nested too deeply for recursion, and may hold one another many times over.
bool can_change(PyObject* outermost) {
  std::vector<PyObject*> waiting{outermost};
  std::unordered_set<PyObject*> seen;
  while (!waiting.empty()) {
    const nb::handle object = waiting.back();
    waiting.pop_back();
    if (is_array(object.ptr())) {
      if (nb::cast<bool>(object.attr("flags").attr("writeable")) || holds_objects(object)) {
        return true;
      }
    } else if (PyTuple_Check(object.ptr()) || PyFrozenSet_Check(object.ptr())) {
      for (const nb::handle item : object) {
        if (is_data(item.ptr()) && seen.insert(item.ptr()).second) waiting.push_back(item.ptr());
      }
    } else if (!PySlice_Check(object.ptr())) {
      return true;
    }
  }
  return false;
}

// The objects that a state reaches, and how often it refers to each.
class ReferenceCounts {
 public:
  explicit ReferenceCounts(nb::handle state) {
    add(state.ptr());
    for (std::size_t next = 0; next < objects_.size(); ++next) add_referents_of(objects_[next]);
  }

  // Sorted. The pointers are valid while the state is unchanged.
  std::vector<PyObject*> shared() const {
    std::vector<PyObject*> found(borrowed_.begin(), borrowed_.end());
    for (const auto& [object, count] : counts_) {
      if (Py_REFCNT(object) > count && !borrowed_.contains(object)) found.push_back(object);
    }
    std::erase_if(found, [](PyObject* object) { return !can_change(object); });
    std::ranges::sort(found);
    return found;
  }

  bool counts(PyObject* object) const { return counts_.contains(object); }

 private:
  void add(PyObject* object) {
    // Most objects have no other reference, and need no count.
    if (is_data(object) && (Py_REFCNT(object) == 1 || ++counts_[object] == 1)) {
      objects_.push_back(object);
    }
  }

  // An array shows the collector neither its base nor its elements.
  void add_referents_of_array(nb::handle array) {
    static const nb::handle objects_in = function_in("blockwork._workers._pickling", "objects_in");
    const nb::object base = array.attr("base");
    if (is_buffer(base.ptr()) || is_record(base.ptr())) return add(base.ptr());
    if (PyMemoryView_Check(base.ptr())) {  // as from np.frombuffer
      const nb::object exporter = base.attr("obj");
      if (is_buffer(exporter.ptr())) return add(exporter.ptr());
      if (may_lend_unseen(exporter)) borrowed_.insert(array.ptr());
      return;
    }
    // As from as_strided.
    if (!base.is_none() && nb::hasattr(base, "__array_interface__")) return add(base.ptr());
    if (may_lend_unseen(base)) borrowed_.insert(array.ptr());  // as from numba
    if (!holds_objects(array)) return;
    if (!base.is_none()) return add(base.ptr());
    for (const nb::handle element : call_back(objects_in, array)) add(element.ptr());
  }

  void add_referents_of(PyObject* object) {
    if (is_array(object) || is_record(object)) add_referents_of_array(object);
    if (PyType_IS_GC(Py_TYPE(object)) == 0) return;
    const auto traverse =
        reinterpret_cast<traverseproc>(PyType_GetSlot(Py_TYPE(object), Py_tp_traverse));
    const visitproc visit = [](PyObject* referent, void* self) -> int {
      static_cast<ReferenceCounts*>(self)->add(referent);
      return 0;
    };
    traverse(object, visit, this);
  }

  std::vector<PyObject*> objects_;
  std::unordered_map<PyObject*, Py_ssize_t> counts_;
  std::unordered_set<PyObject*> borrowed_;
};

void learn_what_is_saved_by_name(const ReferenceCounts& original, nb::handle copy) {
  for (PyObject* object : ReferenceCounts(copy).shared()) {
    if (original.counts(object)) saved_by_name.insert(nb::handle(object).inc_ref().ptr());
  }
}

}  // namespace

nb::handle State::object() {
  if (may_share_) unshare();
  return object_to_search();
}

nb::handle State::object_to_search() {
  forget_measured_pickle();  // which holds views of a state's arrays
  may_share_ = true;
  return pickled_.object;
}

void State::set(nb::object object) {
  pickled_.object = std::move(object);
  unshare();
}

void State::unshare() {
  static const nb::handle as_if_restored =
      function_in("blockwork._workers._pickling", "as_if_restored");
  forget_measured_pickle();
  // Let go of only now, so that no other object of the state can have one of their addresses.
  std::vector<PyObject*> excused;
  for (const nb::object& object : std::exchange(seem_shared_, {})) excused.push_back(object.ptr());
  nb::object& state = pickled_.object;
  const ReferenceCounts original(state);
  std::vector<PyObject*> shared = original.shared();
  if (!std::ranges::includes(excused, shared)) {
    nb::list objects;
    for (PyObject* object : shared) objects.append(nb::handle(object));
    nb::object copy = call_back(as_if_restored, state, objects);
    learn_what_is_saved_by_name(original, copy);
    state = std::move(copy);
    shared = ReferenceCounts(state).shared();
  }
  for (PyObject* object : shared) seem_shared_.push_back(nb::borrow(object));
  may_share_ = false;
}

}  // namespace engine
