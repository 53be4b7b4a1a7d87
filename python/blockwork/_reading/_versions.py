"""The one gate before we take the private wrappers of xarray, and the layers of Dask, to mean what they did.

`_xarray` and `_dask` translate those into reads of our own. Another version may give them another meaning under the
same names, which no error would show. So such a version runs its own wrappers and tasks, above the engine's reader
(see `_backend`). Zarr needs no gate, since the engine reads its format and takes only a store's place from it. Checks
that can only refuse a job, as in `_replaced`, `_remote` and `_digest`, are not gated either.
"""

import re
import sys

from .._errors import warn

# The oldest and newest series with which the tests pass. To extend one, change it here and in the
# `test` extra of pyproject.toml, and run `make test-versions`. See journal/unknown-versions.md.
TESTED = {"xarray": ((2025, 7), (2026, 12)), "dask": ((2025, 7), (2027, 1))}


def is_tested(package: str) -> bool:
    """One that is not imported has made none of the script's arrays."""
    if package not in sys.modules:
        return True
    release = re.fullmatch(r"(\d+)\.(\d+)\.\d+", getattr(sys.modules[package], "__version__", ""))
    oldest, newest = TESTED[package]
    return release is not None and oldest <= (int(release[1]), int(release[2])) <= newest


def untested() -> str | None:
    """Names a package whose private parts must not be trusted."""
    for package, (oldest, newest) in TESTED.items():
        if not is_tested(package):
            return (f"Blockwork was not tested with {package} {getattr(sys.modules[package], '__version__', '')}, but "
                    f"only with {oldest[0]}.{oldest[1]} to {newest[0]}.{newest[1]}")
    return None


def warn_if_untested() -> None:
    if reason := untested():
        warn(f"{reason}. So the census has xarray decode its input, which gives the same answer more slowly")
