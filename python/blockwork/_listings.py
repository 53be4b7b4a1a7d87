"""Whether a folder that a callback has listed still holds the same input.

Results and logs pile up beside input, from this machine and others. So names are compared by **series**: those that
differ only in their numbers, such as day_1 and day_2.
"""

import contextlib
import fnmatch
import hashlib
import os
import re
from collections.abc import Container

_NUMBER = re.compile(r"(?<=\btmp\.)[0-9A-Za-z]{10}\b|[0-9a-f]{8,}|\d+")  # the first is from mktemp
_LOG = re.compile(r"\.(out|err|log|[oe]#)$")  # as a batch system makes one for each launch
_MAX_INSPECTED_NAMES = 32  # at each end of a series


def series_of(path: str) -> str:
    return _NUMBER.sub("#", path)


def _names_by_series(path: str) -> dict[str, list[str]]:
    folder, pattern = os.path.split(path)
    found: dict[str, list[str]] = {}
    with contextlib.suppress(OSError):
        for name in sorted(fnmatch.filter(os.listdir(folder), pattern), key=lambda name: (len(name), name)):
            if not name.startswith("."):
                found.setdefault(series_of(name), []).append(name)
    return found


def _hash_of(names: list[str]) -> str:
    return hashlib.sha256(ascii(names).encode()).hexdigest()[:16]


def describe(path: str, began_ns: int) -> dict[str, list]:
    """`path` ends in a pattern. For each series: a hash of its names, and whether it is older than the script."""
    folder = os.path.dirname(path)

    def is_old(*name: str) -> bool:
        with contextlib.suppress(OSError):
            return os.lstat(os.path.join(folder, *name)).st_ctime_ns < began_ns
        return False

    all_are_old = is_old(".")
    return {series: [_hash_of(names), not _LOG.search(series) and (
        all_are_old or all(map(is_old, {*names[:_MAX_INSPECTED_NAMES], *names[-_MAX_INSPECTED_NAMES:]})))]
        for series, names in _names_by_series(path).items()}


def is_same(path: str, then: dict[str, list], holds_output: bool, written: Container[str], is_written_in: bool) -> bool:
    """Among output, only an old series that the job does not add to is taken for input. `written` has series, in
    which the folders L2 and L3 are alike, so `is_written_in` says whether the job has written in this very one."""
    now = {series: _hash_of(names) for series, names in _names_by_series(path).items()}
    folder = series_of(os.path.dirname(path))
    outputs = {series for series in now.keys() | then.keys() if os.path.join(folder, series) in written}
    if not is_written_in:
        outputs -= {series for series, (_, is_old) in then.items() if is_old}
    if holds_output or outputs:
        return all(now.get(series) == names for series, (names, is_old) in then.items()
                   if is_old and series not in outputs)
    return now == {series: names for series, (names, _) in then.items()}
