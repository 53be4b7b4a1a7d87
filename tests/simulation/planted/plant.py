"""Copies the protocol's sources, with the bugs of bugs.toml planted in them.

    plant.py BUGS SOURCE_DIR OUTPUT_DIR FOLDER...

Each bug lies behind `planted("its-name")`, so one build holds them all. A bug whose place has gone
from the source does not break the build: it is left out of planted.inc, and its test says so.
"""

import re
import sys
import tomllib
from pathlib import Path


def apply(sources, old, new):
    """Replaces `old`, however it is laid out. False unless it occurs exactly once."""
    pattern = re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old))))
    places = [path for path, text in sources.items() for _ in pattern.finditer(text)]
    if len(places) != 1:
        print(f"warning: cannot plant a bug: {len(places)} places say `{old}`", file=sys.stderr)
        return False
    sources[places[0]] = pattern.sub(lambda _: new, sources[places[0]])
    return True


def main(bugs_file, source_dir, output_dir, *folders):
    files = {path.relative_to(source_dir): path.read_text()
             for folder in folders for path in (source_dir / folder).rglob("*.cpp")}
    planted = []
    for name, bug in tomllib.loads(bugs_file.read_text()).items():
        switch = f'planted("{name}")'
        if all(apply(files, old, new.replace("PLANTED", switch)) for old, new in bug["edits"]):
            planted.append(name)
    files[Path("planted.inc")] = "".join(f'"{name}",\n' for name in planted)

    for path, text in files.items():
        copy = output_dir / path
        copy.parent.mkdir(parents=True, exist_ok=True)
        if not copy.exists() or copy.read_text() != text:
            copy.write_text(text)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
