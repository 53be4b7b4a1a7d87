"""Turns a call into bytes for the machines of a pool, and back."""

import enum
import functools
import importlib
import inspect
import io
import pickle
import re
import sys
from collections.abc import Collection, Iterable
from typing import Any, cast

import cloudpickle
import numpy as np

from .. import _engine
from .._errors import BadInput
from .._fingerprint import _orders
from .._fingerprint._code import imports_of, is_analysts, is_analysts_code, names_in_code
from .._fingerprint._digest import _kinds
from .._plans._block import Answer, Merged
from .._plans._grid import Grid
from .._reading._datasets import Dataset, Variable
from .._reading._xarray import _NETCDF
from .._workers._layouts import array_from, cells_in, layout_of
from . import _may_differ
from ._compiled import InheritedOptions, refuse_stale_functions
from ._held_files import HeldByXarray, recipe_of_map
from ._imported_values import ReceivedValues, SentValues
from ._loaded_code import LoadedCode
from ._module_state import ModuleStates, PartialDigest, refuse_cached_results
from ._settings import Settings
from ._shared_objects import Place, SharedObjects
from ._value_parts import dispatches, is_cache

# The analyst's classes that a client has sent, by their ids there. An answer names them by those, since cloudpickle
# would replace the methods of the client's class by copies, which have their own copy of the script's variables.
_sent_classes: dict[int, type] = {}


def _handle(kind: type, attributes: dict[str, Any]) -> Any:
    """It gets the rest when its step is declared again, if it belongs to the job that runs."""
    handle: Any = object.__new__(kind)
    vars(handle).update(attributes)
    return handle


def _sent_class(number: int) -> type:
    return _sent_classes[number]


def _restore_table(table: Any, sent: tuple[Any, dict[str, Any]]) -> None:
    """The pickle of pandas leaves out the attributes that a script has added."""
    state, added = sent
    if state is not None:
        table.__setstate__(state)
    vars(table).update(added)


def _stencil(kernel: Any, mode: str, options: dict[str, Any]) -> Any:
    return importlib.import_module("numba").stencil(mode, **options)(kernel)


def _links(targets: list[list[int]]) -> Any:
    return _engine.Links(Grid(blocks=len(targets))._decomposition, targets)


def _cached(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _register(function: Any, registry: dict[type, Any]) -> None:
    for kind, one in registry.items():
        function.register(kind, one)


def _masked(cells: np.ndarray, mask: Any, fill_value: Any, is_hard: bool) -> Any:
    array: Any = np.ma.MaskedArray(cells, mask, hard_mask=is_hard, shrink=False)
    array._fill_value = fill_value  # The constructor would cast the default, which need not fit the cells.
    return array


def _named_in_queries(functions: Iterable[Any], texts: Iterable[str]) -> list[tuple[Any, dict[str, Any]]]:
    """The script's variables that pandas takes from each function's globals, as for `table.query("a > @limit")`."""
    names = set(re.findall(r"@(\w+)", " ".join(texts)))
    return [(one, {name: one.__globals__[name] for name in names & one.__globals__.keys()
                   if name not in one.__code__.co_varnames + one.__code__.co_cellvars}) for one in functions
            if names and inspect.isfunction(one) and {"eval", "query"} & names_in_code(one.__code__)]


class Freezer(cloudpickle.Pickler):
    """Each `dump` adds a value, which shares its objects with the earlier ones. `job` is the one that is to run.

    A client gives `shared`. Without that, it freezes a machine's answer.
    """

    def __init__(self, job: Any = None, shared: SharedObjects | None = None) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file)
        self._job = job
        self.code: list[Any] = []  # the analyst's functions, classes and modules that it has met
        self.libraries: set[str] = set()  # the modules of the other functions
        self.caches: list[Any] = []  # the script's cached functions, which are sent without their results
        self.opened: list[Any] = []  # what the machines will open again
        self.in_netcdf: list[Any] = []  # xarray's arrays
        self.labelled: list[Any] = []  # its DataArrays and Datasets
        self.shared = shared

    def reducer_override(self, value: Any) -> Any:
        if inspect.isfunction(value) and not is_analysts_code(value):
            if (module := value.__globals__["__name__"]).startswith("IPython.") and inspect.unwrap(value) is io.open:
                return getattr, (io, "open")  # A notebook has this wrapper in place of `open`.
            self.libraries.add(module)
        elif is_analysts_code(value):
            self.code.append(value)
        if self.shared is not None and (recipe := self.shared.recipe(value)):
            return recipe
        if self.shared is None and isinstance(value, type):
            for number in (number for number, one in _sent_classes.items() if one is value):
                return _sent_class, (number,)
        if self.shared is not None and type(value).__name__ == "MemoryFileSystem":
            raise TypeError("its files in memory:// are only in this process")
        if isinstance(value, (Dataset, Variable)):
            self.opened.append(value)
        if isinstance(value, (Answer, Merged)):
            known = {name: one for name, one in vars(value).items() if name in ("_grid", "_index")}
            return _handle, (type(value), known)
        if self._job is not None and value is self._job.grid:
            return getattr, (self._job, "grid")
        if isinstance(value, _engine.Links):
            made_from = vars(value).get("made_from")
            return (Grid.adjacent, made_from) if made_from else (_links, (value._targets(),))
        if recipe := self._recipe_from_functools(value):
            return recipe
        if "numba.StencilFunc" in (kinds := _kinds(cast(Any, type(value)))):
            return _stencil, (value.kernel_ir.func_id.func, value.mode, value.options)
        if "numba.DUFunc" in kinds and hasattr(value, "__wrapped__"):  # Its own pickle forgets what it wraps.
            return *value.__reduce__()[:2], value.__wrapped__, None, None, functools.update_wrapper
        if "pandas.NDFrame" in kinds and (own := {name: one for name, one in vars(value).items() if name[0] != "_"}):
            make, arguments, state = [*value.__reduce_ex__(4), None][:3]
            return make, arguments, (state, own), None, None, _restore_table
        if isinstance(value, np.memmap):
            return recipe_of_map(value)
        if type(value) is np.ma.MaskedArray:  # Its own pickle has a soft mask, and always a whole one.
            return _masked, (value.data, np.ma.getmask(value), vars(value).get("_fill_value"), value.hardmask)
        if type(value) is np.ndarray and value.dtype.kind in "biufc" and value.ndim and (
                layout := layout_of(value)) not in ("C", "F"):
            cells = np.require(cells_in(value, layout), requirements=["C", "A"])  # or they would come here again
            return array_from, (cells, value.shape, value.dtype, layout, False)
        if type(value).__name__ in _NETCDF:
            self.in_netcdf.append(value)
        if "xarray.DataArray" in kinds or "xarray.Dataset" in kinds:
            self.labelled.append(value)
        is_ours = any(str(kind.__module__).partition(".")[0] == "blockwork" for kind in type(value).__mro__)
        if is_ours and (recipe := getattr(value, "__dict__", {}).get("_recipe")):
            is_extended = is_analysts(type(value).__module__) or value is self._job
            added = {name: one for name, one in vars(value).items() if name[0] != "_" and name != "grid"}
            return *recipe, added if is_extended and added else None
        return super().reducer_override(value)

    def _recipe_from_functools(self, value: Any) -> Any:
        if type(value) is functools.cached_property:  # It has a lock.
            return functools.cached_property, (value.func,), {"attrname": value.attrname}
        if dispatches(value) and value.__module__ == "__main__":
            return functools.singledispatch, (value.__wrapped__,), dict(value.registry), None, None, _register
        if is_cache(value) and value.__module__ != "__main__" and is_analysts_code(inspect.unwrap(value)):
            self.code.append(inspect.unwrap(value))  # It goes by its name, so pickle does not show that function.
        if is_cache(value) and value.__module__ == "__main__":
            self.caches.append(value)
            return _cached, (value.__wrapped__, value.cache_parameters())
        return None


class FreezerOfCalls(Freezer):
    """The client's. Pickle asks no reducer about a set, a number or a text, and this way costs a call for each."""

    def __init__(self, job: Any) -> None:
        self.sets = _orders.SentSets()
        self._values = SentValues()
        super().__init__(job, SharedObjects())

    def reducer_override(self, value: Any) -> Any:
        self.sets.pass_over_those_of(value)
        return super().reducer_override(value)

    def persistent_id(self, value: Any) -> Any:
        return self.sets.recipe(value) if _orders.is_set(value) else self._values.persistent_id(value)

    def for_thawer(self, imports: list[str]) -> tuple[list[str], list[list[Place]]]:
        """Call it after the last `dump`. `imports` are the modules that the job needs, besides those that it names."""
        named = [one.__name__ if inspect.ismodule(one) else str(one.__module__) for one in self.code]
        return list(dict.fromkeys([*named, *imports, *self._values.libraries])), self._values.places()


class Thawer(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, modules: list[str], places: list[list[Place]]) -> None:
        super().__init__(file)
        self._sets: dict[int, Any] = {}
        self._values = ReceivedValues(modules, places)

    def persistent_load(self, sent: Any) -> Any:
        if len(sent) == 2:
            return self._values.persistent_load(sent)
        number, *recipe = sent
        if number not in self._sets:
            self._sets[number] = _orders.filled(*recipe)
        return self._sets[number]


def frozen(value: Any) -> bytes:
    (freezer := Freezer()).dump(value)
    return freezer.file.getvalue()


class _DigestOfThawed(PartialDigest):
    def _parts_of_code(self, value: Any) -> Iterable[Any]:
        """Cloudpickle keeps the attributes of a class, but not their order, its slots or a metaclass's own."""
        if dispatches(value):
            return [value.registry]
        if not (isinstance(value, type) and is_analysts(value.__module__)):
            return super()._parts_of_code(value)
        bases, attributes = super()._parts_of_code(value)
        kept = [one for one in attributes if not inspect.ismemberdescriptor(one.value) and not one.name.startswith(
            "_" if issubclass(value, enum.Enum) else "_abc_")]
        return [bases, sorted(kept, key=lambda one: one.name)]


def _orders_in(values: list[Any]) -> dict[str, str]:
    """These include the sets of the analyst's modules, which each machine makes afresh."""
    sets = _orders.sets_among(values)
    return _orders.digests(sets, lambda one: _DigestOfThawed().of(one)) | {"`hash` of a string": _orders.seed()}


def refuse_other_orders(orders: Iterable[str]) -> None:
    if orders := list(orders):
        raise BadInput(f"the job can see {' and '.join(orders[:3])}, which is another on the pool's machines. Make it "
                       "a sorted list, or run this job here, with pool=False. Or, if no such order can change the "
                       "answer, say so with bw.connect(..., any_order=True)")


class Fingerprint:
    """Of what may change on the way: each machine imports the analyst's modules, and opens the files, afresh."""

    def __init__(self, freezer: Freezer, left_out: Collection[str], steps: Any, compares_orders: bool) -> None:
        self._parts, self._left_out = [*freezer.code, *freezer.opened], {*left_out, "open"}
        (digest := _DigestOfThawed(self._left_out)).of(self._parts, steps)
        self.imports = sorted({name for code in digest.code if inspect.isfunction(code) and is_analysts_code(code)
                               for name in imports_of(code) if name in sys.modules and is_analysts(name)})
        self.imports += sorted(freezer.libraries)  # or a closure of theirs would pass for the analyst's
        sent = set(map(id, freezer.code))
        self._names = {name: one for name, one in vars(sys.modules["__main__"]).items() if id(one) in sent}
        self._classes = {id(one): one for one in freezer.code if isinstance(one, type)}
        _sent_classes.update(self._classes)
        assert freezer.shared is not None
        self.generators = freezer.shared.generators()
        self.generators.add_hidden(digest.values_met())
        self._settings, self._code = Settings(), LoadedCode()
        self._may_differ, self._of_modules = set(_may_differ.named), ModuleStates() if freezer.code else None
        self._hash = self._hash_beside_modules(steps)
        refuse_cached_results(freezer.caches)
        self._in_queries = _named_in_queries(freezer.code, digest.words())
        refuse_stale_functions(met := digest.values_met() if "numba" in sys.modules else [])
        met += self._compiled_in_modules()
        self._inherited = InheritedOptions(met)
        self._orders = _orders_in(digest.values_met()) if compares_orders else {}
        self._files = HeldByXarray(freezer.in_netcdf, freezer.labelled)

    def _hash_beside_modules(self, steps: Any) -> str:
        """Their variables are compared more exactly, and with a better message, by `ModuleStates`."""
        covers = self._of_modules.covers if self._of_modules else _may_differ.is_named
        return _DigestOfThawed(self._left_out, covers).of(self._parts, steps)

    def _compiled_in_modules(self) -> list[Any]:
        return self._of_modules.survey.compiled if self._of_modules else []

    def _values_met(self, steps: Any) -> list[Any]:
        (digest := _DigestOfThawed(self._left_out)).of(self._parts, steps)
        return digest.values_met()

    def check(self, steps: Any) -> None:
        """On a machine, which it first gives the imports, names and settings that the client had."""
        for name in self.imports:
            importlib.import_module(name)
        vars(sys.modules["__main__"]).update(self._names)  # Workers pickle the class of a state by its name.
        _sent_classes.update(self._classes)
        self.generators.take_over()
        self._settings.apply()
        _may_differ.named.update(self._may_differ)
        self._code.check()
        self._files.hold()
        self.generators.take_over_hidden(lambda: self._values_met(steps))
        if self._of_modules:
            self._of_modules.check(after_import=lambda: self._inherited.compile(self._compiled_in_modules))
        if self._hash_beside_modules(steps) != self._hash:
            raise BadInput("the job is another one on the pool's machines, which import your modules and open your "
                           "files afresh. If you have edited one of those, reload it or open it again. If you have "
                           "changed an array since you gave it to a step, give the step a copy")
        self._inherited.compile(lambda: self._values_met(steps) + self._compiled_in_modules())
        for function, variables in self._in_queries:
            function.__globals__.update(variables)
        here = _orders_in(self._values_met(steps)) if self._orders else {}
        refuse_other_orders(words for words, order in self._orders.items() if here.get(words) != order)


def thaw(unpickler: pickle.Unpickler) -> Any:
    try:
        return unpickler.load()
    except (ImportError, AttributeError, OSError) as error:
        raise BadInput(f"the pool's machines cannot load the job ({error}). They must see your modules and files "
                       "under the same paths, as they are in this process") from None
