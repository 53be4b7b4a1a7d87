"""Seals are what journal/seal-format.md says, and those of the first release still count.

outputs-of-format-1.tar.xz has the catalogs that 7dd1fa42 wrote for CENSUS, on a disk without extended attributes.
"""

import hashlib
import os
import struct
import tarfile
from pathlib import Path

import blockwork as bw
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import blockwork

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
CENSUS = "census --synthetic 1,1,100,100 --processes 1"
NAMES = ["out.csv", "out.nc", "out.zarr"]
LABEL = "user.blockwork"
LINE_BYTES = 130


def half_sha(data):
    return hashlib.sha256(data).digest()[:16]


def hash_of_files(name, files):
    """All counts here are below 128, and so take one byte."""
    def text(words):
        return bytes([len(words)]) + words.encode()

    entries = b"".join(text(key) + value for key, value in sorted(files.items()))
    return struct.unpack("<QQ", half_sha(text("job") + text(name) + bytes([len(files)]) + entries))


def seal_in_format_1(name, files):
    def chain(data):
        found = bytes(16)
        for at in range(0, len(data), 4 << 20):
            found = half_sha(found + half_sha(data[at:at + (4 << 20)]))
        return found

    hashes = {key: half_sha(data) if key == "zarr.json" else chain(data) for key, data in files.items()}
    return "{:016x}{:016x}".format(*hash_of_files(name, hashes))


def crc(polynomial, data):
    table = list(range(256))
    for _ in range(8):
        table = [entry >> 1 ^ polynomial * (entry & 1) for entry in table]
    found = ones = 2**64 - 1
    for byte in data:
        found = found >> 8 ^ table[found & 255 ^ byte]
    return found ^ ones


def seal_in_format_2(name, files):
    sums = {key: struct.pack("<QQQ", len(data), crc(0xc96c5795d7870f42, data), crc(0x95ac9329ac4bc9b5, data))
            for key, data in files.items()}
    seal = 0
    for key, value in sums.items():
        high, low = hash_of_files(name, {key: value})
        seal ^= high << 64 | low
    return "b10c0002" + f"{seal:032x}"[8:]


def files_and_seal(output):
    if output.is_dir():
        files = {str(file.relative_to(output)): file.read_bytes() for file in output.rglob("*") if file.is_file()}
        files["zarr.json"], line = files["zarr.json"][:-LINE_BYTES], files["zarr.json"][-LINE_BYTES:]
        return files, f"{int(line[1:-1].replace(b' ', b'0').replace(bytes([9]), b'1'), 2):032x}"
    if LABEL in os.listxattr(output):
        return {"": output.read_bytes()}, os.getxattr(output, LABEL).decode()[:32]
    [label] = output.parent.glob(".seal-*")
    return {"": output.read_bytes()}, label.name.split("-")[2]


def unpack(folder, name):
    label = {"out.csv": ".seal-132fc458-", "out.nc": ".seal-48268940-"}.get(name, name)
    with tarfile.open(Path(__file__).with_name("outputs-of-format-1.tar.xz")) as archive:
        archive.extractall(folder, [one for one in archive if one.name.startswith((name, label))])
    return folder / name


def is_replaced(output):
    done = blockwork(CENSUS, "--seed 2 -o", output.name, cwd=output.parent)
    assert done.returncode == 0 or done.returncode == 2 and "has been edited since" in done.stderr, done.stderr
    return done.returncode == 0


def flip_a_bit(file, at):
    data = bytearray(file.read_bytes())
    data[at] ^= 1
    file.write_bytes(data)


@pytest.mark.parametrize("name", NAMES)
def test_an_output_of_the_first_release_opens_and_is_replaced_unless_it_was_edited(tmp_path, name):
    output = unpack(tmp_path, name)
    files, seal = files_and_seal(output)
    assert seal == seal_in_format_1(name, files)
    assert len((pd.read_csv(output) if name == "out.csv" else xr.load_dataset(output))["cells"]) == 20

    file = output / "cells/c.0" if output.is_dir() else output
    flip_a_bit(file, -2)
    assert not is_replaced(output)
    flip_a_bit(file, -2)
    assert is_replaced(output)
    files, seal = files_and_seal(output)
    assert seal == seal_in_format_2(name, files)
    assert is_replaced(output)


def test_so_is_a_large_one_whose_seal_is_an_attribute(tmp_path):
    output = tmp_path / "out.csv"
    output.write_bytes(b"".join(b"%d\n" % row for row in range(1_300_000)))  # three ranges
    try:
        os.setxattr(output, LABEL, seal_in_format_1("out.csv", {"": output.read_bytes()}).encode() + b"-00000000")
    except OSError:
        pytest.skip("this file system has no extended attributes")
    flip_a_bit(output, 5 << 20)
    assert not is_replaced(output)
    flip_a_bit(output, 5 << 20)
    assert is_replaced(output)


def test_parquet_in_a_bucket_has_format_3(s3):
    def md5(data):
        return struct.pack("<QQ", *struct.unpack(">QQ", hashlib.md5(data).digest()))

    job = bw.Job(blocks=1)
    job.load(lambda: np.random.default_rng(1).integers(2**63, size=1_200_000))
    job.write_table(bw.Table(url := "s3://bucket/out.parquet", {"noise": "i8"}), lambda own: {"noise": own})
    job.run(processes=1)
    data, part = s3.get(url), 8 << 20
    footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    digest = hash_of_files("out.parquet", {"": md5(data[part:footer - 16] + bytes(16) + data[footer:])})
    assert data[:footer].endswith(struct.pack("<Q16sQ8sQQ", part, md5(data[:part]), 1, b"bw-seal3", *digest))
