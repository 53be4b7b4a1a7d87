"""A remote store may grow while callbacks open it, if none of them reads a row that another could not yet see.

A worker notes each array's length along each axis, and how far each selection reaches. Both are kept as names in
`TaskFiles`, under the array's metadata, so they outlive a host and do not count if the job itself resizes the array.
"""

import os
import re
import traceback
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from ._errors import BadInput
from ._task_files import TaskFiles

_NOTE = re.compile(r"(?P<document>.*)/<(?P<kind>length|later|reach) (?P<axis>\d+) (?P<rows>\d+)>")


def is_note(path: str) -> bool:
    return bool(_NOTE.fullmatch(path))


def _note(files: TaskFiles, kind: str, array: str, zarr_format: int, rows_by_axis: Iterable[int]) -> None:
    document = os.path.join(array, ".zarray" if zarr_format == 2 else "zarr.json")
    for axis, rows in enumerate(rows_by_axis):
        files.note_remote(f"{document}/<{kind} {axis} {rows}>", "")


def _holds_labels(array: Any) -> bool:
    """Dates, their bounds and other labels are read to their end just to find a day, as xarray does on opening."""
    name, attributes = os.path.basename(array.path), array.metadata.attributes
    dimensions = getattr(array.metadata, "dimension_names", None) or attributes.get("_ARRAY_DIMENSIONS") or ()
    return (array.dtype.kind not in "biufc" or "since" in str(attributes.get("units")) or array.shape[1:] == (2,)
            or array.ndim == 1 and (name in dimensions or bool(re.search("time|date|day", name.lower()))))


def _ends_of(indexer: Any) -> Iterator[tuple[int, int]]:
    """The first and last row that it selects along each axis, or -1."""
    for one in indexer.dim_indexers if hasattr(indexer, "dim_indexers") else indexer.selection:
        if hasattr(one, "step"):
            rows: Any = range(one.start, one.stop, one.step)
        else:
            rows = np.ravel(getattr(one, "dim_sel", one))
            rows = np.flatnonzero(rows) if rows.dtype == bool else np.sort(rows)
        yield (int(rows[0]), int(rows[-1])) if len(rows) else (-1, -1)


def note_selection(files: TaskFiles, root: str, array: Any, indexer: Any) -> None:
    """Call it on the thread that selects. Dask reads a whole chunk of its own for one row, so only the first counts."""
    if not _holds_labels(array):
        is_by_dask = any(str(frame.f_globals.get("__name__")).startswith("dask.array.")
                         for frame, _ in traceback.walk_stack(None))
        where = os.path.normpath(f"{root}/{array.path}"), array.metadata.zarr_format
        _note(files, "length", *where, array.shape)
        _note(files, "reach", *where, [1 + (first if is_by_dask else last) for first, last in _ends_of(indexer)])


def note_later(files: TaskFiles, array: str, node: dict[str, Any]) -> None:
    """`node` is the array's metadata once all has been read."""
    _note(files, "later", array, node.get("zarr_format", 3), node.get("shape") or ())


def _past(lengths: Iterable[str], paths: Iterable[str], kinds: set[str]) -> tuple[str, ...]:
    most: dict[tuple[str, ...], int] = {}
    for note in filter(None, map(_NOTE.fullmatch, paths)):
        if note["kind"] in kinds:
            key = note.group("document", "axis")
            most[key] = max(int(note["rows"]), most.get(key, 0))
    return tuple(sorted(note[0] for note in filter(None, map(_NOTE.fullmatch, lengths)) if note["kind"] == "length"
                        and int(note["rows"]) < most.get(note.group("document", "axis"), 0)))


def outgrown(files: TaskFiles) -> tuple[str, ...]:
    """The lengths that this host has seen, and that an array has since exceeded. Other hosts need to hear no others."""
    return _past(paths := files.paths_of_host(), paths, {"length", "later"})


def overreached(files: TaskFiles, lengths: tuple[str, ...]) -> tuple[str, ...]:
    """Those of the lengths that any host has seen, past which this one has read."""
    return lengths and _past(lengths, files.paths_of_host(), {"reach"})


def refuse_if_overreached(path: str) -> None:
    if note := _NOTE.fullmatch(path):
        name = re.sub(r"^/(\w+):/", r"\1://", os.path.dirname(note["document"]))
        raise BadInput(f"{name} changed while it was in use: one callback saw a length of {note['rows']}, and another "
                       "read past that. Select fixed days, or open the store in the script, and start a new job")
