"""The directory of a call of the library. It stays only if the analyst named it, or if the job must be resumed."""

import contextlib
import os
import re
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

from . import _node, _options


def _last_call() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "blockwork", "last-call")


@contextlib.contextmanager
def passing_dir(options: Mapping[str, Any], announce: Callable[[str], Any],
                is_resumable: bool = True) -> Iterator[dict[str, Path]]:
    """Gives the run options to add to a call's own. If the call ends well, its logs replace those of the last call."""
    command_line = _options.from_command_line()
    is_chosen_elsewhere = options.get("dir") or command_line.dir or options.get("check") or command_line.check
    if is_chosen_elsewhere or _node.is_separate_machine() or not (path := _new_dir(is_resumable)):
        yield {}
        return
    if is_resumable and _node.HANDOVER_VARIABLE not in os.environ:  # a resumed job goes on in its old directory
        announce(f"the job's directory is {path}")
    try:
        yield {"dir": path}
        _keep_as_last(path)
    finally:
        if not is_resumable:
            shutil.rmtree(path, ignore_errors=True)
        with contextlib.suppress(OSError):
            path.rmdir()  # which succeeds only if no job began in it


def _new_dir(is_resumable: bool) -> Path | None:
    for parent in (os.curdir, None) if is_resumable else (None,):
        with contextlib.suppress(OSError):
            return Path(tempfile.mkdtemp(prefix=time.strftime("blockwork-%Y%m%d-"), dir=parent)).absolute()
    return None


def _keep_as_last(path: Path) -> None:
    """The answer is there by now, so nothing here is worth failing for. Another script may be doing the same."""
    with contextlib.suppress(OSError):
        for store in [entry for entry in path.iterdir() if re.fullmatch(r"m\d+", entry.name)]:
            shutil.rmtree(store)
        if any(path.iterdir()):
            (last := _last_call()).parent.mkdir(0o700, parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=last.parent, ignore_cleanup_errors=True) as scratch:
                shutil.move(path, new := Path(scratch, "new"))
                with contextlib.suppress(FileNotFoundError):
                    last.rename(Path(scratch, "old"))
                new.rename(last)
    shutil.rmtree(path, ignore_errors=True)
