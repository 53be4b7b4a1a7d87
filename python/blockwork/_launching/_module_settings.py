"""The plain settings in the analyst's modules, as the client has them.

A job whose code names one that the script has changed is refused, since setting it may have had other effects. But code
also reaches a setting in ways that nobody can foresee, as by `getattr` or an accessor of xarray. So all are sent.
"""

import contextlib
import datetime
import functools
import pathlib
import sys
from typing import Any

import numpy as np

from ._shared_objects import Place, _in_modules, _member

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


class ModuleSettings:
    """The public attributes of those modules, and of their classes and objects. Private ones are caches and flags."""

    def __init__(self) -> None:
        values = dict(_in_modules())
        self._settings: dict[Place, Any] = {
            place: one for place, one in values.items() if type(values.get(place[:-1])) not in (dict, list, tuple)
            and not any(str(key).startswith("_") for key in place[1:]) and _is_setting(one)}

    def apply(self) -> None:
        """On a machine, once it has imported the job's modules."""
        for (module, *path, key), value in self._settings.items():
            with contextlib.suppress(AttributeError, LookupError, TypeError):  # It is not loaded.
                holder = functools.reduce(_member, path, sys.modules[module])
                if isinstance(holder, type):
                    setattr(holder, key, value)
                else:  # No setter is to run again.
                    vars(holder)[key] = value
