"""The record of one job: a folder with the workers' diaries, and notes of what was seen and done from outside.

It knows nothing of where the machines are. From a shell, on any of them:

    record.py RECORD job audit 60 steady            or: job census BLOCKS INPUT --smooth 8
    record.py RECORD watch blockwork status DIR --json
    record.py RECORD launch m3 blockwork node --name m3 ...
    record.py RECORD fault kill m3                  and later: mended kill m3
"""

import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path


class Recorder:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)

    def note(self, kind, **fields):
        with (self.folder / f"{socket.gethostname()}-{os.getpid()}.notes").open("a") as notes:
            print(json.dumps({"kind": kind, "time": time.time(), **fields}), file=notes)

    def job(self, program, *arguments):
        """audit, its laps and its variant; or census, its count of blocks and the arguments of reference/census.py."""
        self.note("job", program=program, arguments=[str(word) for word in arguments])

    def status(self, *command):
        """None if there is no job there."""
        asked = time.time()
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode == 0:
            status = json.loads(done.stdout)
            self.note("status", asked=asked, **status)
            return status

    def fault(self, name, *machines):
        """Before it is done. `machines` are all that it may take away or damage."""
        self.note("fault", name=name, machines=machines)

    def mended(self, name, *machines):
        self.note("mended", name=name, machines=machines)

    def launcher(self, machine, exit_status, stdout, stderr, cwd):
        catalog = Path(cwd, "catalog.csv")
        self.note("launcher", machine=machine, exit_status=exit_status, stdout=stdout, stderr=stderr[-2000:],
                  catalog=catalog.read_text() if catalog.exists() else None)

    def watch(self, *command):
        while (self.status(*command) or {}).get("state") not in ["done", "failed"]:
            time.sleep(0.1)

    def launch(self, machine, *command):
        done = subprocess.run(command, capture_output=True, text=True)
        self.launcher(machine, done.returncode, done.stdout, done.stderr, ".")


def whole_lines(path):
    """A process that is killed may leave half a line."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


class Record:
    """All that is under a folder, so the folders of several machines need only be put side by side."""

    def __init__(self, folder):
        self.notes = sorted((note for path in Path(folder).rglob("*.notes") for note in whole_lines(path)),
                            key=lambda note: note["time"])
        self.entries = []
        for lines in map(whole_lines, Path(folder).rglob("*.diary")):
            self.entries += [{**entry, "worker": lines[0]} for entry in lines[1:]]

    def of(self, kind):
        return [note for note in self.notes if note["kind"] == kind]

    @property
    def job(self):
        return self.of("job")[0]

    def statuses(self):
        """Those that came from the ledger. The others say that they are only the last known."""
        return [status for status in self.of("status") if status["ledger_answers"]]

    def faults(self):
        """Each with the time `until` which it lasted."""
        return [{**fault, "until": next((note["time"] for note in self.of("mended") if note["time"] >= fault["time"]
                                         and all(note[key] == fault[key] for key in ["name", "machines"])),
                                        float("inf"))} for fault in self.of("fault")]

    def outcomes(self):
        """(launcher, what it printed) for each that claimed success, even if it was killed afterwards."""
        printed = [(run, json.loads(run["stdout"])) for run in self.of("launcher") if run["stdout"].endswith("\n")]
        return [(run, outcome) for run, outcome in printed if outcome["state"] == "done"]


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[2] not in ["job", "watch", "launch", "fault", "mended"]:
        sys.exit(__doc__)
    getattr(Recorder(sys.argv[1]), sys.argv[2])(*sys.argv[3:])
