"""How a pool's machines agree whether to ask the client for values, or to begin the job; see `ModuleState`.

They must never do both. The client answers by sending the job anew, and its input may be readable only once.
"""

import contextlib
import os
import pickle
from pathlib import Path
from typing import Any


def agree(logs: Path, lacking: set[Any]) -> set[Any]:
    """The places for which all machines ask: those that the first one to come here lacked. If none, they begin."""
    (draft := logs / f"{os.urandom(16).hex()}.draft").write_bytes(pickle.dumps(lacking))
    with contextlib.suppress(FileExistsError):
        os.link(draft, logs / "asked")
    draft.unlink()
    return pickle.loads((logs / "asked").read_bytes())
