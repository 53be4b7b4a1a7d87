"""Where binaries look for their libraries."""

import re
import subprocess


def check_search_paths(files):
    """An entry that is empty or relative would load libraries from the working directory."""
    def is_binary(path):
        with path.open("rb") as file:
            return file.read(4) == b"\x7fELF"

    binaries = [path for path in files if path.is_file() and is_binary(path)]
    assert binaries
    for binary in binaries:
        section = subprocess.check_output(["readelf", "--dynamic", binary], text=True)
        for path in re.findall(r"Library r(?:un)?path: \[(.*)\]", section):
            assert all(entry.startswith(("/", "$ORIGIN")) for entry in path.split(":")), (binary, path)
