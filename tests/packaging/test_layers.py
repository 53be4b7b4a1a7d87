"""The check that keeps the layers apart."""

import subprocess
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "tools/check_layers.py"


@pytest.mark.parametrize("file, header, allowed", [
    ("src/storage/a.cpp", '"layout/placement.hpp"', True),
    ("src/layout/a.cpp", '"storage/storage.hpp"', False),
    ("src/layout/a.cpp", '"../storage/storage.hpp"', False),
    ("src/runtime/a.cpp", "<thread>", True),
    ("src/protocol/a.cpp", "<thread>", False),
    ("include/blockwork/a.hpp", "<vector>", True),
    ("include/blockwork/a.hpp", "<fmt/format.h>", False),
    ("apps/blockwork/a.cpp", '"core/hash.hpp"', True),
    ("apps/drill/a.cpp", '"core/hash.hpp"', False),
    ("apps/drill/a.cpp", '"io/stored_array.hpp"', False),
    ("libs/io/a.cpp", '"core/hash.hpp"', False),
    ("libs/io/a.cpp", '"base/require.hpp"', True),
    ("libs/base/a.cpp", "<blockwork/errors.hpp>", False),
    ("src/protocol/a.cpp", '"base/require.hpp"', True),
    ("src/protocol/a.cpp", '"base/threads.hpp"', False),
    ("apps/drill/a.cpp", '"base/require.hpp"', False),
    ("src/runtime/a.cpp", "<blockwork/io/dataset.hpp>", False),
])
def test_what_a_file_may_include(tmp_path, file, header, allowed):
    (tmp_path / file).parent.mkdir(parents=True)
    (tmp_path / file).write_text(f"#include {header}\n")
    done = subprocess.run([CHECK, tmp_path], capture_output=True, text=True)
    assert (done.returncode == 0) == allowed
    assert (file in done.stderr) != allowed


@pytest.mark.parametrize("text, allowed", [
    ("from . import _c", True), ("from . import _a, _c", False), ("def late():\n    from ._a import name", False)])
def test_python_has_no_circle_of_imports(tmp_path, text, allowed):
    (package := tmp_path / "python/blockwork").mkdir(parents=True)
    (package / "_a.py").write_text("from ._b import name")
    (package / "_b.py").write_text(text)
    done = subprocess.run([CHECK, tmp_path], capture_output=True, text=True)
    assert (done.returncode == 0) == allowed
    assert ("_a imports _b" in done.stderr) != allowed


def test_the_launcher_has_no_circle_of_includes(tmp_path):
    (folder := tmp_path / "src/launcher").mkdir(parents=True)
    (folder / "a.cpp").write_text('#include "launcher/a.hpp"\n#include "launcher/b.hpp"\n')
    assert subprocess.run([CHECK, tmp_path]).returncode == 0
    (folder / "b.cpp").write_text('#include "launcher/a.hpp"\n')
    assert "launcher/a includes launcher/b" in subprocess.run([CHECK, tmp_path], capture_output=True, text=True).stderr
