"""One job on separate machines, under random faults of every kind, up to three at once."""

import json
import re
import time

import disks
import faults
from cluster import Cluster
from loads import Census, Drill
from outputs import Writing

MAX_FAULTS_AT_ONCE = 3
PATHS = ["replay", "rollback", "pause", "takeover", "takeover-with-votes", "rejoin",
         "replica-damaged", "store-failing", "cas-unknown", "commit"]


class RandomTrial:
    def __init__(self, jobs, random, counts):
        self.cluster, self.random, self.counts = Cluster(jobs), random, counts
        self.active = []  # (when to repair it, the fault, what it has to itself)
        self.backups, self.ruined = {}, set()
        self.max_ruined = self.random.choice([1, 1, 5])  # with one, no commit can be lost
        self.pace = 0.15

    def run(self):
        try:
            self.begin()
            self.rage()
            self.settle()
        finally:
            self.cluster.close()

    def may_ruin(self, machine):
        if len(self.ruined | {machine.name}) > self.max_ruined:
            return False
        self.ruined.add(machine.name)
        return True

    def note(self, text):
        with (self.cluster.jobs.folder / "faults.log").open("a") as log:
            print(f"{time.time():.3f} {text}", file=log)

    def draw_load(self):
        choice, folder = self.random.choice, self.cluster.jobs.folder
        if self.random.random() < 0.5:
            load = Census(folder, seed=self.random.randrange(1000))
            load.commits = f"--commit {choice(['auto', 'every', 3])}"
        else:
            load = Drill(folder, f"--rounds 300 --merge-every {choice([1, 7, 50])} "
                         f"--hot {choice(['none', 'moving'])} --seed {self.random.randrange(1000)}")
            load.commits = f"--commit {choice(['auto', 'every', 4, 25])}"
            self.pace = 0.6
        return load

    def begin(self):
        choice, load = self.random.choice, self.draw_load()
        self.counts[f"jobs: {type(load).__name__.lower()}"] += 1
        self.cluster.build(load, self.random.randint(3, 5),
                           f"--recovery {choice(['replay', 'replay', 'rollback'])} --on-loss wait").start()
        self.cluster.status()

    def strike(self, status):
        busy = {one for _, _, its in self.active for one in its}
        everything = [*self.cluster, *self.cluster.etcd.hosts]
        kind = self.random.choice(faults.ON_A_MACHINE + faults.ON_A_MEMBER + faults.ON_EVERYTHING)
        if kind in faults.ON_A_MEMBER:
            targets = [self.random.choice(self.cluster.etcd.hosts)]
        elif kind in faults.ON_A_MACHINE:
            leader = [m for m in self.cluster if status and m.name == status["coordinator"]]
            targets = [self.random.choice([*self.cluster, *leader])]
        else:
            targets = []
        if busy & set(targets or everything):
            return
        fault = kind(self, *targets)
        if next(fault, "impossible") is None:
            name = " ".join([kind.__name__, *(str(target) for target in targets)])
            self.note(name)
            self.counts.update(["faults", f"faults: {kind.__name__}"])
            self.counts[f"struck while: {status['state'] if status else 'the ledger was silent'}"] += 1
            lasts = self.random.choice([0.1, 0.5, 1.5, 3, 6]) * self.random.uniform(0.7, 1.3)
            self.active.append((time.monotonic() + lasts, (name, fault), targets or everything))

    def repair(self, due_by):
        for entry in [entry for entry in self.active if entry[0] <= due_by]:
            self.active.remove(entry)
            name, fault = entry[1]
            next(fault, None)
            self.note(f"repaired {name}")

    def rage(self):
        """Until the job is done, or has had its share. It is let go for the last few faults."""
        share, strike_at = self.random.randint(6, 20), time.monotonic()
        while self.counts["faults"] < share or time.monotonic() < strike_at:
            status = self.cluster.status()
            if status and status["state"] == "done":
                break
            if self.counts["faults"] >= share - 1 and self.random.random() < 0.3:
                self.cluster.release()
            elif self.random.random() < self.pace:
                self.cluster.allow(self.cluster.load.stride)
            if self.random.random() < 0.1:
                machine = self.random.choice([*self.cluster])
                self.backups[machine] = disks.back_up(machine.dir)
            self.repair(time.monotonic())
            if time.monotonic() >= strike_at and len(self.active) < MAX_FAULTS_AT_ONCE:
                self.strike(status)
                strike_at = time.monotonic() + self.random.expovariate(1 / 1.5)
        self.repair(float("inf"))

    def is_over(self, status):
        """A pause may stand only if every holder of the missing blocks has had its disk ruined."""
        lost = status["missing_blocks"] and set(status["missing_held_by"]) <= self.ruined
        if lost and len(status["missing_held_by"]) > 1 and self.cluster.restart():
            self.note("restart")
            self.counts["jobs: restarted by the operator"] = 1
        return status["state"] == "done"

    def settle(self):
        self.cluster.release()
        self.cluster.wait_for(self.is_over)
        for machine in self.cluster:
            machine.node.wait()
        self.cluster.check_nothing_crashed()
        # A run that was killed later may have given the answer, and so may several.
        answers = 0
        for machine in self.cluster:
            for run in machine.runs:
                answers += self.check(machine, run)
        assert answers > 0 or len(self.ruined) > 1, "nobody gave the answer"
        self.counts["jobs: answers checked"] += answers
        self.counts["jobs: without an answer, its copies ruined"] += answers == 0
        self.counts.update(f"paths: {note['event']}" for note in self.cluster.events(*PATHS))

    def is_every_holder_ruined(self, run):
        """Only then may a machine fail for the lack of the result."""
        named = re.search(r"(?:it was on|give the same command on) (.*?), (?:and any|or see)", run.stderr)
        return named and "no longer in a store" in run.stderr and set(re.split(" and | or ", named[1])) <= self.ruined

    def check(self, machine, run):
        if run.process.returncode == 2:
            # With no trace of the run on its disk, a machine cannot tell it from an earlier one on a used ledger.
            assert machine.runs_before_wipe is not None and run in machine.runs[machine.runs_before_wipe:], run.stderr
            assert "ended without this machine" in run.stderr, run.stderr
            self.counts["jobs: an emptied machine came after the end"] += 1
        elif run.process.returncode > 0:
            assert self.is_every_holder_ruined(run), run.stderr
        elif run.stdout:
            return self.cluster.load.check(json.loads(run.stdout), machine.home)
        return False


class OutputTrial(RandomTrial):
    """The same faults, on a job that writes a table and a field in every window, and rolls dice for them."""

    def draw_load(self):
        choice = self.random.choice
        names = [choice(["table.csv", "table.nc", "table.zarr"]), choice(["field.nc", "field.zarr"])]
        paths = [self.cluster.jobs.folder / name for name in names] if choice([False, True]) else names
        load = Writing(*paths, cells=(30, 21, 30), rows=choice([5, 2000]), flaw=choice(["", "dice"]))
        load.commits = f"--commit {choice(['auto', 'every', 4, 25])}"
        self.pace = 0.6
        return load
