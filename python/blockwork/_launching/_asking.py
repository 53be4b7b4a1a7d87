"""How a pool's machine asks the client for the values that it lacks; see `ModuleState`.

Other machines may have those values, and would go on without this one. So it leaves a note, and cancels the job.
"""

import json
import os
import pickle
from pathlib import Path
from typing import Any

from .. import _engine
from . import _node


def _name_of_note(end_of_payload: bytes) -> str:
    return f"{end_of_payload[-16:].hex()}.lacks"  # A payload ends in its checksum.


def ask(places: set[Any], payload: Path, logs: Path) -> None:
    """A machine that has come after the job was sent only drops out, since the others may have done much by now."""
    handover = json.loads(os.environ[_node.HANDOVER_VARIABLE])
    pool = handover["pool"]
    if Path(pool["dir"], "seats", handover["node"]["name"]).stat().st_mtime_ns > payload.stat().st_mtime_ns:
        return
    (draft := logs / f"{handover['node']['name']}.lacks.draft").write_bytes(pickle.dumps(places))
    draft.rename(logs / _name_of_note(payload.read_bytes()))
    _engine.cancel_on_pool(pool["dir"], pool["job"])


def asked_for(pool: str, payload: bytes) -> set[Any]:
    """The places that a machine has asked for in answer to this payload."""
    return {place for note in Path(pool).glob(f"jobs/*/logs/{_name_of_note(payload)}")
            for place in pickle.loads(note.read_bytes())}
