"""How the scripts reach a server of store.py."""
import hashlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/cluster"))

PORT = 7070
OUTPUTS = "s3://bucket/out/"


def serve(folder, host):
    from object_store import ObjectStore  # only here, so that machines without a store need no copy of it
    return ObjectStore(folder, host=host, port=PORT)


def client(host):
    from object_store import StoreClient
    return StoreClient(host, PORT)


def remove_outputs(store):
    for url in store.list(OUTPUTS):
        store.request("DELETE", url)


def describe_output(store, url):
    """A digest and a size, from the server's hashes. Zarr's metadata is left out, since it names the command."""
    objects = [(key.removeprefix(url), etag, size) for key, etag, size in store.objects(url)
               if not key.endswith("/zarr.json")]
    return dict(sha256=hashlib.sha256(repr(objects).encode()).hexdigest(), bytes=sum(size for *_, size in objects))
