"""Headers and chunk indexes that are unusual, damaged or still being written."""

import struct
import subprocess
import sys

import blockwork as bw
import h5py
import netCDF4
import numpy as np
import pytest
from test_datasets import assert_reads, numbers, refusal, write_netcdf

NEW = ("v110", "v110")


@pytest.fixture
def classic(tmp_path):
    """Writes two variables, and replaces some bytes of the file."""
    def write(old, new, records=False):
        path = tmp_path / "a.nc"
        with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
            file.createDimension("x", None if records else 2)
            file.createVariable("a", "i4", "x")[:] = 1, 2
            file.createVariable("v", "i4", "x").setncatts({"add_offset": 10., "add_offsex": 20.})
            file["v"][:] = 110, 210
        data = path.read_bytes()
        if isinstance(old, int):  # where a variable begins, counted from the end
            old, new = (struct.pack(">i", len(data) - back) for back in (old, new))
        assert data.count(old) == 1
        path.write_bytes(data.replace(old, new))
        return path

    return write


@pytest.mark.parametrize("old, new", [(b"\x0aadd_offset", b"\x0badd_offset"), (b"\0\1v", b"\0\2v")])
def test_a_classic_name_ends_at_a_nul(classic, old, new):
    assert bw.open(classic(old, new), "v").values.tolist() == [110, 210]


@pytest.mark.parametrize("change", [
    (8, 12), (16, 8), (12, 16, True), (12, 8, True), (b"\0\1a", b"\0\1v"), (b"add_offsex", b"add_offset")])
def test_classic_variables_that_overlap_or_share_a_name_are_refused(classic, change):
    assert "damaged in its header" in refusal(classic(*change))


def empty_object_in_the_heap(path):
    data = bytearray(write_netcdf(path, numbers()).read_bytes())
    first = data.index(b"GCOL") + 16
    data[first:first + 512] = bytes(512)
    path.write_bytes(data)


def cycle_of_groups(path):
    with h5py.File(path, "w") as file:
        file["v"] = numbers()
        group = file.create_group("group")
        group["again"] = group


@pytest.mark.parametrize("write", [empty_object_in_the_heap, cycle_of_groups])
def test_a_header_that_the_library_never_finishes_is_named(tmp_path, monkeypatch, write):
    write(tmp_path / "a.nc")
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "1")
    assert "its header" in refusal(tmp_path / "a.nc")


@pytest.mark.parametrize("script", [
    "import netCDF4; file = netCDF4.Dataset('a.nc', 'a')",
    "file = open('a.nc', 'r+b'); file.truncate(5000)",  # as halfway through a copy
])
def test_a_file_that_is_being_written_is_not_called_damaged(tmp_path, script):
    path = write_netcdf(tmp_path / "a.nc", numbers())
    with subprocess.Popen([sys.executable, "-uc", f"{script}; print(); input()"], cwd=tmp_path,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as writer:
        writer.stdout.readline()
        line = refusal(path)
    assert "open for writing" in line and "damaged" not in line.removeprefix(str(path))


def early():
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    return properties


# Fixed arrays, extensible arrays and B-trees, each large enough for pages or for inner nodes.
@pytest.mark.parametrize("maxshape", [None, (90, 70), (None, 70), (90, None), (None, None)], ids=str)
@pytest.mark.parametrize("how", [dict(), dict(compression="gzip"), dict(dcpl=True)], ids=str)
def test_the_newer_indexes_of_hdf5_with_many_chunks_and_gaps(tmp_path, maxshape, how):
    how = dict(dcpl=early()) if "dcpl" in how else how
    with h5py.File(tmp_path / "a.nc", "w", libver=NEW, userblock_size=512) as file:
        dataset = file.create_dataset("v", (83, 65), "f4", chunks=(1, 1), maxshape=maxshape, fillvalue=7, **how)
        for rows in slice(0, 9), slice(45, 83):
            dataset[rows, 3:] = numbers(shape=dataset.shape)[rows, 3:]
        expected = dataset[:]
    assert_reads(bw.open(tmp_path / "a.nc", "v"), expected)


def test_an_extensible_array_with_pages(tmp_path):
    starts = [0, 131_000, 140_000, 150_000, 299_000]
    with h5py.File(tmp_path / "a.nc", "w", libver=NEW) as file:
        dataset = file.create_dataset("v", (300_000,), "f4", chunks=(1,), maxshape=(None,), fillvalue=7)
        for start in starts:
            dataset[start:start + 900] = np.arange(start, start + 900)
        expected = dataset[:]
    np.testing.assert_array_equal(bw.open(tmp_path / "a.nc", "v").values, expected)


@pytest.mark.parametrize("maxshape, signature", [(None, b"FADB"), ((None, 4), b"EADB"), ((None, None), b"BTLF")])
def test_an_index_is_read_only_for_its_own_variable_and_is_checked(tmp_path, maxshape, signature):
    """So opening a file takes no longer for the chunks of other variables."""
    path = tmp_path / "a.nc"
    with h5py.File(path, "w", libver=NEW) as file:
        file.create_dataset("v", data=numbers(shape=(40, 4)), chunks=(1, 4), maxshape=maxshape)
        file["small"] = np.arange(3.)
    data = bytearray(path.read_bytes())
    data[data.index(signature) + 30] ^= 16
    path.write_bytes(data)
    assert bw.open(path, "small").values.tolist() == [0, 1, 2]
    assert "index of chunks is damaged" in refusal(path)


def write_stations(path, labels, time=0.):
    with h5py.File(path, "w", libver=("earliest", "v110")) as file:
        file["v"], file["time"], file["station"] = np.ones((1, len(labels))), [time], labels
        for axis, name in enumerate(["time", "station"]):
            file[name].make_scale(name)
            file["v"].dims[axis].attach_scale(file[name])
    return path


@pytest.mark.parametrize("owner, letters", [("/", 2000), ("v", 2000), ("/", 60_000)])
def test_an_attribute_with_a_very_long_name_is_passed_over(tmp_path, owner, letters):
    with h5py.File(write_stations(tmp_path / "a.nc", [1, 2]), "a") as file:
        file[owner].attrs["A" * letters] = 1
        file["v"].attrs["scale_factor"] = 3.
    assert bw.open(tmp_path / "a.nc", "v").values.tolist() == [[3, 3]]


@pytest.mark.parametrize("width", [12, 5000])
def test_labels_of_a_fixed_width_are_read_and_compared(tmp_path, width):
    names = [f"station-{number:04}" for number in range(100)]
    first = write_stations(tmp_path / "a.nc", np.array(names, f"S{width}"))
    same = write_stations(tmp_path / "b.nc", np.array(names, h5py.string_dtype()), time=1.)
    assert bw.open([first, same], "v").shape == (2, 100)
    other = write_stations(tmp_path / "c.nc", np.array(names[::-1], f"S{width}"), time=1.)
    with pytest.raises(bw.BadInput, match="station"):
        bw.open([first, other], "v")


@pytest.mark.parametrize("name", ["_Netcdf4Dimid", "_QuantizeBitGroomNumberOfSignificantDigits"])
def test_a_file_that_overruns_the_netcdf_library_itself_is_read_rightly_or_refused(tmp_path, name):
    with h5py.File(write_stations(tmp_path / "a.nc", [1, 2]), "a") as file:
        file["station"].attrs[name] = np.full(3000, 0x41414141, "i4")
    try:
        assert bw.open(tmp_path / "a.nc", "v").values.tolist() == [[1, 1]]
    except bw.BadInput as error:
        assert "a.nc: " in str(error)
