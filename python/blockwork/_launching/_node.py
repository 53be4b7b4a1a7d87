"""A script that `blockwork node` or `blockwork slurm` has started, as one machine of its jobs."""

import json
import os
from typing import Any

from .. import _engine
from .._errors import BadInput

HANDOVER_VARIABLE = "BLOCKWORK_HANDOVER"  # how those commands describe the machine to the script
_is_claimed = False


def options() -> dict[str, Any] | None:
    """As bw::NodeOptions, if this is one of separate machines."""
    return json.loads(os.environ.get(HANDOVER_VARIABLE, "{}")).get("node")


def shared_name() -> str | None:
    """A text that is the same on all machines of the present job. None unless they are separate machines."""
    if not (node := options()):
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
