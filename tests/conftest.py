"""What all the tests that pytest runs have in common: the mark of a known issue, and their order in `make test`."""

import re
import zlib
from pathlib import Path

import pytest

BUGS = Path(__file__).resolve().parents[1] / "journal/bugs"


def pytest_collection_modifyitems(config, items):
    """With `--dist loadgroup`, each worker takes one test at a time. The longest go first, so that no worker is left
    with one at the end. The rest are mixed, so that tests which compute run beside tests which wait."""
    for test in items:
        for mark in test.iter_markers("known_issue"):
            page = BUGS / f"{mark.args[0]}.md"
            assert page.exists(), f"{test.nodeid} is a known issue without its page, {page}"
            assert re.search(r"State: (open|no fix is possible)\b", page.read_text()), \
                f"{test.nodeid} is a known issue, but {page} says that it is fixed"
            test.add_marker(pytest.mark.xfail(reason=page.stem, raises=AssertionError, strict=True))
    if config.getoption("loadgroup", False):
        items.sort(key=lambda test: (not test.get_closest_marker("long"), zlib.crc32(test.nodeid.encode())))
