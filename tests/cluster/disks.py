"""Damage to what a machine keeps on disk. The machine may be writing and deleting meanwhile."""

import contextlib
import os
import shutil
from pathlib import Path


def files_in(folder):
    return sorted(Path(parent, name) for parent, _, names in os.walk(folder) for name in names)


def corrupt(folder, random):
    """Overwrites a few bytes in every 512 of every file."""
    for path in files_in(folder):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            size = os.fstat(file.fileno()).st_size
            for start in range(0, size - 8, 512):
                file.seek(random.randrange(start, min(start + 504, size - 8)))
                file.write(random.randbytes(8))


def truncate(folder, random):
    for path in files_in(folder):
        with contextlib.suppress(FileNotFoundError):
            os.truncate(path, random.randint(0, path.stat().st_size))


def wipe(folder, random=None):
    shutil.rmtree(folder, ignore_errors=True)


def back_up(folder):
    """Returns a function like the others, which puts the folder back as it is now."""
    contents = {}
    for path in files_in(folder):
        with contextlib.suppress(FileNotFoundError):
            contents[path] = path.read_bytes()

    def go_back(folder, random=None):
        wipe(folder)
        for path, content in contents.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)

    return go_back
