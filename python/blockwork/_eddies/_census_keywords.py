"""Between the keywords of `census` and the options of the command, whose parser checks both."""

import contextlib
import functools
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput, JobFailed
from .._writing import _outputs

OUTPUTS = "output", "labels", "links", "map"

_FLAGS = ("append", "zero-is-land", "land-is-marked", "ignore-dates", "ignore-valid-range", "apply-valid-range",
          "measure-by-index", "fold-is-edge")
_CHOICES = {"stagger": "none|after|before", "components": "grid|east|falling-rows|falling-columns",
            "leading": "time|depth"}


@functools.cache
def _names() -> list[str]:
    return _engine.Census.option_names()


def split(keywords: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """The census's own, in the forms that `as_words` takes; and the run options."""
    own = {name: value for name, value in keywords.items() if name.replace("_", "-") in _names()}
    others = {name: value for name, value in keywords.items() if name not in own}
    # The library's other calls take DataArrays and the names of dimensions, so those are the likely mistakes.
    if arrays := [name for name, value in own.items() if hasattr(value, "dims") and np.ndim(value) > 0]:
        raise BadInput(f"`{arrays[0]}` is the name of a variable, and not the variable, as in "
                       'census(dataset, u="ugos", v="vgos")')
    if isinstance(own.get("blocks"), Mapping):
        raise BadInput("the census's `blocks` are four counts, along time, depth, y and x, as in (8, 1, 2, 2)")
    own |= {name: list(value) for name, value in own.items() if isinstance(value, np.ndarray) and value.ndim == 1}
    own |= {name: _outputs.absolute(own[name]) for name in OUTPUTS if isinstance(own.get(name) or None,
                                                                                 (str, os.PathLike))}
    if isinstance(own.get("measure"), str):
        own["measure"] = [own["measure"]]
    return own | selection(own) | cutoffs(own), others


def selection(options: Mapping[str, Any]) -> dict[str, str | None]:
    """`select` as the command takes it, if it was given as a mapping."""
    if not isinstance(ranges := options.get("select"), Mapping):
        return {}
    return {"select": ",".join(f"{axis}={_range_text(axis, ends)}" for axis, ends in ranges.items()) or None}


def take_stated_units(own: dict[str, Any]) -> dict[str, str]:
    """Those of `measure={"sst": "degC", "so": None}`, of which it leaves only the names."""
    if not isinstance(given := own.get("measure"), Mapping):
        return {}
    if not all(units is None or (isinstance(units, str) and units.strip()) for units in given.values()):
        raise BadInput('the census\'s `measure` takes the names of variables, or a unit or None for each, as in '
                       '{"sst": "degC"}. To measure another array, assign it to the Dataset')
    own["measure"] = list(given)
    return {name: units for name, units in given.items() if units}


def _range_text(axis: str, ends: Any) -> str:
    if isinstance(ends, slice) and ends.step is None:
        ends = ends.start, ends.stop
    if isinstance(ends, slice) or (np.ndim(ends) > 0 and len(ends) != 2):
        raise BadInput(f"`select` takes a pair, or a slice without a step, and {axis} has {ends!r}")
    if np.ndim(ends) == 0:
        return ends.isoformat() if hasattr(ends, "isoformat") else "" if ends is None else str(ends)
    return ":".join(_range_text(axis, np.asarray(end)[()] if hasattr(end, "dims") else end) for end in ends)


def cutoffs(options: Mapping[str, Any]) -> dict[str, list[Any]]:
    """The one of `sigma` and `threshold` that decides, with its values, if it was given a list of them."""
    name = "sigma" if options.get("threshold") is None else "threshold"
    values = options.get(name)
    if isinstance(values, str) and "," in values:
        return {name: [word.strip() for word in values.split(",")]}
    return {name: list(values)} if values is not None and np.ndim(values) == 1 else {}


def with_keywords(message: str, names: Sequence[str] = ()) -> str:
    """Turns `--stagger after` into `stagger="after"`, and so on. What is in quotes is the user's own text.
    `names` are the options of another command than the census."""
    def keyword(found: re.Match) -> str:
        if not (option := found["option"]):
            return found[0]
        name, rest = option.replace("-", "_"), found["rest"]
        if option in _FLAGS:
            return f"{name}=True{rest}"
        if option in _CHOICES and re.match(rf"[ =]({_CHOICES[option]})\b", rest):
            return f"{name}=" + re.sub(rf"(^|, | or )({_CHOICES[option]})\b", r'\1"\2"', rest[1:])
        if number := re.match(r"[ =](-?\d[\d.,e+-]*(?<=\d))(?!\w)", rest):
            return f"{name}={f'({number[1]})' if ',' in number[1] else number[1]}{rest[number.end():]}"
        if word := re.match(r"=([^\s;,]+)", rest):
            return f'{name}="{word[1]}"{rest[word.end():]}'
        return f"{name}={rest}" if not rest.startswith(":") else f"`{name}`{rest}"

    message = re.sub(r" \(see blockwork \w+ --help\)", "", message)
    message = re.sub(r" \(ignore_valid_range and [^)]*\)", "", message)
    message = re.sub(r"(?<= )--x (\S+) --y (\w+)", r'x="\1", y="\2"', message)
    return re.sub(rf"(?<!\w)'[^']*'(?!\w)|(?<![^\s(])--(?P<option>{'|'.join(names or _names())})(?![\w-]|\.\w)"
                  r"(?P<rest>(?:(?![\s(]--| ')[^;])*)", keyword, message)


@contextlib.contextmanager
def naming_keywords(names: Sequence[str] = ()) -> Iterator[None]:
    try:
        yield
    except (BadInput, JobFailed) as error:
        error.args = (with_keywords(str(error), names),)
        raise
