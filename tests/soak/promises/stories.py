"""Runs the census through an operator's story, such as input that changes or a ledger that is used again.

Usage: stories.py FOLDER. Each story notes its steps: how every launcher ended, the status, and a copy of the output.
STEPS says what the promises allow at each, and `check` holds a record to that.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import analyses
import probes
from machines import BLOCKWORK, Cluster, digests, files_in, wipe
from recorder import fill

STORIES = {}


def story(**needs):
    def register(function):
        STORIES[function.__name__] = function
        function.needs = needs
        return function

    return register


class Operator:
    def __init__(self, folder):
        self.folder, self.plan = folder, json.loads((folder / "plan.json").read_text())
        self.random = random.Random(self.plan["seed"])
        self.cluster = Cluster(folder, self.plan, [*self.plan["program"], *self.plan["options"], "--json"])
        self.machines, self.note, name = self.cluster.machines, self.cluster.journal.note, self.plan["table"]
        self.output = folder / (f"server/{name[5:]}" if name.startswith("s3://") else f"homes/shared/{name}")

    def fault(self, name, **details):
        self.note("fault", name=name, **details)

    def runs(self):
        return [machine.run for machine in self.machines if machine.is_running()]

    def start(self, machines=None, **how):
        for machine in self.random.sample(machines or self.machines, len(machines or self.machines)):
            machine.start(**how)
            time.sleep(self.random.choice([0, 0, 0.3]))

    def status(self):
        return self.cluster.status() or {}

    def until(self, condition, seconds=90):
        deadline = time.time() + seconds
        while self.runs() and time.time() < deadline and not condition():
            time.sleep(0.03)

    def until_committed(self, round):
        self.until(lambda: (self.status().get("committed_round") or 0) >= round)
        return self.status().get("committed_round")

    def stop(self, how=None):
        how = how or self.random.choice(["kill", "sigterm", *["power"] * (self.plan["disks"] == "ext4")])
        self.fault({"kill": "kill_everything", "sigterm": "sigterm_everything"}.get(
            how, "drop_unsynced_writes_of_everything"))
        runs = self.runs()
        if how == "power":
            return self.cluster.cut_all_power(runs)
        for run in runs:
            run.strike(how, [run.pid], signal.SIGKILL if how == "kill" else signal.SIGTERM)
        for run in runs:
            run.wait(40)

    def step(self, name, machines=None, seconds=150, **details):
        """Waits for the launchers, and ends those that outlast the time."""
        self.until(lambda: False, seconds)
        exits = [{"machine": one.name, "status": one.run.status, "said": one.run.stderr()[-600:]}
                 for one in machines or self.machines if one.run]
        status, copy = self.status(), None
        for machine in self.machines:
            if machine.is_running():
                machine.kill()
                machine.run.wait(20)
        if files_in(self.output) or self.output.is_file():
            copy = f"{time.time_ns()}{self.output.suffix}"
            (shutil.copytree if self.output.is_dir() else shutil.copyfile)(self.output, self.folder / "seen" / copy)
        self.note("step", name=name, exits=exits, copy=copy, state=status.get("state"),
                  committed=status.get("committed_round"), **details)
        return [one["status"] for one in exits]

    def put_input(self, name):
        """In place, with the old times, by renaming, or after deleting the old files."""
        how = self.random.choice(["in place", "same time", "renamed", "staged again"])
        self.fault("changed_input", how=how)
        if how == "staged again":
            for path in files_in(self.folder / "input"):
                path.unlink()
        for source in files_in(self.folder / name):
            path = self.folder / "input" / source.relative_to(self.folder / name)
            path.parent.mkdir(parents=True, exist_ok=True)
            if how in ["renamed", "staged again"] or not path.exists():
                shutil.copyfile(source, self.folder / "next")
                (self.folder / "next").rename(path)
                continue
            before = path.stat()
            with path.open("r+b") as file:
                file.write(source.read_bytes())
                file.truncate()
            if how == "same time":
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def remove_output(self):
        wipe(self.output) if self.output.is_dir() else self.output.unlink(missing_ok=True)

    def new_job(self):
        for folder in [*(machine.dir for machine in self.machines), self.folder / "operator/1"]:
            wipe(folder)
        name = f"again{time.time_ns()}"
        self.cluster.node_options = ["--job", name, "--lasting-copy", "none"]
        if self.plan["ledger"] == "dir":
            self.cluster.ledger = self.folder / "server" / name


@story()
def changed_input(it):
    it.start()
    it.until_committed(it.random.choice([1, 3, 6])) if it.random.random() < 0.7 else time.sleep(it.random.random())
    if is_stopped := it.random.random() < 0.5:
        it.stop()
    it.put_input("new")
    if is_stopped:
        it.start(resume=it.random.random() < 0.5)
    if 0 not in it.step("after the input changed"):
        it.start(resume=True)
        it.step("after the input changed", seconds=40)
    it.new_job()
    it.start()
    it.step("a new job on the new input")


@story()
def lost_mount(it):
    victims = it.random.sample(it.machines, it.random.choice([1, 1, 2, len(it.machines)]))
    covered = it.random.choice([it.folder / "input", *(it.folder / "input").glob("*.zarr/[uv]")])
    if it.random.random() < 0.8:
        it.start()
        time.sleep(it.random.choice([0, 0.1, 0.3, 0.6, 1.5]))
    it.fault("lost_mount", machines=len(victims))
    mounts = [machine.cover(covered) for machine in victims]
    it.start([machine for machine in it.machines if not machine.run] or it.machines)
    if it.random.random() < 0.5:  # its blocks may have to be read again
        time.sleep(it.random.random())
        it.fault("kill")
        (other := it.random.choice(it.machines)).kill()
        other.run.wait(20)
        other.start()
    it.until(lambda: False, it.random.choice([0.3, 2, 25]))
    for mount in mounts:
        mount()
    if 0 not in it.step("after a mount was lost"):
        it.start(resume=True)
        it.step("with the mount back")


@story()
def reused_ledger(it):
    it.start()
    it.step("undisturbed")
    it.fault("reused_ledger")
    is_changed = it.random.random() < 0.5
    it.put_input("new") if is_changed else it.remove_output()
    for machine in it.machines:
        wipe(machine.dir)
    if it.plan["ledger"] != "etcd" and it.random.random() < 0.6:  # and its registers are left
        for path in files_in(it.folder / "server"):
            if path.name.startswith(("record-", "coordinator-status")):
                path.unlink()
    it.start()
    it.step("on a used ledger, with new input" if is_changed else "on a used ledger")


@story(ledger="dir", disks="ext4")
def ledger_goes_back(it):
    ledger, kept, old = it.cluster.ledger, it.folder / "server/kept", it.folder / "old-ledger"
    it.start()
    it.until_committed(1)
    if is_old := it.random.random() < 0.4:
        subprocess.run(["cp", "-a", ledger, old], capture_output=True)
    committed = it.until_committed(7)
    it.stop("kill" if is_old else None)
    if it.status().get("state") == "done":
        return
    it.fault("old_ledger" if is_old else "absent_ledger")
    ledger.rename(kept)
    if is_old:
        shutil.move(old, ledger)
    it.start(resume=it.random.random() < 0.5)
    it.step("on a ledger that has gone back", seconds=30)
    wipe(ledger)
    kept.rename(ledger)
    it.start(resume=True)
    it.step("with the ledger back", at_least=committed)


@story(ledger="s3", table="s3://bucket/catalog.zarr")
def late_requests(it):
    """Writes of the first job reach the bucket after a second has replaced its output."""
    if it.random.random() < 0.5:
        it.start()
        it.step("undisturbed")
        it.new_job()
    it.start()
    it.until_committed(1)
    word, most = it.random.choice([(b"/catalog.zarr", 40), (b"/catalog.zarr/zarr.json", 0), (b"/catalog.zarr/id/", 1),
                                   (b"DELETE /bucket/catalog.zarr", 10), (b"/bucket/.blockwork", 30), (b"/record-", 2)])
    skipped = it.random.randint(0, most)
    for machine in it.machines:
        it.cluster.proxy.hold(machine.address, it.random.choice([2, 40]), word, skipped)
    it.until(it.cluster.proxy.count_held)
    time.sleep(0.5)
    it.cluster.proxy.stop_holding()
    it.stop("kill")
    it.start(resume=True)
    it.step("after writes were held up")
    it.put_input("new")
    it.new_job()
    it.start()
    it.step("a new job on the new input")
    it.fault("late_requests", requests=it.cluster.proxy.release())
    it.step("after late requests")


@story(table="catalog.csv")
def edited_output(it):
    it.start()
    it.step("undisturbed")
    it.fault("edited_output")
    it.output.write_text(it.output.read_text().replace("anticyclone", "ANTICYCLONE").replace(",1,", ",7,", 1))
    before = digests(it.output.parent)
    if it.random.random() < 0.5:
        it.new_job()
    it.start(resume=it.random.random() < 0.5)
    it.until(lambda: False)
    it.step("after the user edited the output", is_kept=digests(it.output.parent) == before)


@story()
def lost_for_good(it):
    """All disks but one are lost. The job must pause until it is told to begin again."""
    it.cluster.program = [*it.cluster.program, "--on-loss", "wait"]
    it.start()
    it.until_committed(2)
    it.fault("empty_disk", machines=len(it.machines) - 1)
    for machine in it.machines[1:]:
        machine.kill()
    for machine in it.machines[1:]:
        machine.run.wait(20)
        wipe(machine.dir)
    it.start()
    it.until(lambda: it.status().get("missing_blocks"), 60)
    if named := it.status().get("missing_blocks"):
        subprocess.run([*it.machines[0].inside, BLOCKWORK, "restart", it.machines[0].dir], capture_output=True)
    it.step("after a restart", named=named)


@story()
def from_start(it):
    it.start()
    it.until_committed(3)
    it.stop()
    it.start(resume=True, from_start=True)
    it.until(lambda: False)
    it.step("after --from-start", is_ignored=all("is ignored" in machine.run.stderr() for machine in it.machines))


@story()
def deleted_output(it):
    it.start()
    it.step("undisturbed")
    holders = [machine for machine in it.machines if "writes it again" not in machine.run.stderr()]
    it.fault("deleted_output")
    it.remove_output()
    if it.plan["disks"] == "ext4":
        subprocess.run(["sync", "-f", it.output.parent], check=True)
        it.stop("power")
    it.start(holders[:1], resume=True)
    it.step("after the output was deleted", holders[:1])


@story(table="catalog.csv", disks="tmpfs", ledger="dir")
def no_room_for_the_output(it):
    """The job is done, but cannot be written. Then there is room, though perhaps at first no ledger."""
    it.start()
    it.until_committed(1)
    it.fault("full_output_folder")
    next(filling := fill(it.folder / "homes"))
    is_written = 0 in it.step("with no room for the output")
    next(filling, None)
    if not is_written and it.random.random() < 0.5:
        it.fault("absent_ledger")
        it.cluster.ledger.rename(it.folder / "server/kept")
        it.start(resume=True)
        it.step("on a ledger that has gone back", seconds=30)
        wipe(it.cluster.ledger)
        (it.folder / "server/kept").rename(it.cluster.ledger)
    it.start(resume=True)
    it.step("with room again")


@story()
def no_room_in_any_store(it):
    it.start()
    it.until_committed(1)
    fillings = [fill(machine.disk) for machine in it.machines]
    for filling in fillings:
        it.fault("full_disk")
        next(filling)
    it.until(lambda: it.status().get("state") == "paused", 40)
    for filling in fillings:
        next(filling, None)
    it.step("once the stores have room")


@story(ledger="s3", disks="tmpfs")
def direct_trials(it):
    probes.run(it)


# For each step: the promise, the oceans that a catalog may be of, and whether the job must end well. A job that need
# not may be refused. In every step, status 0 on any machine says that the catalog is there.
STEPS = {
    "undisturbed": (93, ["old"], True),
    "after the input changed": (88, ["old", "new"], False),
    "a new job on the new input": (93, ["new"], True),
    "after a mount was lost": (88, ["old"], False),
    "with the mount back": (61, ["old"], True),
    "on a used ledger": (92, ["old"], False),
    "on a used ledger, with new input": (92, ["new"], False),
    "on a ledger that has gone back": (66, [], False),
    "with the ledger back": (66, ["old"], True),
    "after writes were held up": (78, ["old"], True),
    "after late requests": (78, ["new"], True),
    "after the user edited the output": (82, None, False),
    "after a restart": (58, ["old"], True),
    "after --from-start": (62, ["old"], True),
    "after the output was deleted": (79, ["old"], True),
    "with no room for the output": (75, ["old"], False),
    "with room again": (78, ["old"], True),
    "once the stores have room": (59, ["old"], True),
}


def check(folder, plan, events):
    for event in events:
        if event["kind"] == "probe" and event["seen"] != event["wanted"]:
            yield event["promise"], f"{event['what']}: {event['seen']} and not {event['wanted']}: {event['said']}"
        if event.get("is_ignored"):
            yield 62, "every machine was given --from-start, and every one ignored it"
    for event in (event for event in events if event["kind"] == "step"):
        (promise, oceans, must_end_well), name = STEPS[event["name"]], event["name"]
        statuses = [one["status"] for one in event["exits"]]
        said = {one["machine"]: one["said"][-200:] for one in event["exits"] if one["status"] != 0}
        if oceans is None:
            if not event["is_kept"]:
                yield promise, f"{name}, it was replaced"
            continue
        ocean = event["copy"] and analyses.ocean_of(folder, plan["smooth"], analyses.catalog_in(folder, event))
        is_left_over = ocean == "old" and name == "on a used ledger, with new input" and 0 not in statuses
        if ocean and ocean not in oceans and not is_left_over:
            yield promise, f"{name}, the catalog is {ocean}; the statuses are {statuses}"
        elif 0 in statuses and not ocean:
            yield promise, f"{name}, a machine exited with 0, but there is no catalog"
        elif must_end_well and set(statuses) != {0}:
            yield promise, f"{name}, the statuses are {statuses}: {said}"
        elif None in statuses:
            yield 66 if promise == 66 else 53, f"{name}, the job neither ended nor was refused: {said}"
        if any(status is not None and status not in [0, 1, 2] for status in statuses):
            yield 70, f"{name}, the statuses are {statuses}: {said}"
        if (event["committed"] or 0) < (event.get("at_least") or 0):
            yield promise, f"{name}, round {event['at_least']} is no longer committed"


def alter_step(name, **changes):
    def doctor(events):
        event = next(event for event in events if event["kind"] == "step" and event["name"] == name)
        event.update(changes)
        return STEPS[name][0]

    return doctor


def alter_probe(events):
    event = next(event for event in events if event["kind"] == "probe")
    event["seen"] = None
    return event["promise"]


WELL = [{"machine": "m0", "status": 0, "said": ""}]
WRONG = {"exits": WELL, "copy": "doctored", "content": "id\n"}
DOCTORS = {
    "a direct trial sees something else": alter_probe,
    "--from-start never acts": alter_step("after --from-start", is_ignored=True),
    "a full folder leaves a part of the catalog": alter_step("with no room for the output", **WRONG),
    "changed input gives a catalog of neither": alter_step("after the input changed", **WRONG),
    "a lost mount is taken for land": alter_step("after a mount was lost", **WRONG),
    "a used ledger gives status 0 and no catalog": alter_step("on a used ledger", exits=WELL, copy=None),
    "a used ledger gives another catalog": alter_step("on a used ledger, with new input", **WRONG),
    "a ledger that has gone back is used": alter_step("on a ledger that has gone back", exits=WELL),
    "a ledger that has gone back costs a commit": alter_step("with the ledger back", committed=0),
    "a late request spoils a catalog": alter_step("after late requests", **WRONG),
    "an edited output is replaced": alter_step("after the user edited the output", is_kept=False),
    "a deleted output is not written again": alter_step("after the output was deleted", copy=None),
}


def try_doctored(folder, plan, events):
    verdicts = {}
    for name, doctor in DOCTORS.items():
        with contextlib.suppress(StopIteration):
            promise = doctor(altered := json.loads(json.dumps(events)))
            verdicts[name] = promise in {number for number, _ in check(folder, plan, altered)}
    return verdicts


if __name__ == "__main__":
    os.umask(0o077)
    operator = Operator(Path(sys.argv[1]))
    STORIES[operator.plan["story"]](operator)
    os._exit(0)
