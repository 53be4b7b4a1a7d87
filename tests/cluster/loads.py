"""The jobs that run under faults. Each checks an outcome against reference/."""

import re
import subprocess
import sys

from harness import BLOCKWORK, ROOT, blockwork, drill_answer, wait_until, words


class Drill:
    """`stride` is how many sends a machine is allowed at a time: a small share of the whole job."""

    stride = 12

    def __init__(self, folder, options="--rounds 120 --merge-every 7"):
        self.options = f"--blocks 3,4,5 --state-bytes 8192 --ghost-bytes 1024 {options}"
        self.command = [BLOCKWORK, "drill", *words(self.options)]
        self.commits = "--commit 4"

    def holders(self, events, usual):
        """The names of two machines that alone hold a part of the last commit. `usual` are two that copy each other."""
        return usual

    def check(self, outcome, cwd):
        """False if that process left the output to another."""
        if "answer" in outcome:
            assert outcome["answer"] == drill_answer(self.options)
        return "answer" in outcome


class Census:
    """It has many windows, so that a fault finds some committed, some under way, and some still to be dealt."""

    stride = 2
    paces_results = True

    def __init__(self, folder, seed=1, size="96,2,48,96", window=1):
        self.input = folder / "ocean.nc"
        assert blockwork("synth", size, "--seed", seed, "-o", self.input).returncode == 0
        self.command = [BLOCKWORK, *words("census", self.input, "-o catalog.csv --blocks 4,1,4,4 --window", window,
                                          "--smooth 8 --schedule 2,2,2,2,2,2")]
        self.commits = "--commit every"

    def holders(self, events, usual):
        """Its seam lies wherever the last window was dealt, but its rows stay with one pair."""
        note = wait_until(lambda: [note for note in events() if note["event"] == "commit"], "a commit's note")[-1]
        return re.findall(r"m\d+", note["detail"])

    def check(self, outcome, cwd):
        if "eddies" in outcome:
            assert outcome["eddies"] > 0
            subprocess.run([sys.executable, ROOT / "reference/census.py", self.input, "--smooth", "8",
                            "--check", cwd / "catalog.csv"], check=True, stdout=subprocess.DEVNULL)
        return "eddies" in outcome


def shared_census(folder):
    """It has two windows, which three machines share, so that their workers send to each other."""
    return Census(folder, size="4,3,96,192", window=2)
