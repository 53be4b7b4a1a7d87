"""A census with a list of values for `sigma` or `threshold` has its outputs once for each."""

import os
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

if TYPE_CHECKING:
    import pandas


def _option(options: Mapping[str, Any]) -> str:
    return "sigma" if options.get("threshold") is None else "threshold"


def listed(options: Mapping[str, Any]) -> dict[str, list[Any]]:
    """The option that decides, with its values, if it was given a list of them."""
    name = _option(options)
    values = options.get(name)
    if isinstance(values, str) and "," in values:
        return {name: [word.strip() for word in values.split(",")]}
    return {name: list(values)} if values is not None and np.ndim(values) == 1 else {}


def marks(options: Mapping[str, Any]) -> str:
    """What a path must contain."""
    return "".join(f"{{{name}}}" for name in listed(options))


def paths(options: Mapping[str, Any], *patterns: str | os.PathLike | None) -> list[str]:
    """Those that the census writes, as in `paths_for` in apps/census/atlas_options.cpp."""
    name = _option(options)
    values = listed(options).get(name, [0.2 if options.get(name) is None else options[name]])
    return [os.path.expanduser(pattern).replace(f"{{{name}}}", str(value))
            for pattern in patterns if pattern for value in values]


def joined(options: Mapping[str, Any], catalogs: list["pandas.DataFrame"]) -> "pandas.DataFrame":
    import pandas

    for name, values in listed(options).items():
        parts = [catalog.assign(**{name: float(value)}) for catalog, value in zip(catalogs, values)]
        # An empty one would make its columns those of objects.
        return pandas.concat([part for part in parts if len(part)] or parts[:1], ignore_index=True).astype(
            {"polarity": "category"})
    return catalogs[0]
