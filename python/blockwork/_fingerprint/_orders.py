"""What a job's callbacks can see of the choices that each interpreter makes by chance.

Those are `hash` of a string, and the order of a set. The digest leaves them out, since most jobs only ask whether
something is in a set. But a callback that walks over one fills its state in that order, and the script reads the
result in its own. See journal/orders-of-sets.md.
"""

import collections
import copy
import dis
import enum
import functools
import inspect
import numbers
import random
import sys
import types
from collections.abc import Callable, Container, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from ._code import imports_of, instructions, is_analysts, is_analysts_code, names_in_code, variables_of
from ._digest import is_gone
from ._variables import referents
from .._errors import BadInput


class _Use(enum.IntEnum):
    BLIND = 0  # the order plays no part
    WALKS = 1  # it may see the order of this set
    DERIVES = 2  # it may see that of a set which it makes from this one, and which the hashes decide


_BLIND_FUNCTIONS = {"all", "any", "bool", "isinstance", "len", "max", "min", "sorted", "type"}
_BLIND_METHODS = {"__contains__", "add", "discard", "isdisjoint", "issubset", "issuperset"}
_TESTS = ("POP_JUMP", "TO_BOOL", "UNARY_NOT", "POP_TOP")
_MAKERS = {"difference", "frozenset", "intersection", "set", "symmetric_difference", "union"}
_HOLDERS = (dict, list, tuple, set, frozenset, collections.deque, functools.partial, property, staticmethod,
            classmethod, type, FunctionType, types.MethodType, types.MappingProxyType, types.SimpleNamespace)


def _steps(code: types.CodeType) -> list[dis.Instruction]:
    return [step for step in instructions(code) if step.opname != "EXTENDED_ARG"]


def _span(step: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]]:
    line, last_line, column, last_column = (one or 0 for one in step.positions or (0,) * 4)
    return (line, column), (last_line, last_column)


def _taker_of(steps: list[dis.Instruction], at: int) -> int | None:
    """The instruction that takes what this one gives: the next one whose source text encloses its own."""
    first, last = _span(steps[at])
    return next((later for later in range(at + 1, len(steps)) if (span := _span(steps[later])) != (first, last) and (
        span[0] <= first and last <= span[1])), None)


def _place_in_call(steps: list[dis.Instruction], at: int, call: int) -> int:
    """How many arguments come before this one. The outermost expressions before it are those and the function."""
    before = {span for span in map(_span, steps[:at])
              if _span(steps[call])[0] <= span[0] < span[1] <= _span(steps[at])[0]}
    return sum(not any(other != one and other[0] <= one[0] and one[1] <= other[1] for other in before)
               for one in before) - 1


class _Uses:
    """What the analyst's functions do with a set, judged by the name under which they have it."""

    def __init__(self, codes: set[types.CodeType], tables: list[dict[Any, Any]]) -> None:
        """`tables` are the dicts that hold a set."""
        self._codes, self._tables = codes, tables
        self._known: dict[tuple[str, types.CodeType], _Use] = {}

    def of(self, name: str) -> _Use:
        """`name` is that of a variable or an attribute. It ends in [] if that holds the set as one of its items."""
        return max((self._in(code, name) for code in self._codes), default=_Use.BLIND) if name else _Use.WALKS

    @functools.cached_property
    def of_made_sets(self) -> _Use:
        """Of those that the functions write in braces, or get from `set` or from a method such as `union`."""
        uses = [_Use.BLIND]
        for code in self._codes:
            steps = _steps(code)
            for at, step in enumerate(steps):
                if step.opname == "BUILD_SET" or (step.opcode in dis.hasname and step.argval in _MAKERS):
                    uses.append(self._at(steps, at, _Use.DERIVES))
        return max(uses)

    @functools.cached_property
    def may_compare_types(self) -> bool:
        """As in `type(names) is set`, which is false for an `InOrder`."""
        return any(names & {"type", "__class__"} and names & {"set", "frozenset"}
                   for names in map(names_in_code, self._codes))

    def _in(self, code: types.CodeType, name: str) -> _Use:
        if (name, code) not in self._known:
            self._known[name, code] = _Use.WALKS  # for a function that calls itself
            self._known[name, code] = max(self._all_in(code, name.removesuffix("[]"), name.endswith("[]")),
                                          default=_Use.BLIND)
        return self._known[name, code]

    def _all_in(self, code: types.CodeType, name: str, is_item: bool) -> Iterator[_Use]:
        steps = _steps(code)
        for at, step in enumerate(steps):
            is_for_closure = step.opname == "LOAD_CLOSURE" or (
                step.opname.startswith("LOAD_FAST") and name in code.co_freevars + code.co_cellvars)
            if step.opname.startswith(("LOAD_", "IMPORT_FROM")) and step.argval == name and not is_for_closure:
                store = steps[at + 2 if steps[at + 1].opname.startswith("LOAD_FAST") else at + 1]
                if not (store.opname.startswith("STORE_") and store.argval == name):  # as in `self.a = a`
                    yield self._of_item(steps, at) if is_item else self._at(steps, at)
            elif "LOAD_FAST" in step.opname and type(step.argval) is tuple and name in step.argval:
                yield _Use.BLIND if steps[at + 1].opname == "CONTAINS_OP" else _Use.WALKS

    def _of_item(self, steps: list[dis.Instruction], at: int) -> _Use:
        outer = _taker_of(steps, at)
        if outer is not None and (steps[outer].opname == "BINARY_SUBSCR" or steps[outer].argrepr == "[]"):
            key = steps[at + 1].argval if outer == at + 2 and steps[at + 1].opname == "LOAD_CONST" else None
            found = [table[key] for table in self._tables if key in table] if type(key) is str else []
            return _Use.BLIND if found and not any(map(_is_set, found)) else self._at(steps, outer)
        return _Use.BLIND if steps[at + 1].opname == "CONTAINS_OP" else _Use.WALKS

    def _at(self, steps: list[dis.Instruction], at: int, seen: _Use = _Use.WALKS) -> _Use:
        """Of the set that this instruction gives. `seen` is what it means if its order shows."""
        if steps[at + 1].opname.startswith(_TESTS):
            return _Use.BLIND
        first, last = _span(steps[at])
        if any(step.opname == "RAISE_VARARGS" and _span(step)[0] <= first < last <= _span(step)[1] for step in steps):
            return _Use.BLIND  # It only goes into a message.
        is_tested = steps[at + 1].opname == "COPY" and any(one.opname.startswith(_TESTS) for one in steps[at + 3:][:1])
        if (store := steps[at + 1 + is_tested]).opname == "STORE_FAST":  # as also in `if missing := a - b:`
            return (use := self.of(store.argval)) and max(use, seen)
        if (outer := _taker_of(steps, at)) is None or steps[at + 1].opname.startswith(("STORE_", "GET_ITER")):
            return seen
        if (taker := steps[outer]).opname in ("CONTAINS_OP", "COMPARE_OP", "IS_OP"):
            return _Use.BLIND
        if taker.opname in ("BINARY_OP", "LOAD_ATTR", "LOAD_METHOD"):
            return _Use.BLIND if taker.argval in _BLIND_METHODS else self._at(steps, outer, _Use.DERIVES)
        # With keywords it is another instruction, and with `key=` even `sorted` shows the order of ties.
        return self._in_call(steps, at, outer, seen) if taker.opname in ("PRECALL", "CALL") else seen

    def _in_call(self, steps: list[dis.Instruction], at: int, call: int, seen: _Use) -> _Use:
        start = _span(steps[call])[0]
        callee = [step.argval for step in steps[:at] if step.opcode in dis.hasname and _span(step)[0] == start][-1:]
        if start == _span(steps[at])[0] or (_MAKERS | {"copy", "deepcopy"}).intersection(callee):
            return self._at(steps, call + (steps[call].opname == "PRECALL"), _Use.DERIVES)
        place = _place_in_call(steps, at, call)
        uses = [self._in(code, code.co_varnames[place]) if place < code.co_argcount else seen
                for code in self._codes if code.co_qualname.rpartition("<locals>.")[2] in callee]
        is_own = any(code.co_name in callee for code in self._codes)  # as a method of any name may be
        is_blind = not any(uses) if uses else not is_own and (_BLIND_FUNCTIONS | _BLIND_METHODS).intersection(callee)
        return _Use.BLIND if is_blind else max([seen, *uses])


def _is_own_function(value: Any) -> bool:
    return inspect.isfunction(value) and is_analysts_code(value)


def own_functions(code: Iterable[Any]) -> list[Any]:
    """They are further roots for `Orders`, which does not look for them in a library's objects, such as a graph."""
    return list(filter(_is_own_function, code))


def _is_generated(code: types.CodeType) -> bool:
    """As the methods of a dataclass are, which name all of its fields."""
    return code.co_filename == "<string>" and code.co_qualname.startswith("__create_fn__")


def _named_parts(value: Any) -> Iterator[tuple[str, Any]]:
    """What code can take from it by a name."""
    if _is_own_function(value):
        code, named = value.__code__, [(name, one) for name, _, one in variables_of(value)]
        yield from (pair for pair in named if pair[1] is not hash or code.co_name != "__hash__")
        yield from zip(code.co_varnames[:code.co_argcount][::-1], (value.__defaults__ or ())[::-1])
        yield from {**(value.__kwdefaults__ or {}), **vars(value)}.items()
        words = {step.argval for step in instructions(code) if step.opcode in dis.hasname}
        modules = [*(one for _, one in named), *map(sys.modules.get, imports_of(value))]
        for module in (modules := [one for one in modules if type(one) is ModuleType]):  # which grows
            for name in sorted(words & vars(module).keys()) if is_analysts(module.__name__) else ():
                yield name, (member := vars(module)[name])
                modules += [member] if type(member) is ModuleType and member not in modules else []
    elif is_analysts(str((value if isinstance(value, type) else type(value)).__module__)) or (
            type(value).__name__.endswith("Namespace")):
        yield from getattr(value, "__dict__", {}).items()
        yield from ((name, getattr(value, name, None)) for base in type(value).__mro__ if "__slots__" in vars(base)
                    for name, slot in vars(base).items() if inspect.ismemberdescriptor(slot))


def _parts(value: Any) -> list[tuple[str, Any]]:
    """Each with its name, if it has one. The sets that a library keeps are its own affair."""
    if type(value).__name__ in ("DataArray", "Dataset") and type(value).__module__.startswith("xarray."):
        holders = [value, *(value.variables.values() if hasattr(type(value), "data_vars") else ())]
        return [pair for one in holders for name, held in one.attrs.items() if _is_set(held)
                for pair in [("attrs", one.attrs), (str(name), held)]]
    if not (issubclass(kind := type(value), _HOLDERS) or is_analysts(str(kind.__module__))
            or kind.__name__ == "Namespace"):
        return [("", inspect.getattr_static(value, "__wrapped__", None))] if callable(value) else []
    named = list(_named_parts(value))
    covered = {id(getattr(value, "__dict__", None)), *(id(one) for _, one in named)}
    if kind is FunctionType:
        return named if _is_own_function(value) else [("", one) for one in referents(value) if callable(one)]
    return named + [("", one) for one in referents(value)
                    if type(one) not in (int, float, str, bytes) and id(one) not in covered]


def _is_set(value: Any) -> bool:
    return type(value) in (set, frozenset) or issubclass(type(value), InOrder)


def _leaves(members: Iterable[Any]) -> Iterator[Any]:
    for one in members:
        yield from _leaves(one) if isinstance(one, (tuple, frozenset)) else [one]


def _table_of(members: Any) -> list[list[Any]]:
    """What a set that is made from this one inherits of its table: its own order, and that of a copy."""
    kind: Any = set if isinstance(members, set) else frozenset
    return [list(kind.__iter__(members)), list(set(members))]


def _filling(members: Any) -> Any:
    """What gives a new set the same table. That depends on which of two colliding members came first, and on whether
    it was sized at once, as for a dict. None if no such order is found, as may be after members were removed."""
    order, table = list(members), _table_of(members)
    for attempt in range(200 if len(order) <= 100 else 1):
        for filling in order, dict.fromkeys(order):
            if _table_of(set(filling)) == table:
                return filling
        random.Random(attempt).shuffle(order)
    return None


class Orders:
    """Finds the sets, among all that `roots` can reach, whose order the analyst's code may see.

    Attributes:
        sets: each of those, with the words by which a message names its order.
    """

    def __init__(self, roots: Iterable[Any], left_out: Container[str] = ()) -> None:
        found: list[Any] = [list(roots)]
        names: dict[int, set[str]] = collections.defaultdict(set)
        items: list[tuple[Any, Any]] = []  # the sets that have no name, and what holds each
        for value in found:  # which grows
            for name, one in _parts(value):
                if name not in left_out and not is_gone(one):
                    found += [] if id(one) in names else [one]
                    is_item = not name and _is_set(one)
                    names[id(one)] |= set() if is_item else {name}
                    items += [(one, value)] if is_item else []
        for one, holder in items:
            is_table = type(holder) in (dict, list, tuple)
            names[id(one)] |= {name and f"{name}[]" if is_table else "" for name in names[id(holder)] or {""}}
        uses = _Uses({one.__code__ for one in found if _is_own_function(one) and not _is_generated(one.__code__)},
                     [holder for _, holder in items if type(holder) is dict])
        self.sets: list[tuple[str, Any]] = []
        self._sources: dict[int, Any] = {}  # the sets from which others are made
        self._by_seed: list[tuple[str, Any]] = [("`hash` of a string", frozenset())] if id(hash) in names else []
        for one in filter(_is_set, found):
            use = max(map(uses.of, names[id(one)]))
            # It may be passed on in ways that cannot be followed, and so go into any set that the functions make.
            self._add(one, max(names[id(one)]), use and max(use, uses.of_made_sets))
        self._needs_plain_sets = bool(self.sets) and uses.may_compare_types

    def _add(self, members: Any, name: str, use: _Use) -> None:
        if len(members) > 1 and use:
            self.sets.append((f"the order of the set `{name}`" if name else "the order of a set", members))
        if use is _Use.DERIVES:
            self._sources[id(members)] = members
            if not all(isinstance(one, (numbers.Number, np.bool_)) for one in _leaves(members)):
                self._by_seed.append((f"the order of a set that is made from {name and f'`{name}`' or 'another'}",
                                      members))

    def recipe(self, members: Any) -> tuple[type, list[Any], Any]:
        """The arguments of `in_order` for one of `sets`."""
        filling = _filling(members) if id(members) in self._sources or self._needs_plain_sets else None
        return set if isinstance(members, set) else frozenset, list(members), filling

    def digests(self, digest_of: Callable[[Any], str]) -> dict[str, str]:
        """By the words for each. They are equal in two interpreters if callbacks see the same in both."""
        found = collections.defaultdict(list)
        for words, members in self._by_seed:
            found[words].append(digest_of([hash("blockwork"), _table_of(members)]))
        for words, members in self.sets:
            found[words].append(digest_of([*members, self._needs_plain_sets and isinstance(members, InOrder)]))
        return {words: " ".join(sorted(digests)) for words, digests in sorted(found.items())}

    def refuse_addresses(self) -> None:
        """For separate machines. They agree on `hash` of a string, but not on where an object lies in memory."""
        for words, members in self.sets:
            if any(type(one).__hash__ is object.__hash__ for one in _leaves(members)):
                raise BadInput(f"the job's callbacks can see {words}, which differs from one machine to the next: "
                               "make it a list")


class InOrder:
    """The base of a set that is walked in the order in which it was given its members. A pool's machines have these."""

    def __new__(cls: Any, members: Iterable[Any] = (), filling: Any = None) -> Any:
        order = dict.fromkeys(members)
        self = cls.__bases__[1].__new__(cls, filling or order)
        getattr(self, "update", len)(filling or order)
        self._order = order
        return self

    def __init__(self, members: Iterable[Any] = (), filling: Any = None) -> None:
        """That of `set` would empty it."""

    def __iter__(self: Any) -> Iterator[Any]:
        yield from filter(self.__contains__, self._order)
        yield from (one for one in getattr(super(), "__iter__")() if one not in self._order)  # a callback has added

    def __repr__(self: Any) -> str:
        members = f"{{{repr(list(self))[1:-1]}}}" if self else ""
        return members if members and isinstance(self, set) else f"{type(self).__name__}({members})"

    def __deepcopy__(self: Any, memo: dict[int, Any]) -> Any:
        return type(self).__bases__[1](copy.deepcopy(list(self), memo))

    def __reduce_ex__(self: Any, protocol: Any) -> tuple:
        return in_order, (type(self).__bases__[1], list(self))


_IN_ORDER: dict[type, type] = {kind: type(kind.__name__, (InOrder, kind), {}) for kind in (set, frozenset)}


def in_order(kind: type, members: list[Any], filling: Any = None) -> Any:
    """A plain set, if that has this order."""
    plain = kind(filling or members)
    return plain if list(plain) == members else _IN_ORDER[kind](members, filling)
