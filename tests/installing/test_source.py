"""`make test-source`: the two ways to build that docs/installing.md gives, each from nothing."""

import os
import re
import shutil
import subprocess

import pytest

from harness import ROOT, words
from oceans import check, swirls

BUILD_SECONDS = 4 * 3600  # with no cache, perhaps on two cores

FETCH_SOURCES = """
source tools/manylinux/debian.sh
use_release "$1/apt"
for library in $(tools/build_libraries.sh --list); do unpack_source "$1/$library" "$library"; done"""


def in_a_copy_of_the_source(root, script):
    """Runs the script as the analyst, and returns what it printed to either stream."""
    shutil.copytree(ROOT, root.home / "blockwork", symlinks=True, ignore=lambda folder, names: [
        name for name in names if folder == str(ROOT) and re.fullmatch(r"build.*|dist|\.git", name)])
    (root.home / "script.sh").write_text(f"exec 2>&1\ncd blockwork\n{script}")
    subprocess.run(words("chown -R --no-dereference --reference", root.home, root.home), check=True)
    return root.run("bash -e script.sh", timeout_seconds=BUILD_SECONDS)


@pytest.mark.parametrize("root", ["fresh"], indirect=True)
def test_make_demo_says_what_it_installs_and_needs_nothing_else(root):
    assert not any(os.path.lexists(root.root / "usr/bin" / name) for name in ("c++", "cmake", "python3"))
    said = in_a_copy_of_the_source(root, "make demo\nmake check\nmake test-packages")
    assert said.startswith("Installing these Debian packages") and "libnetcdf-dev" in said.split("Unpacking")[0]
    assert "the same to the byte" in said


@pytest.mark.parametrize("root", ["compiler"], indirect=True)
def test_the_guide_to_building_without_root(root):
    guide = (ROOT / "docs/installing.md").read_text()
    commands = re.search(r"### From their sources.*?```text\n(.*?)```", guide, re.DOTALL)[1]
    root.download("cmake ninja")
    subprocess.run(["bash", "-ec", FETCH_SOURCES, "fetch", root.home / "sources"], cwd=ROOT, check=True)
    in_a_copy_of_the_source(root, f"""{commands}
cmake -S examples -B ~/examples -DCMAKE_PREFIX_PATH=$HOME/.local
cmake --build ~/examples --target first_job""")

    root.run("examples/first_job --machines 3 --processes 1 --kill m1@5")
    ocean = swirls((6, 2, 90, 140), storage=dict(zlib=True)).write(root.home / "ocean.nc")
    root.run(".local/bin/blockwork census ocean.nc --machines 3 --processes 2 --kill m1@2 -o catalog.csv")
    assert check(root.home / "catalog.csv", ocean)
