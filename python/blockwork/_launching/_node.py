"""A script that `blockwork node` or `blockwork slurm` has started, as one machine of its jobs."""

import json
import os
import pickle
import sys
from collections.abc import Callable
from typing import TypeVar

from .. import _engine
from .._errors import BadInput

T = TypeVar("T")

HANDOVER_VARIABLE = "BLOCKWORK_HANDOVER"  # how those commands describe the machine to the script
_is_claimed = False


def shared_name() -> str | None:
    """A text that is the same on all machines of the present job. None unless they are separate machines."""
    node = json.loads(os.environ.get(HANDOVER_VARIABLE, "{}")).get("node")
    if not node:
        return None
    # Under Slurm each job has a key of its own, and the directory may be moved.
    return repr(("" if node["is_slurms"] else node["ledger"]["dir"], node["ledger"]["key"]))


def claim() -> None:
    """Call before a job starts. A node without --jobs-dir has only one ledger, so a second call raises."""
    global _is_claimed
    if _engine.takes_turns() or not shared_name():
        return
    if _is_claimed:
        raise BadInput("under blockwork node a program runs one job: to run several, give each node the same "
                       "--jobs-dir, which all machines share")
    _is_claimed = True


def run_command_as_job(identity: Callable[[], str], outputs: list[str], run: Callable[[], T | None]) -> T:
    """Makes a job that another process runs the script's next, and returns as `Job.run` does.

    Args:
        identity: gives what decides the result.
        outputs: the paths that it writes, in the order of its plan.
        run: starts that process, and returns the result, or None if another machine got it.
    """
    claim()
    if not _engine.takes_turns():
        result = run()
        return sys.exit(0) if result is None else result
    results = []

    def run_here() -> bytes | None:
        results.append(result := run())
        return None if result is None else pickle.dumps(result)

    saved = _engine.take_turn(identity(), outputs, run_here)
    return results[-1] if saved is None else pickle.loads(saved)
