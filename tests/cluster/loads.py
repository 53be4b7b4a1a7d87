"""The jobs that run under faults. Each checks an outcome against reference/."""

import subprocess
import sys

from harness import BLOCKWORK, ROOT, blockwork, drill_answer, words


class Drill:
    """`stride` is how many sends a machine is allowed at a time: a small share of the whole job."""

    stride = 12

    def __init__(self, folder, options="--rounds 120 --merge-every 7"):
        self.options = f"--blocks 3,4,5 --state-bytes 8192 --ghost-bytes 1024 {options}"
        self.command = [BLOCKWORK, "drill", *words(self.options)]
        self.commits = "--commit 4"

    def check(self, outcome, cwd):
        """False if that process left the output to another."""
        if "answer" in outcome:
            assert outcome["answer"] == drill_answer(self.options)
        return "answer" in outcome


class Census:
    """It has many windows, so that a fault finds some committed, some under way, and some still to be dealt."""

    stride = 2
    paces_results = True

    def __init__(self, folder, seed=1, size="96,2,48,96"):
        self.input = folder / "ocean.nc"
        assert blockwork("synth", size, "--seed", seed, "-o", self.input).returncode == 0
        self.command = [BLOCKWORK, *words("census", self.input, "-o catalog.csv --blocks 4,1,4,4 --window 1",
                                          "--smooth 8 --schedule 2,2,2,2,2,2")]
        self.commits = "--commit every"

    def check(self, outcome, cwd):
        if "eddies" in outcome:
            assert outcome["eddies"] > 0
            subprocess.run([sys.executable, ROOT / "reference/census.py", self.input, "--smooth", "8",
                            "--check", cwd / "catalog.csv"], check=True, stdout=subprocess.DEVNULL)
        return "eddies" in outcome
