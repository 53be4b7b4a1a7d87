"""A script that `blockwork node` has started, as one machine of a job."""

import json
import os

from ._errors import BadInput

HANDOVER_VARIABLE = "BLOCKWORK_HANDOVER"
_is_claimed = False


def claim() -> str | None:
    """Call before a job starts. Under `blockwork node`, returns a text that is the same on all of the
    job's machines, and raises BadInput the second time: the ledger is the first job's."""
    global _is_claimed
    node = json.loads(os.environ.get(HANDOVER_VARIABLE, "{}")).get("node")
    if not node:
        return None
    if _is_claimed:
        raise BadInput("under blockwork node or slurm a program runs one job: declare all the steps "
                       "in it, or start the program once for each job")
    _is_claimed = True
    return repr((node["ledger"]["dir"], node["ledger"]["key"]))
