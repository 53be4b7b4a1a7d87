"""The processor time of the wheel's command in dist/ beside that of the ordinary build, of the same commit.

Each case leans on other libraries, which the wheel has compiled for itself.
"""
import filecmp
import functools
import resource
import sys
import zipfile

from drill import answer
from eddies import SMALL
from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job
from reading import stored_as

LAYOUT = "--machines 2 --processes 2"
DRILL = "--blocks 4,8,8 --rounds 100 --ghost-bytes 16384 --state-bytes 262144"


def unpack_command():
    (wheel,) = (ROOT / "dist").glob("blockwork-*.whl")
    command = SCRATCH / "blockwork-of-wheel"
    with zipfile.ZipFile(wheel) as archive:
        (name,) = (name for name in archive.namelist() if name.endswith("/scripts/blockwork"))
        command.write_bytes(archive.read(name))
    command.chmod(0o755)
    return command


def processor_seconds(words, program):
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    _, outcome = run_job([*words, *LAYOUT.split()], program=program)
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before, outcome


def census(file, program):
    catalog, first = SCRATCH / "wheel.csv", SCRATCH / "wheel-first.csv"
    seconds, _ = processor_seconds(["census", file, "--smooth", 8, "-o", catalog], program)
    if not first.exists():
        first.write_bytes(catalog.read_bytes())
    expect(filecmp.cmp(catalog, first, shallow=False), f"the catalog of {program} differs")
    return seconds


def drill(program):
    seconds, outcome = processor_seconds(["drill", *DRILL.split(), "--commit", 10], program)
    expect(outcome["answer"] == answer(DRILL), f"{program} on {DRILL}")
    return seconds


def compare():
    of_wheel = unpack_command()

    def side_by_side(what, job):
        ordinary, wheel = alternate(lambda: job(BLOCKWORK), lambda: job(of_wheel))
        row(what, f"wheel {wheel}; ordinary {ordinary}; {wheel.median / ordinary.median:.2f} times")
        runs = (" ".join(f"{run:.2f}" for run in one.values) for one in (wheel, ordinary))
        print("    runs:", "; ".join(runs), file=sys.stderr)

    for chunks, codec in ("slice", "zlib"), ("slice", "zstd"), ("contiguous", "none"):
        (SCRATCH / "wheel-first.csv").unlink(missing_ok=True)
        with stored_as(SMALL, chunks, codec) as file:
            side_by_side(f"census of 537 MB, {codec}", functools.partial(census, file))
    side_by_side("drill with encrypted traffic and commits", drill)
