"""Says what a reader has got from an object of a Zarr store, in a text that stays the same as the store grows.

A part of an object is a kind and its arguments, such as `["rows", 3, metadata]`. It can be saved, and read again later.
"""

import contextlib
import dataclasses
import hashlib
import json
import os
import re
from typing import Any

from ._stamps import ATTRIBUTES_OF_CELLS

Part = list[Any]


def _meaning(node: dict[str, Any]) -> dict[str, Any]:
    """Of an array's metadata, what says how its stored numbers are to be read."""
    attributes = node.get("attributes") or {}
    return {name: value for name, value in node.items() if name not in ("shape", "attributes")} | {
        "attributes": {name: attributes[name] for name in ATTRIBUTES_OF_CELLS if name in attributes}}


def nodes_in(key: str, value: Any) -> dict[str, dict[str, Any]]:
    """What a document says of each array, by the array's path from the document's folder."""
    name = os.path.basename(key)
    try:
        document = {} if value is None else json.loads(value.to_bytes())
        if name == ".zmetadata":
            found: dict[str, dict[str, Any]] = {}
            for path, one in document.get("metadata", {}).items():
                found.setdefault(os.path.dirname(path), {}).update(
                    {"attributes": one} if path.endswith(".zattrs") else one)
            return found
        if document.get("consolidated_metadata"):
            return dict(document["consolidated_metadata"]["metadata"])
    except (AttributeError, KeyError, TypeError, ValueError):  # Zarr will say what is wrong
        return {}
    return {"": {"attributes": document}} if name == ".zattrs" else {"": document} if "shape" in document else {}


def _chunk_shape(node: dict[str, Any]) -> list[int]:
    return node.get("chunks") or node.get("chunk_grid", {}).get("configuration", {}).get("chunk_shape") or []


def part_of_chunk(name: str, nodes: list[dict[str, Any]], byte_range: Any) -> Part:
    """`name` is its key within the array. One that reaches past the array's end is written again by each append, so
    only its rows before that end count."""
    if byte_range is not None:
        return ["range", type(byte_range).__name__, dataclasses.asdict(byte_range)]
    node = max(filter(_chunk_shape, nodes), key=lambda one: one["shape"][0], default=None)
    if node and (index := re.search(r"\d+", name)):
        rows_in_chunk = _chunk_shape(node)[0]
        if 0 < (rows := node["shape"][0] - int(index[0]) * rows_in_chunk) < rows_in_chunk:
            return ["rows", rows, _meaning(node) | {"attributes": {}}]
    return ["bytes"]


def range_of(part: Part) -> Any:
    import zarr.abc.store

    return getattr(zarr.abc.store, part[1])(**part[2]) if part[0] == "range" else None


async def _first_rows(value: Any, rows: int, node: dict[str, Any]) -> bytes:
    import zarr

    shape, objects = [rows, *_chunk_shape(node)[1:]], {}
    array = zarr.AsyncArray(node | {"shape": shape}, zarr.storage.StorePath(zarr.storage.MemoryStore(objects)))
    if value is not None:
        objects[array.metadata.encode_chunk_key((0,) * len(shape))] = value
    cells = await array.getitem(...)
    return repr(cells.tolist()).encode() if cells.dtype.hasobject else cells.tobytes()


def digest_of_node(node: dict[str, Any]) -> str:
    return hashlib.sha256(json.dumps(_meaning(node), sort_keys=True).encode()).hexdigest()[:32]


async def digest_of(key: str, part: Part, value: Any) -> str:
    """`value` is what the store has given for that part, or None."""
    if part[0] == "node":
        return digest_of_node(nodes_in(key, value).get(part[1], {}))
    if part[0] == "rows":
        with contextlib.suppress(Exception):  # each codec has errors of its own. All the bytes then count.
            return hashlib.sha256(await _first_rows(value, *part[1:])).hexdigest()[:32]
    return "absent" if value is None else hashlib.sha256(value.to_bytes()).hexdigest()[:32]
