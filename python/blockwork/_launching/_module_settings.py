"""The plain settings in the analyst's modules, as the client has them.

A job whose code names one that the script has changed is refused, since setting it may have had other effects. But code
also reaches a setting in ways that nobody can foresee, as by `getattr` or an accessor of xarray. So all are sent.
"""

import contextlib
import datetime
import functools
import logging
import pathlib
import sys
from types import ModuleType
from typing import Any

import numpy as np

from .._fingerprint._code import is_analysts
from ._imported_values import _are_alike, _at
from ._shared_objects import Place, _in_modules, _is_generator, _member, _members

_PLAIN = {type(None), bool, int, float, complex, str, bytes, range, slice, pathlib.PosixPath, datetime.date,
          datetime.datetime, datetime.timedelta}
_MAX_NUMBERS = 10_000  # More are data, which would be sent with every call.


def _is_setting(value: Any) -> bool:
    found, count = [value], 0
    for one in found:  # which grows
        kind = type(one)
        count += one.size if kind is np.ndarray else len(one) if kind in (dict, list, tuple, str, bytes) else 1
        if count > _MAX_NUMBERS:
            return False
        if kind in (dict, list, tuple, set, frozenset):
            found += [*one, *one.values()] if kind is dict else one
        elif one.dtype.hasobject if kind is np.ndarray or issubclass(kind, np.generic) else kind not in _PLAIN:
            return False
    return True


def _is_data(value: Any) -> bool:
    """Unlike code, and unlike a generator or an object of the analyst's, whose states are sent by themselves."""
    return not (callable(value) or isinstance(value, (ModuleType, logging.Logger)) or hasattr(type(value), "__get__")
                or type(value) is object or _is_generator(value) or is_analysts(str(type(value).__module__)))


def _is_registry(value: Any) -> bool:
    """Whether it is a table of functions, or of the analyst's objects."""
    return type(value) in (dict, list, tuple) and 0 < len(value) == len(members := _members(value)) and not any(
        map(_is_data, members.values()))


class ModuleSettings:
    """The public attributes of those modules, and of their classes and objects. Private ones are caches and flags.

    A module is given them only if it then has all of the client's state, since one may say that a table is filled.
    """

    def __init__(self) -> None:
        values = dict(_in_modules())
        data = {place: one for place, one in values.items() if _is_data(one) and not any(
            type(values.get(place[:end])) in (dict, list, tuple) or str(place[end]).endswith("__")
            for end in range(1, len(place)))}
        self._keys = {place: list(_members(data.pop(place))) for place in list(data) if _is_registry(data[place])}
        partial = {place[0] for place, one in data.items() if not _is_setting(one)}
        data = {place: one for place, one in data.items() if place[0] not in partial}
        self._private = {place: one for place, one in data.items() if any(str(key)[:1] == "_" for key in place[1:])}
        self._settings: dict[Place, Any] = {place: one for place, one in data.items() if place not in self._private}

    def apply(self) -> None:
        """On a machine, once it has imported the job's modules."""
        partial = {place[0] for place, sent in self._private.items()
                   if not any(_are_alike(own, sent) for own in _at([place]))}
        partial |= {place[0] for place, keys in self._keys.items()
                    if not any(list(_members(own)) == keys for own in _at([place]))}
        for (module, *path, key), value in (one for one in self._settings.items() if one[0][0] not in partial):
            with contextlib.suppress(AttributeError, LookupError, TypeError):  # It is not loaded.
                holder = functools.reduce(_member, path, sys.modules[module])
                if isinstance(holder, type):
                    setattr(holder, key, value)
                else:  # No setter is to run again.
                    vars(holder)[key] = value
