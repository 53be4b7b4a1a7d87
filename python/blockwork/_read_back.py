"""Opens what a job has written, in a folder or in an object store."""

import atexit
import os
import shutil
import tempfile
from typing import TYPE_CHECKING, Any

from . import _engine
from ._errors import JobFailed

if TYPE_CHECKING:
    import xarray

_STEP_BYTES = 64 << 20


def local_copy(path: str, folder: str) -> str:
    """Downloads a single object into `folder`. A file stays where it is."""
    if "://" not in path:
        return path
    with open(os.path.join(folder, os.path.basename(path)), "wb") as file:
        size = 1
        while file.tell() < size:
            if (excerpt := _engine.read_excerpt(path, file.tell(), _STEP_BYTES)) is None:
                raise JobFailed(f"{path} has been removed")
            file.write(excerpt[0])
            size = excerpt[1]
    return file.name


def open_dataset(path: str, **options: Any) -> "xarray.Dataset":
    """Lazily. A NetCDF file in an object store is first copied to this machine, until the program ends."""
    import xarray

    is_store = (path := path.rstrip("/")).endswith(".zarr")
    if is_store:
        from ._output_stores import open_store  # Zarr is imported only when it is needed

        dataset = xarray.open_dataset(open_store(path), engine="zarr", **options)
    elif "://" not in path:
        dataset = xarray.open_dataset(path, **options)
    else:
        atexit.register(shutil.rmtree, folder := tempfile.mkdtemp(prefix="blockwork-output-"), ignore_errors=True)
        dataset = xarray.open_dataset(local_copy(path, folder), **options)
    for variable in dataset.variables.values() if "://" in path else ():
        variable.encoding["source"] = path
    return dataset
