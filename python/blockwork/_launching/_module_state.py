"""A pool's machines import the analyst's modules afresh, and are sent none of their settings.

Nothing shows whether a variable is a setting, which a machine needs, or the note of a set-up, which it must not get. So
every variable of each such module that a machine imports must equal the client's, whether or not the job seems to use
it. Otherwise the job is refused, unless the analyst has named the variable in `may_differ`.
"""

import sys
from collections.abc import Callable, Collection, Container, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from .._errors import BadInput
from .._fingerprint._code import is_analysts
from .._fingerprint._digest import Digest
from .._workers._refusals import refuse
from ._may_differ import is_named
from ._value_parts import is_cache, variables_in
from ._variable_state import State, Survey

_MAX_LISTED = 20


def _variables_of(module: str) -> dict[str, Any]:
    """By their full names. A package has only those of its modules that the process has imported."""
    found = {f"{module}.{name}": one for name, one in variables_in(sys.modules[module]).items()}
    return {name: one for name, one in found.items() if not is_named(name) and one is not sys.modules.get(name, found)}


def _with_cached_results(variables: dict[str, Any]) -> set[str]:
    return {name for name, one in variables.items() if is_cache(one) and one.cache_info().currsize}


def _listed(names: list[str]) -> str:
    return ", ".join(names[:_MAX_LISTED]) + (f" and {len(names) - _MAX_LISTED} more" if names[_MAX_LISTED:] else "")


def _in_words(names: list[str], cached: Collection[str] = (), added: Collection[str] = ()) -> str:
    """Of those variables, `cached` are functions with cached results, and `added` are those that no import makes."""
    def calls(name: str) -> str:
        if name in added:
            return f"del {name}"
        return f"{name.removeprefix('__main__.')}.cache_clear()" if name in cached else (
            f"importlib.reload({name.rpartition('.')[0]})")

    # A module takes values from those that it has imported, and those come before it in `sys.modules`.
    order = {module: number for number, module in enumerate(list(sys.modules))}
    steps = dict.fromkeys(map(calls, sorted(names, key=lambda name: order.get(name.rpartition(".")[0], -1))))
    words = names if len(names) <= _MAX_LISTED else dict.fromkeys(name.rpartition(".")[0] for name in names)
    return (f"a pool's machines load your code afresh, and cannot be shown to have your {_listed(names)}. If a plugin "
            "of yours sets that on being imported, import it inside your function. If this process has changed that, "
            f"give your function what it needs as an argument, and undo the change: {'; '.join(steps)}. Or if each "
            "machine may have its own, as of a connection or of a cache that it fills in the same way, say so: "
            f"bw.may_differ({', '.join(map(repr, words))})")


def refuse_cached_results(functions: Iterable[Any]) -> None:
    """For those of the script. A result may have been changed, or stem from a variable that has another value now."""
    in_script = {id(one): name for name, one in vars(sys.modules["__main__"]).items() if name[:1] != "_"}
    names = {f"__main__.{in_script.get(id(one), one.__qualname__)}" for one in functions if one.cache_info().currsize}
    if names := {name for name in names if not is_named(name)}:
        raise BadInput(_in_words(sorted(names), cached=names))


class PartialDigest(Digest):
    """It passes over the variables of modules whose full names `is_passed_over` accepts, but none of the script's."""

    def __init__(self, left_out: Container[str] = (), is_passed_over: Callable[[str], bool] = is_named) -> None:
        super().__init__(left_out)
        self._is_passed_over = lambda name: not name.startswith("__main__.") and is_passed_over(name)

    def _variables_of_analysts(self, function: FunctionType) -> dict[str, Any]:
        module, variables = function.__globals__.get("__name__"), super()._variables_of_analysts(function)
        return {name: one for name, one in variables.items()
                if name not in function.__globals__ or not self._is_passed_over(f"{module}.{name}")}

    def _members(self, module: ModuleType, words: set[str]) -> Iterator[tuple[str, Any]]:
        members = super()._members(module, words)
        return (one for one in members if not self._is_passed_over(f"{module.__name__}.{one[0]}"))

    def _entries_at_hand(self) -> list[Any]:
        return [one for one in super()._entries_at_hand() if not self._is_passed_over(one.name)]

    def _parts_of_code(self, value: Any) -> Iterable[Any]:
        """A function or a class at the top of a module is one of its variables. A class has two parts."""
        if isinstance(value, (type, FunctionType)) and "<" not in value.__qualname__ and self._is_passed_over(
                f"{value.__module__}.{value.__qualname__.partition('.')[0]}"):
            return [value.__qualname__, []]
        return super()._parts_of_code(value)


class ModuleStates:
    """The client makes it, and a machine compares.

    Attributes:
        survey: this process's own.
    """

    def __init__(self) -> None:
        self.survey = Survey()
        modules = {name: _variables_of(name) for name, module in list(sys.modules.items())
                   if module is not sys.modules["__main__"] and is_analysts(name) and getattr(module, "__file__", None)}
        self._sent = {module: {name: self.survey.state_of(name, one) for name, one in variables.items()}
                      for module, variables in modules.items()}
        self._cached = {name for variables in modules.values() for name in _with_cached_results(variables)}
        self._pairs: dict[int, tuple[int, int, str]] = {}  # for the client's object: ours, its offset, and a variable
        self._importing = 0  # the imports that a callback has begun and not ended
        self._owners: dict[int, tuple[int, str]] = {}  # for our object: the client's, and a variable

    def __getstate__(self) -> dict[str, Any]:
        return {name: one for name, one in vars(self).items() if name != "survey"}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, survey=Survey())

    def covers(self, name: str) -> bool:
        """Whether it is the full name of a variable in one of the modules."""
        return name.rpartition(".")[0] in self._sent

    def _shared_otherwise(self, name: str, sent: State, own: State) -> set[str]:
        """The variables that share an object or an array's memory with this one in only one of the two processes."""
        found = set()
        for theirs, ours, there, here in zip(sent.objects, own.objects, sent.addresses, own.addresses, strict=True):
            *pair, first = self._pairs.setdefault(theirs, (ours, here - there, name))
            owner, other = self._owners.setdefault(ours, (theirs, name))
            if pair != [ours, here - there] or owner != theirs:
                found |= {name, first, other}
        return found

    def _differing(self, modules: Iterable[str]) -> set[str]:
        differing: set[str] = set()
        for module in modules:
            sent, variables = self._sent[module], _variables_of(module)
            differing |= sent.keys() ^ variables.keys()
            for name in (name for name in sent if name in variables):
                own = sent[name].hash and self.survey.state_of(name, variables[name], sent[name])
                is_equal = own and own.hash == sent[name].hash
                differing |= self._shared_otherwise(name, sent[name], own) if own and is_equal else {name}
        return differing

    def _refusal(self, differing: set[str]) -> str:
        modules = {name.rpartition(".")[0] for name in differing} & sys.modules.keys()
        variables = {name: one for module in modules for name, one in _variables_of(module).items()}
        cached = self._cached - _with_cached_results(variables)  # If the import fills one, emptying it is no remedy.
        return _in_words(sorted(differing), cached, differing - variables.keys())

    def _loaded(self) -> list[str]:
        return [name for name in self._sent if name in sys.modules]

    def check(self, after_import: Callable[[], None]) -> None:
        """On a machine, once it has loaded the job. A module that a callback imports later is compared then."""
        if differing := self._differing(self._loaded()):
            raise BadInput(self._refusal(differing))
        self._after_import = after_import
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> Any:
        """Python asks this before a callback imports a module."""
        others = (finder for finder in sys.meta_path if finder is not self and name in self._sent)
        spec = next(filter(None, (finder.find_spec(name, path, target) for finder in others)), None)
        if spec is None or spec.loader is None:
            return None
        execute = spec.loader.exec_module

        def execute_and_compare(module: ModuleType) -> None:
            if module.__name__ != name:  # The loader of an archive serves all of its modules.
                return execute(module)
            # An import may set variables of earlier modules, in which the client has had it done already.
            earlier = [] if self._importing else [one for one in self._loaded() if one != name]
            changed_by_callbacks = self._differing(earlier)
            self._importing += 1
            try:
                execute(module)
            finally:
                self._importing -= 1
            if differing := self._differing([name]) | (self._differing(earlier) - changed_by_callbacks):
                refuse(self._refusal(differing))
            self._after_import()

        setattr(spec.loader, "exec_module", execute_and_compare)
        return spec
