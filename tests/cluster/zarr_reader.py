"""Reads what a job has written as Zarr, where the zarr package is not installed."""

import ctypes
import json

import numpy as np


def read_zarr_array(folder):
    """Zarr 3 with Blosc. Unlike Zarr's own reader, it does not take a missing chunk for fill values."""
    about = json.loads((folder / "zarr.json").read_text())
    shape, chunk = about["shape"], about["chunk_grid"]["configuration"]["chunk_shape"]
    counts = [-(-length // step) for length, step in zip(shape, chunk)]
    whole = np.empty([count * step for count, step in zip(counts, chunk)], about["data_type"])
    values = np.empty(chunk, whole.dtype)
    separator = about["chunk_key_encoding"]["configuration"]["separator"]
    prefix = {"default": ["c"], "v2": []}[about["chunk_key_encoding"]["name"]]
    decompress = ctypes.CDLL("libblosc.so.1").blosc_decompress_ctx
    for position in np.ndindex(*counts):
        stored = (folder / separator.join([*prefix, *map(str, position)])).read_bytes()
        size = decompress(stored, ctypes.c_void_p(values.ctypes.data), ctypes.c_size_t(values.nbytes), 1)
        assert size == values.nbytes
        whole[tuple(slice(i * step, (i + 1) * step) for i, step in zip(position, chunk))] = values
    return whole[tuple(map(slice, shape))]
