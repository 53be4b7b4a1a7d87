"""The order in which `make test` hands out the tests that pytest runs."""

import zlib


def pytest_collection_modifyitems(config, items):
    """With `--dist loadgroup`, each worker takes one test at a time. The longest go first, so that no worker is left
    with one at the end. The rest are mixed, so that tests which compute run beside tests which wait."""
    if config.getoption("loadgroup", False):
        items.sort(key=lambda test: (not test.get_closest_marker("long"), zlib.crc32(test.nodeid.encode())))
