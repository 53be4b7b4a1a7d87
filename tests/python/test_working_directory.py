"""Whoever can put a file in the working directory must not have it run."""

import sys
from pathlib import Path

from blockwork import _engine, _reader_process
from search_paths import check_search_paths


def test_what_pip_installs_loads_no_library_from_it():
    check_search_paths([Path(sys.executable).with_name("blockwork"), Path(_engine.__file__)])


def test_the_reader_starts_without_it_on_its_path(monkeypatch, tmp_path):
    """From 3.13 on, Python imports modules before it runs the first line of a command."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(_reader_process, "_START", "import sys; sys.exit(7 if '' in sys.path else 0)")
    reader = _reader_process.ReaderProcess()
    reader._start()
    assert reader._process.wait() == 0
