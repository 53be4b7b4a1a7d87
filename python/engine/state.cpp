// An object is shared if it has more references than the state itself accounts for. Python's cycle
// collector finds garbage by the same sum.

#include "state.hpp"

#include <algorithm>
#include <limits>
#include <unordered_map>

#include "engine.hpp"

namespace engine {
namespace {

// Looking at this many takes a few microseconds, which is about what any callback costs.
constexpr std::size_t max_references_in_quick_look = 256;
constexpr std::size_t no_limit = std::numeric_limits<std::size_t>::max();

bool is_array(PyObject* object) {
  static const nb::handle type =
      nb::object(nb::module_::import_("numpy").attr("ndarray")).release();
  return PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(type.ptr())) != 0;
}

// Not numbers and strings, which cannot change, nor code, which is saved by name.
bool is_data(PyObject* object) {
  if (PyType_IS_GC(Py_TYPE(object)) == 0) return PyByteArray_Check(object) || is_array(object);
  return PyCallable_Check(object) == 0 && !PyModule_Check(object) && !PyMemoryView_Check(object);
}

bool can_change(PyObject* object) {
  if (is_array(object)) return nb::cast<bool>(nb::handle(object).attr("flags").attr("writeable"));
  if (!PyTuple_Check(object)) return !PyFrozenSet_Check(object) && !PySlice_Check(object);
  return std::ranges::any_of(nb::borrow<nb::tuple>(object), [](nb::handle item) {
    return is_data(item.ptr()) && can_change(item.ptr());
  });
}

// The objects that a state reaches, the nearest first, and how often it refers to each.
class ReferenceCounts {
 public:
  ReferenceCounts(nb::handle state, std::size_t max_references) : budget_(max_references) {
    add(state.ptr());
    for (std::size_t next = 0; next < objects_.size() && budget_ > 0; ++next) {
      add_referents_of(objects_[next]);
    }
  }

  bool is_complete() const { return budget_ > 0; }

  std::size_t count_shared() const {
    return std::ranges::count_if(counts_, [](const auto& entry) {
      const auto [object, count] = entry;
      return Py_REFCNT(object) > count && can_change(object);
    });
  }

 private:
  // Returns whether to stop.
  bool add(PyObject* object) {
    if (budget_ == 0) return true;
    --budget_;
    // Most objects have no other reference, and need no count.
    if (is_data(object) && (Py_REFCNT(object) == 1 || ++counts_[object] == 1)) {
      objects_.push_back(object);
    }
    return false;
  }

  void add_referents_of(PyObject* object) {
    if (is_array(object)) {  // which does not show its base to the collector
      const nb::object base = nb::handle(object).attr("base");
      if (is_array(base.ptr())) add(base.ptr());
    }
    if (PyType_IS_GC(Py_TYPE(object)) == 0) return;
    const auto traverse =
        reinterpret_cast<traverseproc>(PyType_GetSlot(Py_TYPE(object), Py_tp_traverse));
    const visitproc visit = [](PyObject* referent, void* self) -> int {
      return static_cast<ReferenceCounts*>(self)->add(referent) ? 1 : 0;
    };
    traverse(object, visit, this);
  }

  std::size_t budget_;
  std::vector<PyObject*> objects_;
  std::unordered_map<PyObject*, Py_ssize_t> counts_;
};

std::size_t count_shared(nb::handle state, std::size_t expected) {
  forget_measured_pickle();  // which holds views of a state's arrays
  const ReferenceCounts quick(state, max_references_in_quick_look);
  const std::size_t count = quick.count_shared();
  if (count <= expected || quick.is_complete()) return count;
  return ReferenceCounts(state, no_limit).count_shared();  // the rest may account for them
}

}  // namespace

void State::set(nb::object object) {
  static const nb::handle copy = function_in("blockwork._pickling", "as_if_restored");
  nb::object& state = pickled_.object;
  state = std::move(object);
  if (count_shared(state, shared_in_copy_) <= shared_in_copy_) return;
  state = call_back(copy, state);
  shared_in_copy_ = count_shared(state, 0);
}

}  // namespace engine
