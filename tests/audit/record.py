"""The record of one job: a folder with the workers' histories, and notes of what was seen and done from outside.

It knows nothing of where the machines are. From a shell, on any of them:

    record.py RECORD job audit 30 160 steady        or: job census BLOCKS INPUT --smooth 8
    record.py RECORD watch blockwork status DIR --json
    record.py RECORD launch m3 blockwork node --name m3 ...
    record.py RECORD fault kill m3                  and later: repaired kill m3
"""

import hashlib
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

    def job(self, program, blocks, *arguments, commit_every=None):
        """After the count of blocks come the audit's iterations and variant, or the arguments of a reference."""
        self.note("job", program=program, blocks=int(blocks), arguments=[str(word) for word in arguments],
                  commit_every=commit_every)

    def status(self, *command):
        """None if there is no job there."""
        asked = time.time()
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0:
            return self.note("no-status", asked=asked, exit_status=done.returncode, stderr=done.stderr[-2000:])
        status = json.loads(done.stdout)
        self.note("status", asked=asked, **status)
        return status

    def fault(self, name, *machines):
        """Before it is done. `machines` are all that it may take away or damage."""
        self.note("fault", name=name, machines=machines)

    def repaired(self, name, *machines):
        self.note("repaired", name=name, machines=machines)

    def launcher(self, machine, exit_status, stdout, stderr, cwd, survivors=()):
        self.note("launcher", machine=machine, exit_status=exit_status, stdout=stdout, stderr=stderr[-2000:],
                  catalog=self.keep_catalog(cwd), labels=self.keep_catalog(cwd, "labels.nc"), survivors=survivors)

    def keep_catalog(self, cwd, name="catalog.csv"):
        """Its name, if there is one. Many jobs write the same, so it is kept beside the folder, by its hash."""
        if not Path(cwd, name).exists():
            return None
        content = Path(cwd, name).read_bytes()
        kept = self.folder.parent / f"{hashlib.sha256(content).hexdigest()}{Path(name).suffix}"
        if not kept.exists() or kept.stat().st_size != len(content):
            kept.write_bytes(content)
        return kept.name

    def watch(self, *command):
        while (self.status(*command) or {}).get("state") not in ["done", "failed"]:
            time.sleep(0.1)

    def launch(self, machine, *command):
        done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"AUDIT_MACHINE": machine})
        self.launcher(machine, done.returncode, done.stdout, done.stderr, ".")


def whole_lines(path):
    """A process that is killed may leave half a line. In the system's logs, another process then adds to it."""
    lines = path.read_text().split("\n")[:-1]
    return [json.loads(line[line.rindex('{"time":'):] if path.suffix == ".jsonl" else line) for line in lines]


def spans(notes):
    """Each fault among the notes, with the time `until` which it lasted."""
    repairs = [note for note in notes if note["kind"] == "repaired"]
    return [{**fault, "until": next((note["time"] for note in repairs if note["time"] >= fault["time"]
                                     and all(note[key] == fault[key] for key in ["name", "machines"])), float("inf"))}
            for fault in notes if fault["kind"] == "fault"]


class Record:
    """All that is under some folders: one from each machine, and any that hold the faults of several jobs."""

    def __init__(self, *folders):
        def files(pattern):
            return [path for folder in folders for path in Path(folder).rglob(pattern)]

        def by_time(pattern):
            return sorted((line for path in files(pattern) for line in whole_lines(path)), key=lambda one: one["time"])

        self.notes = by_time("*.notes")
        self.events = by_time("*.jsonl")  # the system's own logs, which are never taken as proof of a promise
        self.catalogs = {path.name: path.resolve() for folder in folders for path in Path(folder).parent.glob("*")
                         if path.suffix in [".csv", ".nc"]}
        self.entries, self.restores = [], []
        for lines in map(whole_lines, files("*.history")):
            for entry in lines[1:]:
                (self.restores if entry["step"] == "restore" else self.entries).append({**entry, "worker": lines[0]})
        self.job = self.of("job")[0]
        self.blocks = self.job["blocks"]

    def of(self, kind):
        return [note for note in self.notes if note["kind"] == kind]

    def statuses(self):
        """Those that came from the ledger. The others say that they are only the last known."""
        return [status for status in self.of("status") if status["ledger_answers"]]

    def faults(self):
        """Those that this job can have met, each with the time `until` which it lasted."""
        last = max(note["time"] for note in self.notes if note["kind"] not in ["fault", "repaired", "left"])
        return [fault for fault in spans(self.notes) if fault["until"] >= self.job["time"] and fault["time"] <= last]

    def outcomes(self):
        """(launcher, what it printed) for each that claimed success, even if it was killed afterwards."""
        printed = [(run, json.loads(run["stdout"])) for run in self.of("launcher") if run["stdout"].endswith("\n")]
        return [(run, outcome) for run, outcome in printed if outcome["state"] == "done"]


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[2] not in ["job", "watch", "launch", "fault", "repaired"]:
        sys.exit(__doc__)
    getattr(Recorder(sys.argv[1]), sys.argv[2])(*sys.argv[3:])
