"""What a job's callbacks can see of the choices that each interpreter makes by chance.

Those are `hash` of a string, and the order of a set. A callback that walks over a set fills its state in that order,
and the script reads the result in its own. Code does not show which sets it will make or walk over, so the seed of the
hashes must be the same, and so must the order of every set that the job holds. See journal/orders-of-sets.md.
"""

import collections
import dis
import gc
import itertools
import os
import random
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import CodeType
from typing import Any

from .._errors import BadInput

SEED = "the order of Python's sets (start later jobs with PYTHONHASHSEED=0 to fix that order)"


def is_any_order_allowed() -> bool:
    return os.environ.get("BLOCKWORK_ANY_ORDER") == "1"


def seed() -> str:
    """It stands for the secret of this interpreter's hashes."""
    return str(hash("blockwork"))


def can_pass_seed_on() -> bool:
    """A script may set the variable later, which does not change its own seed."""
    is_set = re.search(rb"(^|\0)PYTHONHASHSEED=\d", Path("/proc/self/environ").read_bytes())
    return bool(is_set) and not sys.flags.ignore_environment


def is_set(value: Any) -> bool:
    return issubclass(type(value), (set, frozenset))


def _tested_constants(code: CodeType) -> Iterator[Any]:
    """As in `name in {"u", "v"}`. No variable ever holds those, so nothing can walk over them."""
    steps = [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
    loads = [(step.argval, after.opname) for step, after in itertools.pairwise(steps) if is_set(step.argval)]
    others = {id(one) for one, use in loads if use != "CONTAINS_OP"}
    return (one for one, _ in loads if id(one) not in others)


def sets_among(values: list[Any]) -> list[Any]:
    """Those that have an order. Equal constants of one module are one object, which any of its functions may keep."""
    sets = {id(one): one for one in values if is_set(one) and len(one) > 1}
    codes = [one for one in values if type(one) is CodeType and any(map(is_set, one.co_consts))]
    held = collections.Counter(id(one) for code in codes for one in code.co_consts)
    tested = collections.Counter(key for code in codes for key in set(map(id, _tested_constants(code))))
    return [one for key, one in sets.items() if not held[key] or held[key] > tested[key]]


def _leaves(members: Iterable[Any]) -> Iterator[Any]:
    for one in members:
        yield from _leaves(one) if isinstance(one, (tuple, frozenset)) else [one]


def _follows_addresses(members: Any) -> bool:
    return any(type(one).__hash__ is object.__hash__ for one in _leaves(members))


def _table_of(members: Any) -> list[list[Any]]:
    """What a set that is made from this one inherits of its table: its own order, and that of a copy."""
    kind: Any = set if isinstance(members, set) else frozenset
    return [list(kind.__iter__(members)), list(set(members))]


def words_for(members: Any) -> str:
    """They are the same in every interpreter."""
    shown = sorted(repr(one)[:30] if type(one) in (str, int, float) else type(one).__name__ for one in members)
    text = ", ".join(shown[:3] + ["..."] * (len(shown) > 3))
    return f"the order of the set {{{text}}}"


def digests(sets: Iterable[Any], digest_of: Callable[[Any], str]) -> dict[str, str]:
    """By the words for each. Under one seed, they are equal in two interpreters if callbacks see the same in both."""
    found = collections.defaultdict(set)
    for members in sets:
        found[words_for(members)].add(digest_of(_table_of(members)))
    return {words: " ".join(sorted(found[words])) for words in sorted(found)}


def refuse_addresses(sets: Iterable[Any]) -> None:
    """For separate machines. They agree on `hash` of a string, but not on where an object lies in memory."""
    for members in filter(_follows_addresses, () if is_any_order_allowed() else sets):
        raise BadInput(f"the job's callbacks can see {words_for(members)}, which differs from one machine to the next: "
                       "make it a list. Or, if that order cannot change the answer, say so with --any-order, which "
                       "under Slurm is BLOCKWORK_ANY_ORDER=1")


def _filling(members: Any) -> tuple[tuple, bool] | None:
    """The order in which to fill a new set so that it gets the same table, and whether to size it at once, as for a
    dict. None if none is found, as may be after members were removed."""
    order, table = list(members), _table_of(members)
    for attempt in range(200 if len(order) <= 100 else 1):
        for is_sized in False, True:
            if _table_of(filled(set, tuple(order), is_sized)) == table:
                return tuple(order), is_sized
        random.Random(attempt).shuffle(order)
    return None


def filled(kind: type, order: tuple, is_sized: bool) -> Any:
    """Python would make a constant of a function anew, in another order, if its texts were not interned."""
    members = [sys.intern(one) if type(one) is str else one for one in order]
    return kind(dict.fromkeys(members) if is_sized else members)


class SentSets:
    """Gives each set that is sent to a pool the order that it has here. Pickle alone would not.

    Attributes:
        reordered: the sets for which that cannot be done.
    """

    def __init__(self) -> None:
        self.reordered: list[Any] = []
        self._recipes: dict[int, tuple[Any, tuple | None]] = {}  # holds each set, so that its id is not reused

    def pass_over_those_of(self, value: Any) -> None:
        """For the sets in which Dask and xarray keep their own books, and for tests of membership in code."""
        own: list[Any] = []
        if type(value) is CodeType and any(map(is_set, value.co_consts)):
            own = list(_tested_constants(value))
        elif str(type(value).__module__).partition(".")[0] in ("dask", "xarray") and type(value).__name__ not in (
                "DataNode", "literal"):
            own = [*gc.get_referents(value), *getattr(value, "__dict__", {}).values()]
            if type(value).__name__ == "HighLevelGraph":
                own += [one for table in own if type(table) is dict for one in table.values()]
        for one in filter(is_set, own):
            self._recipes.setdefault(id(one), (one, None))

    def recipe(self, members: Any) -> tuple | None:
        """A number for the set, and the arguments of `filled`. None if pickle is to see to it."""
        if id(members) not in self._recipes:
            can_be_filled = type(members) in (set, frozenset) and not _follows_addresses(members)
            filling = _filling(members) if can_be_filled and len(members) > 1 else None
            self._recipes[id(members)] = members, filling and (len(self._recipes), type(members), *filling)
            if filling is None and len(members) > 1:
                self.reordered.append(members)
        return self._recipes[id(members)][1]
