"""Has the engine read an array of Icechunk, whose manifests say where its chunks are.

Only a session's pickle tells where its repository is. Whatever is not recognised there is left to Icechunk.
"""

import json
import math
import os
from typing import Any

from .. import _engine
from . import _urls
from ._lazy import require

# The version of every chunk is looked up before the job, however few of them it reads.
_MAX_LOCAL_CHUNKS, _MAX_REMOTE_CHUNKS = 500_000, 20_000


def is_of_icechunk(array: Any) -> bool:
    return type(getattr(array, "store", None)).__name__ == "IcechunkStore"


def _root_of(storage: dict[str, Any]) -> str:
    if storage["type"] == "ObjectStorage":
        require(storage["backend"]["object_store_provider_type"] == "local_file_system_object_store_provider")
        return os.path.abspath(storage["backend"]["path"])
    require(storage["type"] == "S3Storage" and not storage["extra_read_headers"])
    region, endpoint, is_anonymous, _, _, _, is_paid_by_requester = storage["config"]
    kind, *keys = storage["credentials"]
    require(kind in ("static", "from_env", "anonymous") and not is_paid_by_requester)
    options = {"region": region, "endpoint": endpoint, "anon": is_anonymous or kind == "anonymous"}
    return _urls._s3_url(f"{storage['bucket']}/{storage['prefix']}".rstrip("/"),
                         options | dict(zip(("key", "secret", "token"), keys)))


def references_of_icechunk(array: Any) -> str:
    """As kerchunk's JSON. Raises one of NOT_RECOGNISED if only Icechunk can read the array."""
    session = array.store.session
    require(session.read_only and array.path and not array.shards)
    root = _root_of(json.loads(_engine.storage_of_icechunk(session._session.as_bytes())))
    require(math.prod(array.cdata_shape) <= (_MAX_REMOTE_CHUNKS if "://" in root else _MAX_LOCAL_CHUNKS))
    return str(_engine.references_of_icechunk(root, session.snapshot_id, f"/{array.path}"))
