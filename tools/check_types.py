#!/usr/bin/env python3
"""Runs mypy on every Python file but the tests and those that untyped_files.txt lists."""
import os
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FOLDERS = ["apps", "bench", "docs", "examples", "python", "reference", "tools"]
# Untyped modules are read for their names, and their own errors are not reported.
OPTIONS = ["--disallow-untyped-defs", "--follow-imports=silent", "--ignore-missing-imports",
           "--explicit-package-bases", "--cache-dir=build/mypy"]


def main() -> None:
    os.chdir(ROOT)
    untyped = set(Path("tools/untyped_files.txt").read_text().split())
    files = sorted({str(file) for folder in FOLDERS for file in Path(folder).rglob("*.py")} - untyped)
    os.execve(sys.executable, [sys.executable, "-m", "mypy", *OPTIONS, *files], dict(os.environ, MYPYPATH="python"))


if __name__ == "__main__":
    main()
