"""The check that keeps the source compiling for glibc 2.28."""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BUILD = Path(os.environ.get("BLOCKWORK", ROOT / "build/bin/blockwork")).parents[1]


def check(*folders):
    return subprocess.run([ROOT / "tools/check_portability.py", *folders], capture_output=True, text=True)


def test_the_source_uses_nothing_newer_than_glibc_2_28():
    done = check(BUILD)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("statement, objection", [
    ("return gettid();", "calls gettid, which came with glibc 2.30"),
    ("return close_range(3, 4, 0);", "calls close_range, which came with glibc 2.34"),
    ("return madvise(nullptr, 0, MADV_COLD);", "older headers lack MADV_COLD"),
    ("return madvise(nullptr, 0, 20);  // MADV_COLD", None),
    ('struct stat about; return memfd_create("a", 0) + stat("a", &about) + pthread_detach(0);', None),
])
def test_what_the_check_refuses(tmp_path, statement, objection):
    source = tmp_path / "src/a.cpp"
    source.parent.mkdir()
    includes = "".join(f"#include <{name}.h>\n" for name in ("pthread", "sys/mman", "sys/stat", "unistd"))
    source.write_text(f"{includes}int f() {{\n{statement}\n}}\n")
    subprocess.run(["c++", "-c", source, "-o", f"{source}.o"], check=True)
    done = check(tmp_path, tmp_path)
    assert objection in done.stderr if objection else done.returncode == 0, done.stderr
