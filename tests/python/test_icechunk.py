"""The engine reads an Icechunk snapshot by its manifests, and leaves to Icechunk what it does not know."""

import os
from pathlib import Path

import icechunk
import numpy as np
import pytest
import xarray as xr
import zarr

import blockwork as bw
from blockwork._reading import _reader_process

CELLS = np.random.default_rng(0).random((12, 20, 30), dtype="f4")


@pytest.fixture(autouse=True)
def in_its_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def without_readers(monkeypatch):
    monkeypatch.setattr(_reader_process.ReaderProcess, "_start", lambda _: pytest.fail("Icechunk was asked to read"))


def history(storage):
    """Its manifests are split, and a later commit has replaced, inlined and deleted some chunks."""
    split = icechunk.ManifestSplittingConfig.from_dict(
        {icechunk.ManifestSplitCondition.AnyArray(): {icechunk.ManifestSplitDimCondition.Axis(0): 5}})
    repository = icechunk.Repository.create(
        storage, icechunk.RepositoryConfig(manifest=icechunk.ManifestConfig(splitting=split)))
    session = repository.writable_session("main")
    xr.Dataset({name: (("time", "y", "x"), sign * CELLS) for name, sign in (("u", 1), ("v", -1))},
               {"time": np.arange(12)}).to_zarr(session.store, group="sea", consolidated=False,
                                                encoding=dict.fromkeys("uv", {"chunks": (1, 16, 30)}))
    first = session.commit("first")
    session = repository.writable_session("main")
    u = zarr.open_array(session.store, path="sea/u")
    u[2], u[6], u[11] = CELLS[3], 7, np.nan
    session.commit("second")
    return repository, first


def opened(session):
    return xr.open_zarr(session.store, group="sea", consolidated=False)


def check(repository, first):
    for session in repository.readonly_session(snapshot_id=first), repository.readonly_session("main"):
        u = opened(session).u.rename(time="day")
        np.testing.assert_array_equal(bw.reduce(u, "max", "x", processes=2), u.max("x"))


def test_each_snapshot_gives_its_own_cells(without_readers):
    check(*history(icechunk.local_filesystem_storage("ice")))


def test_a_repository_in_a_bucket_is_read_with_its_own_keys(s3, monkeypatch, without_readers):
    keys = dict(access_key_id=os.environ["AWS_ACCESS_KEY_ID"], secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "of another server")
    check(*history(icechunk.s3_storage(bucket="bucket", prefix="a/b", endpoint_url=s3.endpoint, region="us-east-1",
                                       allow_http=True, force_path_style=True, **keys)))


def test_a_lost_chunk_is_no_fill_value():
    repository, first = history(icechunk.local_filesystem_storage("ice"))
    sea = opened(repository.readonly_session(snapshot_id=first))
    for chunk in Path("ice/chunks").iterdir():
        chunk.unlink()
    with pytest.raises((bw.BadInput, bw.JobFailed)):
        bw.reduce(sea.u, "max", "x", processes=1)


def test_virtual_chunks_are_left_to_icechunk(tmp_path):
    (tmp_path / "cells").write_bytes(CELLS.tobytes())
    config, prefix = icechunk.RepositoryConfig(), f"file://{tmp_path}/"
    container = icechunk.VirtualChunkContainer(prefix, icechunk.local_filesystem_store(tmp_path))
    config.set_virtual_chunk_container(container)
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage("ice"), config,
                                            authorize_virtual_chunk_access={prefix: None})
    session = repository.writable_session("main")
    zarr.create_array(session.store, name="sea/u", shape=CELLS.shape, chunks=CELLS.shape, dtype="f4", compressors=None,
                      dimension_names=("time", "y", "x"))
    session.store.set_virtual_ref("sea/u/c/0/0/0", prefix + "cells", offset=0, length=CELLS.nbytes)
    session.commit("virtual")
    u = opened(repository.readonly_session("main")).u
    np.testing.assert_array_equal(bw.reduce(u, "max", "x", processes=1), CELLS.max(axis=2))
