#!/usr/bin/python3
"""Fails if a file includes what its place in the tree forbids, or modules depend on each other in a circle."""

import ast
import graphlib
import re
import sys
from pathlib import Path

# Each may use only those before it.
LAYERS = ["core", "layout", "protocol", "storage", "transport", "runtime", "job", "status", "launcher", "session",
          "check", "api"]

# In these, a header and its source file count as one module, and no modules include each other in a circle.
LAYERS_WITHOUT_CIRCLES = ["job", "status", "launcher", "session"]

# libs/base/ is open to the engine and to the libraries, and uses neither.
BASE = "base"

# So is libs/objects/, which uses only that and the public errors.
OBJECTS = "objects"

# The other folders of libs/, and whose private headers each may include.
LIBRARIES = ["algorithms", "grids", "io"]
PRIVATE_HEADERS_ALLOWED = [(name, name) for name in LIBRARIES] + [("grids", "io")]

# The simulator drives these from a seed, so they touch no socket, file, thread or real randomness.
PURE_LAYERS = ["layout", "protocol"]
IMPURE = re.compile(
    r"asio.*|curl/.*|objects/.*|sys/.*|(unistd|fcntl|pthread)\.h"
    r"|base/(deadline|fd|fork_guard|shared_memory|task_pool|threads)\.hpp"
    r"|filesystem|fstream|iostream|cstdio|ctime|thread|mutex|future|condition_variable"
)

INCLUDE = re.compile(r'\s*#\s*include\s*[<"]([^>"]+)[>"]')


def objection(path, header):
    """Why the file at `path`, relative to the root, may not include `header`; or None."""
    top, folder = path.parts[:2]
    used = header.split("/")[0]
    if used == "..":
        return "name a header from the top of src/, include/, libs/ or apps/"
    if top == "include" and used != "blockwork" and "." in header:
        return "public headers use only each other and the standard library"
    if top == "src" and folder not in LAYERS:
        return f"{folder} is not one of the layers"
    if top == "src" and used in LAYERS[LAYERS.index(folder) + 1:]:
        return f"{folder} comes before {used}"
    if top == "src" and folder in PURE_LAYERS and IMPURE.fullmatch(header):
        return f"{folder} does no I/O"
    if top == "libs" and folder == BASE and used in ["blockwork", OBJECTS] + LIBRARIES:
        return "the base library uses nothing else of Blockwork"
    if top == "libs" and folder == OBJECTS and used == "blockwork" and header != "blockwork/errors.hpp":
        return "the client of object stores uses only the base library and the public errors"
    if top == "libs" and used in LAYERS:
        return "libraries use the base library and the public API alone"
    if top == "libs" and used in LIBRARIES and (folder, used) not in PRIVATE_HEADERS_ALLOWED:
        return "a library uses another through its public headers"
    if top == "src" and header.removeprefix("blockwork/").split("/")[0] in LIBRARIES:
        return "the core does not depend on libs/"
    if top in ("apps", "examples") and folder != "blockwork" and used in LAYERS + LIBRARIES + [BASE, OBJECTS]:
        return "jobs use the public API alone"
    return None


def imported_by(file):
    """The package's modules that it imports, also inside a function or only for annotations. No two have one name."""
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.ImportFrom) and node.level:
            source = file.parents[node.level - 1].joinpath(*(node.module or "").split("."))
            yield from (alias.name for alias in node.names) if source.is_dir() else [source.name]


def includes_under(source):
    graph = {}
    for file in (file for layer in LAYERS_WITHOUT_CIRCLES for file in (source / layer).rglob("*.[ch]pp")):
        module = str(file.relative_to(source).with_suffix(""))
        headers = {header.removesuffix(".hpp") for header in INCLUDE.findall(file.read_text())}
        graph.setdefault(module, set()).update(headers - {module})
    return graph


def circles(folder, graph, verb):
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        yield f"{folder}: a circle of {verb}: {f' {verb} '.join(reversed(error.args[1]))}"


def objections(root):
    package = root / "python/blockwork"
    yield from circles(package, {file.stem: set(imported_by(file)) for file in package.rglob("*.py")}, "imports")
    yield from circles(root / "src", includes_under(root / "src"), "includes")
    for top in ("include", "src", "libs", "apps", "examples"):
        for file in sorted((root / top).rglob("*.[ch]pp")):
            path = file.relative_to(root)
            for number, line in enumerate(file.read_text().splitlines(), 1):
                include = INCLUDE.match(line)
                if include and (why := objection(path, include[1])):
                    yield f"{path}:{number}: includes {include[1]}, but {why}"


if __name__ == "__main__":
    found = list(objections(Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parents[1]))
    sys.exit("\n".join(found) or 0)
