"""What `Job.run` returns."""

from typing import Any, TypeVar

import numpy as np

from .._launching import _notebook
from ._block import Answer, Merged
from ._grid import Grid

T = TypeVar("T")


class Result:
    """A complete answer, and how the run went."""

    def __init__(self, grid: Grid, result: Any, identity: str, fingerprint: bytes = b"") -> None:
        self._grid = grid
        self._identity = identity  # for the fingerprint of a later job whose callbacks use this result
        self._fingerprint = fingerprint  # which a resume keeps, of a job that has a loose identity
        self._result = result
        self.read_seconds: float = result.read_seconds
        self.schedules: list[list[int]] = result.schedules
        self.commits: int = result.commits
        self.recoveries: int = result.recoveries
        self.blocks_moved: int = result.blocks_moved
        self.notes: dict[str, str | int | float] = {}
        """The script's own fields for the outcome that --json prints; set them in `finish`."""

    def __repr__(self) -> str:
        return _notebook.listing("blockwork.Result: read its values with get()", self._summary())

    def _repr_html_(self) -> str:
        return _notebook.table("blockwork.Result: read its values with get()", self._summary())

    def _summary(self) -> list[tuple[str, Any]]:
        return [("blocks", f"{self._grid.block_count:,}"), ("reading", f"{self.read_seconds:.2f} s"),
                ("commits", self.commits), ("recoveries", self.recoveries), ("blocks moved", self.blocks_moved),
                *self.notes.items()]

    def get(self, merged: Merged[T] | Answer[T]) -> T:
        """The last result of a merge, a gathered list, or the answer of one of the library's steps."""
        if isinstance(merged, Answer):
            if merged._grid is not self._grid:
                raise LookupError("that answer is another job's; read it from that job's result")
            return merged._read(self._result)
        return merged._value(self._grid, self._result, writable=True)


def printable(note: Any) -> str | int | float:
    """A note as JSON can hold it. The job's work is done by now, so no note is worth failing it."""
    plain = note.item() if isinstance(note, (np.generic, np.ndarray)) and note.size == 1 else note
    return plain if isinstance(plain, (int, float)) else str(plain)
