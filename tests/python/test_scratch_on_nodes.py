"""Callbacks on separate machines fill an array on disk that others read, which they may if it is named as scratch."""

import os

import numpy as np
import xarray as xr
from scripts import start_nodes, write


FILLED_BY_ONE_BLOCK = """
import zarr

def store(array, block, value):
    if block.id == 0:
        array[:] = value
    return 0

rows = zarr.open_array("rows.zarr")
job = bw.Job(cells=2, blocks=2)
job.leave_out_of_fingerprint("rows")
job.load(lambda: 0, rereadable=True)
for value in 1, 2:
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block, value=value: store(rows, block, value), max)
    job.merge(lambda state: 0, max)
    total = job.merge(lambda state: int(np.asarray(rows).sum()), lambda a, b: a + b)
print(job.run().get(total))
"""


def test_one_machine_may_fill_an_array_that_another_only_reads(jobs):
    write(jobs, FILLED_BY_ONE_BLOCK)
    xr.Dataset({"rows": ("x", np.zeros(10))}).to_zarr(jobs.folder / "a.zarr", consolidated=False)
    os.rename(jobs.folder / "a.zarr/rows", jobs.folder / "rows.zarr")
    nodes = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert {node.stdout for node in nodes} - {""} == {"40\n"}


EMPTIED_BY_EACH_BLOCK = """
import zarr

def empty(array, block):
    if array[block.id]:
        array[block.id] = 0
    return 0

rows = zarr.open_array("rows.zarr")
job = bw.Job(cells=2, blocks=2)
job.leave_out_of_fingerprint("rows")
job.load(lambda: 0)
job.merge(lambda state: 0, max)
job.merge(lambda state, block: empty(rows, block), max)
job.merge(lambda state: 0, max)
total = job.merge(lambda state: int(np.asarray(rows).sum()), max)
print(job.run().get(total))
"""


def test_or_set_a_chunk_of_it_to_the_fill_value(jobs):
    write(jobs, EMPTIED_BY_EACH_BLOCK)
    xr.Dataset({"rows": ("x", np.ones(3, int))}).chunk(x=1).to_zarr(jobs.folder / "a.zarr", consolidated=False)
    os.rename(jobs.folder / "a.zarr/rows", jobs.folder / "rows.zarr")
    nodes = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert {node.stdout for node in nodes} - {""} == {"1\n"}


CHANGED_BESIDE_THE_FILLED_CHUNK = """
import os, zarr

def store(array, block):
    if block.id == 0:
        array[0] = 2
    return 0

def read(state, block):
    return int(np.asarray(rows).sum()) if block.id == 1 else 0

rows = zarr.open_array("rows.zarr")
job = bw.Job(cells=2, blocks=2)
job.load(lambda: 0, rereadable=True)
job.merge(lambda state: 0, max)
job.merge(read, max)
job.merge(lambda state, block: store(rows, block), max)
job.merge(lambda state, block: block.id or os.system("cp rows.zarr/c/0 rows.zarr/c/1"), max)
job.merge(lambda state: 0, max)
job.merge(read, max)
job.run()
"""


def test_but_a_chunk_that_it_does_not_fill_may_not_change(jobs):
    write(jobs, CHANGED_BESIDE_THE_FILLED_CHUNK)
    xr.Dataset({"rows": ("x", np.zeros(2))}).chunk(x=1).to_zarr(jobs.folder / "a.zarr", consolidated=False)
    os.rename(jobs.folder / "a.zarr/rows", jobs.folder / "rows.zarr")
    nodes = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in nodes] == [2, 2], [node.stderr for node in nodes]
    assert "an input file has changed" in "".join(node.stderr for node in nodes)
