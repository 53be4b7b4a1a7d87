"""What several thresholds, links and measured variables add to a census of deflated input."""
import functools
import os
from pathlib import Path

from eddies import STANDARD
from harness import SCRATCH, Figures, alternate, expect, processor_seconds, row, run_job, watch_memory
from reading import stored_as

SHAPE = os.environ.get("BENCH_ATLAS_SHAPE", STANDARD)
PLAIN_COLUMNS = 15


class Variant:
    """A census with some more options. Its catalog for a sigma of 0.2 must have the rows of a plain one."""

    def __init__(self, file: Path, options: str) -> None:
        self.name = options.replace(f"{SCRATCH}/", "")
        self.words = ["census", file, "--smooth", 8, "--blocks", f"{SHAPE.split(',')[0]},1,8,8",
                      "-o", SCRATCH / "atlas-{sigma}.csv", *options.split()]
        self.processor = Figures([])

    def run(self, expected: list[list[bytes]]) -> float:
        before = processor_seconds()
        seconds = run_job(self.words)[0]
        self.processor.values.append(processor_seconds() - before)
        expect(rows() == expected, f"`{self.name}` changes the catalog")
        return seconds

    def megabytes(self) -> int:
        peaks: list[tuple[int, int]] = []
        run_job(self.words, watch_memory(peaks))
        return peaks[0][0] >> 20


def rows() -> list[list[bytes]]:
    return [line.split(b",")[:PLAIN_COLUMNS] for line in (SCRATCH / "atlas-0.2.csv").read_bytes().splitlines()]


def compare(options: list[str], most: float | None = None) -> None:
    with stored_as(SHAPE, "slice", "zlib") as file:
        variants = [Variant(file, one) for one in ["--sigma 0.2", *options]]
        run_job(variants[0].words)
        expected = rows()
        times = alternate(*(functools.partial(variant.run, expected) for variant in variants))
        for variant, own in zip(variants, times):
            ratio = own.median / times[0].median
            target = (f"{most} times", ratio <= most) if most and variant is not variants[0] else ()
            row(f"deflated {SHAPE}, `{variant.name}`",
                f"{own}, {ratio:.2f} times; processor {variant.processor}; {variant.megabytes()} MB", *target)


def thresholds() -> None:
    compare(["--sigma 0.1,0.2,0.3"], most=1.5)


def additions() -> None:
    links = f"--links {SCRATCH}/atlas-links.csv"
    compare([links, f"{links} --gap 1", f"{links} --gap 4", "--measure u"])
