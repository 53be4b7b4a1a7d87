"""The examples in the package's docstrings are run."""

import doctest
import importlib
import pkgutil

import pytest

import blockwork as bw

MODULES = [importlib.import_module(module.name) for module in pkgutil.walk_packages(bw.__path__, "blockwork.")]
EXAMPLES = {found.name: found for module in MODULES if module.__file__.endswith(".py")
            for found in doctest.DocTestFinder().find(module) if found.examples}


@pytest.mark.parametrize("name", sorted(EXAMPLES))
def test_an_example_gives_what_it_shows(monkeypatch, tmp_path, name):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(bw._launching._options, "_is_script", lambda: True)
    monkeypatch.setattr("sys.argv", ["example.py", "--processes", "2"])
    assert doctest.DocTestRunner(verbose=False).run(EXAMPLES[name]).failed == 0
