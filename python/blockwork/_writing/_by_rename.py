"""Files of the analyst's own that appear whole or not at all."""

import os
from collections.abc import Callable

from .. import _engine


def write_by_rename(path: str | os.PathLike[str], write: Callable[[str], object]) -> None:
    """Writes a file so that it appears whole, and on disk, or not at all.

    Use it in the `finish` of `Job.run`. A machine that has stalled there, and has been replaced by another, then
    raises `JobFailed` when it wakes, and leaves the other's file alone.

    Args:
        path: the file to make or replace. Your own symbolic link is followed; another account's, a pipe or a device
            is refused.
        write: is given the path of an empty temporary file of the same name, which it fills and closes. If it raises
            an exception, `path` stays as it was.

    Example:
        >>> import numpy as np, blockwork as bw
        >>> bw.write_by_rename("squares.npy", lambda temporary: np.save(temporary, np.arange(4) ** 2))
        >>> np.load("squares.npy")
        array([0, 1, 4, 9])
    """
    _engine.write_by_rename(os.fspath(path), write)
