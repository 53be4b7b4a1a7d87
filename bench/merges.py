#!/usr/bin/env python3
"""`auto` against the fixed schedules, on local machines, after `make everything`.

merge_bench (merges/merge_bench.cpp) does the timing and checks every answer. A "way" is a schedule for it to time.

    merges.py                   runs it here
    merges.py --ways BLOCKS     prints the ways to give merge_bench under `blockwork node`
    merges.py FILE...           checks what merge_bench printed there
"""
import json
import sys
import tempfile
from pathlib import Path

from harness import BLOCKWORK, REPEATS, SCRATCH, row, timed

MACHINES = 16
TARGET = 1.1


def schedules(blocks, largest):
    """Every way of writing a power of two as a product of group sizes, the largest first."""
    if blocks == 1:
        return [[]]
    return [[1 << bits, *rest] for bits in range(1, min(blocks, largest).bit_length())
            for rest in schedules(blocks >> bits, 1 << bits)]


def ways(blocks):
    fixed = [",".join(map(str, sizes)) for sizes in schedules(blocks, blocks)]
    return ["auto", "auto/whole", *(f"{sizes}/{how}" for how in ("whole", "split") for sizes in fixed)]


def show(line):
    split = f", {line['split_levels']} split" if line["split_levels"] else ""
    split += f", {line['swap_levels']} swapped" if line.get("swap_levels") else ""
    return f"{line['median_ms']:.2f} ms ({','.join(map(str, line['schedule']))}{split})"


def check(where, lines):
    """Each `auto` against the best fixed way that it was free to choose."""
    by_way = {line["way"]: line for line in lines}
    fixed = [line for line in lines if not line["way"].startswith("auto")]
    whole = [line for line in fixed if line["way"].endswith("/whole")]
    gathered = [line for line in fixed if line["way"].endswith(("/whole", "/split"))]
    pairwise = max(whole, key=lambda line: len(line["schedule"]))
    single = min(whole, key=lambda line: len(line["schedule"]))
    for way, rivals, note in [("auto", gathered, "may split"), ("auto/whole", whole, "not split")]:
        auto, best = by_way[way], min(rivals, key=lambda line: line["median_ms"])
        ratio = auto["median_ms"] / best["median_ms"]
        row(f"merge of {auto['bytes']} B {where}, {note}",
            f"auto {show(auto)}, predicted {auto['predicted_ms']:.2f}; best fixed {show(best)}; "
            f"ratio {ratio:.2f}; pairwise {pairwise['median_ms']:.2f}; "
            f"one receiver {single['median_ms']:.2f}", f"at most {TARGET}", ratio <= TARGET)


def run(value_bytes, laps):
    program = Path(BLOCKWORK).with_name("merge_bench")
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        _, out = timed([program, "--blocks", MACHINES, "--bytes", value_bytes, "--laps", laps,
                        *ways(MACHINES), "--machines", MACHINES, "--processes", 1, "--dir", folder])
    return [json.loads(line) for line in out.splitlines()]


def main(words):
    if words[:1] == ["--ways"]:
        return print(*ways(int(words[1])))
    for path in map(Path, words):
        check(f"in {path.name}", [json.loads(line) for line in path.open()])
    if not words:
        SCRATCH.mkdir(parents=True, exist_ok=True)
        for value_bytes, laps in [(64, 100), (64 << 10, 40), (2 << 20, 4)]:
            check(f"on {MACHINES} local machines", run(value_bytes, laps * REPEATS))


if __name__ == "__main__":
    main(sys.argv[1:])
