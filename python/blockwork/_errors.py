import itertools
import os
import sys
import traceback
import warnings
from types import TracebackType

from . import _engine

_LONGEST_REPORT_CHARS = 16_000  # it is kept in the ledger, which is small


class BadInput(ValueError):
    """A bad option, plan or input file. Ends a script with status 2, also from a callback."""

    __module__ = "blockwork"


class JobFailed(RuntimeError):
    """The job ended without an answer. Ends a script with status 1."""

    __module__ = "blockwork"


def warn(message: str) -> None:
    """Of arguments that have a meaning, but seldom the one intended. The warning points at the analyst's line."""
    ours, frame, level = os.path.dirname(__file__) + os.sep, sys._getframe(), 1
    while frame.f_back and frame.f_code.co_filename.startswith(ours):
        frame, level = frame.f_back, level + 1
    warnings.warn(message, stacklevel=level)


def describe(error: BaseException, frames: TracebackType | None) -> str:
    """A callback's exception in one line, and then its traceback without our own frames."""
    report = traceback.TracebackException(type(error), error, frames)
    ours = os.path.dirname(__file__) + os.sep
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(ours)]
    summary = f"{type(error).__name__}: {error}".splitlines()[0][:500]
    details = "".join(report.format()).rstrip()[-_LONGEST_REPORT_CHARS:]
    return _encodable(f"{summary}\n{details}" if report.stack else details)


def message_of(error: BadInput) -> str:
    return _encodable(str(error)[:_LONGEST_REPORT_CHARS])


def _encodable(text: str) -> str:
    """The name of a file may hold bytes that are not UTF-8."""
    return text.encode(errors="backslashreplace").decode()


def _lines_of_script(frames: TracebackType | None) -> str:
    """Those that led to the call which has failed."""
    ours = os.path.dirname(__file__) + os.sep
    theirs = itertools.takewhile(lambda frame: not frame.filename.startswith(ours), traceback.extract_tb(frames))
    return "".join(traceback.format_list([(one.filename, one.lineno or 0, one.name, one.line) for one in theirs]))


def _exit_plainly(kind, error, frames, otherwise=sys.excepthook):
    """Shows the script's own lines above an uncaught failure. The library's frames would add nothing."""
    if not isinstance(error, (BadInput, JobFailed)) or sys.flags.inspect or hasattr(sys, "ps1"):
        otherwise(kind, error, frames)
        return _engine.report_failed_start(_encodable(f"{kind.__name__}: {error}"))
    print(f"{_lines_of_script(frames)}blockwork: {error}", file=sys.stderr)
    _engine.report_failed_start(_encodable(str(error)))
    sys.exit(2 if isinstance(error, BadInput) else 1)


sys.excepthook = _exit_plainly
