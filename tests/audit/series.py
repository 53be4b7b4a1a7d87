"""One machine's share of a series of recorded jobs. Start it on each with the same options; see README.md.

It takes no orders: the jobs and the faults follow from the options and the clock. After a loss of power, start it
again. A host that is not among the --hosts is an observer, which only watches.
"""

import argparse
import itertools
import os
import random
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

import self_faults  # noqa: E402
from harness import BLOCKWORK, Job, wait_until, words  # noqa: E402
from record import Recorder, whole_lines  # noqa: E402
from stalls import LONGEST_STALL_SECONDS  # noqa: E402

LANES = ["cells", "more-cells", "bulk"]  # they run side by side, and are each other's load
WINDOW_LANES = ["windows", "more-windows", "files"]  # another such set
ALL_LANES = [*LANES, *WINDOW_LANES, "drills"]  # the last can run beside either set
PORTS_IN_A_LANE = 10
WINDOWS_IN_AN_ITERATION = 4
AUDIT_BLOCKS = 60
FLOOD = "--blocks 2,4,4 --rounds 2 --merge-every 1 --ghost-bytes 65536 --merge-bytes 2097152"
SMALL_MERGES = "--blocks 2,2,4 --rounds 100 --merge-every 1 --ghost-bytes 64 --state-bytes 1024 --merge-bytes 64"
LATE_MACHINE_SECONDS = 4
OBSERVER_WAITS_SECONDS = 15


def describe_census_of_files(options, turn, recovery):
    """Its blocks lie across the files' chunks, so machines fetch cells from each other."""
    grid = ["rectilinear", "curvilinear"][turn // 2 % 2]
    program, labels = ("census", "") if grid == "rectilinear" else ("model-census", "--labels labels.nc")
    blocks = f"--blocks {options.file_ocean.split(',')[0]},1,4,8 --window 2"
    return (words(BLOCKWORK, "census", options.inputs / f"{grid}-{options.file_ocean}.nc", "--smooth 8", blocks,
                  "-o catalog.csv", labels, "--commit", ["auto", "auto", 6][turn % 3], recovery),
            [program, 64, options.file_ocean, "--smooth", 8])


def describe_job(options, number, folder):
    """Its program, and what the record says of it."""
    turn = number + options.seed + ALL_LANES.index(options.lane) * 3
    recovery = f"--recovery {['replay', 'rollback'][turn % 2]}"
    if options.lane == "files":
        return describe_census_of_files(options, turn, recovery)
    if options.lane == "drills":  # only a small, pure merge in a loop may take swap rounds
        return (words(BLOCKWORK, "drill", SMALL_MERGES, "--commit", ["auto", "auto", 7, "auto", 40][turn % 5],
                      "--schedule", ["auto", "4,4", 16][turn % 3], recovery), ["drill", 16, *words(SMALL_MERGES)])
    if options.lane != "bulk":
        plan = ["windows"] * (options.lane in WINDOW_LANES)
        iterations = options.iterations * (WINDOWS_IN_AN_ITERATION if plan else 1)
        about = [iterations, ["steady", "fickle", "one-off"][turn % 3]]
        commits = f"--commit {['auto', 'auto', 7, 'auto', 40][turn % 5]}"
        return (words(BLOCKWORK.parent / "audit_job", folder, *about, AUDIT_BLOCKS, *plan, commits, recovery),
                [*(plan or ["audit"]), AUDIT_BLOCKS, *about])
    if turn % 5 == 4:  # every machine sends to one
        return words(BLOCKWORK, "drill", FLOOD, "--schedule 32", recovery), ["drill", 32, *words(FLOOD)]
    return (words(BLOCKWORK, "census --synthetic", options.ocean, "--smooth 8 --blocks 4,1,8,8 -o catalog.csv",
                  "--commit", ["auto", "auto", 6][turn % 3], recovery), ["census", 256, options.ocean, "--smooth", 8])


def dying_with_us(command):
    """The kernel sends no signal for a parent that had died before setpriv asked for one, so the shell looks."""
    check = f'[ $PPID = {os.getpid()} ] || kill -KILL $$; exec "$@"'
    return [*words("setpriv --pdeathsig KILL sh -c"), check, "sh", *command]


def commit_every(program):
    """None unless it is a fixed number of rounds."""
    return next((int(value) for option, value in zip(program, program[1:])
                 if option == "--commit" and value.isdigit()), None)


class Share:
    """This machine's part in one job."""

    def __init__(self, options, number):
        self.options, self.name = options, f"{options.lane}-{number:03}"
        self.recorder = Recorder(options.record / self.name)
        self.home = options.disk / self.name
        self.store, self.observer = self.home / "store", self.recorder.folder / "observer"
        self.home.mkdir(parents=True, exist_ok=True)
        self.program, self.about = describe_job(options, number, self.recorder.folder)
        self.launcher, self.appeared = None, set()
        if random.Random(f"{options.seed} {self.name}").choice(options.hosts) == options.host:
            (self.recorder.folder / "slow").touch()

    def notes(self, kind):
        return [note for path in self.recorder.folder.glob("*.notes") for note in whole_lines(path)
                if note["kind"] == kind]

    def command(self, store, port):
        options = self.options
        count = len(options.hosts)
        return dying_with_us(words(
            BLOCKWORK, "node --name", options.machine, "--store", store,
            f"--listen {options.host}:{port} --ports {options.port + 1}:{options.last_port}",
            f"--job {options.seed}-{self.name} --machines {count - count // 8} --processes 2",
            *options.node_options, "--logs", store.parent / "logs" if store == self.observer else
            self.recorder.folder / "logs", "--", *self.program, "--json"))

    def ask_from_outside(self):
        """Status needs the job's description, which a launcher writes even if its node then finds its port taken."""
        if not (self.observer / "job.json").exists():
            with socket.create_server((self.options.host, 0)) as taken:
                subprocess.run(self.command(self.observer, taken.getsockname()[1]), cwd=self.home, capture_output=True)
            shutil.rmtree(self.observer / "logs", ignore_errors=True)
        return self.ask(self.observer)

    def ask(self, store=None):
        """Empty unless it comes from the ledger."""
        status = self.recorder.status(BLOCKWORK, "status", store or self.store, "--json")
        return status if status and status["ledger_answers"] else {}

    def has_begun_elsewhere(self):
        time.sleep(max(0, self.options.until + LATE_MACHINE_SECONDS - time.time()))
        return wait_until(self.ask_from_outside, "the ledger")["coordinator"] is not None

    def start(self):
        self.note_end(-9)  # of one that a loss of power took
        self.launcher = Job(self.command(self.store, self.options.port), self.store, self.recorder.folder / "last",
                            self.home)

    def note_end(self, exit_status, survivors=()):
        stdout, stderr = (self.recorder.folder / f"last.{stream}" for stream in ["stdout", "stderr"])
        if stdout.exists() and stderr.exists():
            self.recorder.launcher(self.options.machine, exit_status, stdout.read_text(), stderr.read_text(),
                                   self.home, survivors)
            stdout.unlink()

    def kill(self):
        self.launcher.kill()
        self.note_end(self.launcher.process.returncode)
        self.launcher = None

    def note_new_outputs(self):
        """What each held when it was first seen under its final name."""
        for key, name in [("catalog", "catalog.csv"), ("labels", "labels.nc")]:
            if name not in self.appeared and (kept := self.recorder.keep_catalog(self.home, name)):
                self.appeared.add(name)
                self.recorder.note("appeared", machine=self.options.machine, **{key: kept})

    def is_over(self):
        """A launcher that ends by itself is run once more, to see whether this machine can give the result."""
        if not self.launcher or (exit_status := self.launcher.process.poll()) is None:
            return False
        is_again = any(run["exit_status"] != -9 for run in self.notes("launcher"))
        if is_again:
            self.recorder.note("asked-again", machine=self.options.machine, stdout=self.launcher.stdout)
        self.note_end(exit_status, self.launcher.processes())
        if not is_again:
            self.start()
        return is_again


def shares(options):
    """From where it left off, until the time is up and nobody has begun another."""
    begun = sorted(int(path.parent.name.rpartition("-")[2])
                   for path in options.record.glob(f"{options.lane}-*/*.notes"))
    for number in itertools.count(begun[-1] if begun else 0):
        share = Share(options, number)
        if time.time() > options.until and not share.notes("job") and not share.has_begun_elsewhere():
            return shutil.rmtree(share.recorder.folder)
        share.recorder.job(*share.about, commit_every=commit_every(share.program))
        yield share


class Machine:
    """The jobs go on, one after another, whenever a fault waits."""

    def __init__(self, options):
        self.options, self._shares = options, shares(options)
        self._take_next()

    def _take_next(self):
        self.share = next(self._shares, None)
        if not self.share:
            raise EOFError
        self.share.start()

    def wait(self, until, condition=lambda: False):
        """Whether the condition was met in time."""
        while time.time() < until:
            self.share.note_new_outputs()
            if self.share.is_over():
                finished = self.share
                self._take_next()
                shutil.rmtree(finished.store, ignore_errors=True)
            if condition():
                return True
            time.sleep(0.02)
        return False


def take_part(options):
    try:
        self_faults.SelfFaults(options).befall(Machine(options))
    except EOFError:
        for home in options.disk.glob(f"{options.lane}-*"):
            if (options.record / home.name).exists():
                recorder = Recorder(options.record / home.name)
                recorder.note("left", machine=options.machine, catalog=recorder.keep_catalog(home))


def watch(options):
    """The observer sees a job's end before the machines do, so it may turn to one more that none of them will begin.

    It drops that one, unless it has waited for so long that the machines must have hung in the job before.
    """
    for share in shares(options):
        turned_at, has_begun = time.time(), False
        while (status := share.ask_from_outside()).get("state") not in ["done", "failed"]:
            has_begun = has_begun or status.get("coordinator") is not None
            if status and not has_begun and time.time() > options.until + OBSERVER_WAITS_SECONDS:
                if time.time() - turned_at <= LONGEST_STALL_SECONDS:
                    shutil.rmtree(share.recorder.folder)
                return
            time.sleep(0.1)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lane", choices=ALL_LANES)
    parser.add_argument("--host", required=True, help="by which the others reach this one")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="of m0,m1,...")
    parser.add_argument("--record", type=Path, required=True, help="the same path everywhere, which no fault touches")
    parser.add_argument("--disk", type=Path, required=True, help="for the stores and the output")
    parser.add_argument("--until", type=float, required=True, help="the Unix time after which nothing new begins")
    parser.add_argument("--seed", type=int, required=True, help="one that this ledger has not seen")
    parser.add_argument("--first-port", type=int, default=7000, help=f"of {len(ALL_LANES) * PORTS_IN_A_LANE}")
    parser.add_argument("--iterations", type=int, default=15, help="of the audit's own job")
    parser.add_argument("--ocean", default="4,16,1024,2048", help="the size of the census")
    parser.add_argument("--inputs", type=Path, default=".", help="what bench/scale/inputs.sh has made")
    parser.add_argument("--file-ocean", default="24,8,512,1024", help="the size of the census of files")
    parser.add_argument("--gap-seconds", type=float, default=7, help="between the faults of one lane")
    parser.add_argument("--without-partitions", action="store_true", help="where nft does not work")
    parser.add_argument("node_options", nargs="+", help="after --: --secret, --ledger and its certificates")
    options = parser.parse_intermixed_args()
    options.port = options.first_port + ALL_LANES.index(options.lane) * PORTS_IN_A_LANE
    options.last_port = options.port + PORTS_IN_A_LANE - 1
    options.machine = f"m{options.hosts.index(options.host)}" if options.host in options.hosts else "observer"
    return options


if __name__ == "__main__":
    given = parse_options()
    os.environ["AUDIT_MACHINE"] = given.machine
    (watch if given.machine == "observer" else take_part)(given)
