"""The faults that a machine of series.py does to itself. Each touches only the processes and ports of one lane.

Time is divided into slots. All machines draw the same fault for a slot, and so know without a word whose turn it is.
Few of those meet a move, so one machine spends the rest of each slot waiting for one, with an extra fault.
In the lane `files`, and with a bucket, the extra fault is for the machine that writes the output.
"""

import contextlib
import random
import signal
import socket
import subprocess
import time

import disks
from harness import children, send_signal
from record import Recorder, spans, whole_lines

LANES_WITHOUT_MOVES = ["bulk", "files", "drills"]
SLOTS_BETWEEN_RUINS = 3
SLOTS_BETWEEN_WRITERS = 3
INTO_A_MOVE_SECONDS = 0.05  # any sooner, and the clocks' skew could hide that the move had begun
LASTS_SECONDS = [0.3, 1, 1, 2, 2, 3, 4, 4, 15]
RUINS = ["empty_disk", "old_disk", "old_disk", "corrupt_disk", "gone_for_good"]
OTHERS = ["kill", "fail_silent", "fail_silent", "pause", "pause", "kill_worker", "stop_worker", "two_deaths"]
PARTITIONS = ["partition_one_way", "partition_one_way", "partition_two_way", "partition_two_way",
              "partition_workers", "partition"]


class SelfFaults:
    """Each method that is named above injects its fault, yields, and repairs it."""

    def __init__(self, options):
        self.options, self.table = options, f"audit{options.port}"
        self.names = [f"m{index}" for index in range(len(options.hosts))]
        self.kinds = OTHERS if options.without_partitions else OTHERS + PARTITIONS
        self.recorder = Recorder(options.record / f"faults-{options.lane}")
        if not options.without_partitions:
            self.nft(f"add table ip {self.table}\ndelete table ip {self.table}")
        notes = [note for path in self.recorder.folder.glob("*.notes") for note in whole_lines(path)]
        for fault in spans(sorted(notes, key=lambda note: note["time"])):
            if fault["until"] == float("inf"):  # a loss of power cut it short
                self.recorder.repaired(fault["name"], *fault["machines"])

    def befall(self, machine):
        self.machine, gap = machine, self.options.gap_seconds
        while (slot := int(time.time() // gap) + 1) * gap < self.options.until:
            self.lie_in_wait(slot - 1, slot * gap)
            machine.wait(slot * gap)
            self.random = random.Random(f"{self.options.seed} {self.options.lane} {slot}")
            if slot % SLOTS_BETWEEN_RUINS == 0:
                self.consider_ruin(slot, (slot + SLOTS_BETWEEN_RUINS - 0.5) * gap)
            else:
                self.consider(slot, (slot + 0.9) * gap)
        machine.wait(float("inf"))

    def lie_in_wait(self, slot, deadline):
        """It draws by itself, so the slots' own faults are the same with it and without."""
        self.random = random.Random(f"{self.options.seed} {self.options.lane} {slot} extra")
        name = self.random.choice([name for name in self.kinds if name not in ["two_deaths", "partition"]])
        self.side = [self.random.choice(self.names)]
        if (self.options.lane == "files" or self.options.bucket) and slot % SLOTS_BETWEEN_WRITERS == 1:
            self.side = [self.options.machine]
            if self.machine.wait(deadline, self.writes_output(self.random.choice(["running", "done"]))):
                self.strike(name, slot, label=f"writer {name}")
        if self.options.lane in LANES_WITHOUT_MOVES or self.options.machine not in self.side:
            return
        if self.machine.wait(deadline, self.blocks_move()):
            time.sleep(INTO_A_MOVE_SECONDS)
            self.strike(name, slot, label=f"extra {name}")

    def consider(self, slot, deadline):
        """The victim is drawn, or is the coordinator, or is whoever is given a hot block."""
        name, me = self.random.choice(self.kinds), self.options.machine
        group = {"two_deaths": 2, "partition": self.random.randint(2, len(self.names) // 2)}.get(name)
        self.side = self.random.sample(self.names, group or 1)
        role = self.random.choice(["any", "coordinator", "receiver"])
        at_random = time.time() + self.random.uniform(0, 0.5) * self.options.gap_seconds
        aims_at_move = self.options.lane not in LANES_WITHOUT_MOVES and not group
        if not group and role == "coordinator":
            self.side = [self.machine.share.ask().get("coordinator")]
        if aims_at_move and role == "receiver":
            if self.machine.wait(deadline, self.block_arrives()):
                self.side = [me]
                self.strike(name, slot)
        elif me in self.side:
            self.machine.wait(*((deadline, self.blocks_move()) if aims_at_move else (at_random,)))
            self.strike(name, slot)

    def consider_ruin(self, slot, deadline):
        """Only once a commit has been made wholly after the last ruin: then the job must finish with no help."""
        name, self.side = self.random.choice(RUINS), [self.random.choice(self.names)]
        if self.options.machine not in self.side:
            return
        first_commits, self.backups = {}, {}

        def is_safe():
            share = self.machine.share
            if (status := share.ask()).get("state") != "running":
                return False
            if share not in first_commits:
                first_commits[share], self.backups[share] = status["commits"], disks.back_up(share.store)
                return False
            return status["commits"] == 0 or status["commits"] >= first_commits[share] + 2

        if self.machine.wait(deadline, is_safe):
            if self.options.lane not in LANES_WITHOUT_MOVES:
                self.machine.wait(min(deadline, time.time() + self.options.gap_seconds), self.blocks_move())
            if self.machine.share in self.backups:
                self.strike(name, slot)

    def blocks_move(self):
        last = {}

        def moves():
            before = dict(last)
            last.update(self.machine.share.ask())
            return before and last["blocks_moved"] > before["blocks_moved"] and (
                last["recoveries"] == before["recoveries"])

        return moves

    def writes_output(self, state):
        """A draft has no name, so only the log tells."""
        def writes():
            share = self.machine.share
            is_writer = any(b'"output-writer"' in log.read_bytes() for log in share.recorder.folder.rglob("*.jsonl"))
            return is_writer and not share.appeared and share.ask().get("state") == state

        return writes

    def block_arrives(self):
        def arrives():
            with contextlib.suppress(FileNotFoundError):
                mark = self.machine.share.recorder.folder / "restoring"
                is_fresh = time.time() - mark.stat().st_mtime < 0.2
                mark.unlink()
                return is_fresh and self.machine.share.ask().get("state") == "running"

        return arrives

    def strike(self, name, slot, label=None):
        rest = [other for other in self.names if other not in self.side]
        some = self.random.sample(rest, self.random.choice([1, 3, len(rest) // 2, len(rest)]))
        self.others = rest if name == "partition" else some if name.startswith("partition_") else []
        self.share, lasts = self.machine.share, self.random.choice(LASTS_SECONDS)
        self.workers = children(*children(self.share.launcher.process.pid)) if name.endswith("worker") else None
        if self.workers == []:
            return
        machines = sorted(self.side + self.others)
        self.recorder.note("fault", name=label or name, machines=machines, slot=slot)
        fault = getattr(self, name)()
        try:
            if next(fault, "is over") is None:
                self.machine.wait(time.time() + lasts)
        finally:
            next(fault, None)
            self.recorder.repaired(label or name, *machines)

    def kill(self, damage=lambda store, random: None):
        self.share.kill()
        damage(self.share.store, self.random)
        yield
        self.share.start()

    two_deaths = kill

    def fail_silent(self):
        send_signal(self.share.launcher.processes(), signal.SIGSTOP)
        yield
        if self.share is self.machine.share:
            self.share.kill()
            self.share.start()

    def pause(self):
        send_signal(self.share.launcher.processes(), signal.SIGSTOP)
        yield
        send_signal(self.share.launcher.processes(), signal.SIGCONT)

    def kill_worker(self, number=signal.SIGKILL):
        send_signal([self.random.choice(self.workers)], number)
        yield

    def stop_worker(self):
        yield from self.kill_worker(signal.SIGSTOP)

    def empty_disk(self, damage=disks.wipe):
        yield from self.kill(damage)
        self.share.ask()  # it must not answer from what is on its disk

    def old_disk(self):
        yield from self.empty_disk(self.backups[self.share])

    def corrupt_disk(self):
        yield from self.empty_disk(self.random.choice([disks.corrupt, disks.truncate]))

    def gone_for_good(self):
        """The job has to finish without this machine and its disk. It waits for that here, and so never yields."""
        self.share.kill()
        disks.wipe(self.share.store)
        while self.share.ask_from_outside().get("state") not in ["done", "failed"]:
            time.sleep(0.5)
        self.share.start()
        yield from ()

    def partition_two_way(self, ways=("input", "output"), spared_ports=0):
        hosts = ", ".join(socket.gethostbyname(self.options.hosts[self.names.index(name)]) for name in self.others)
        ports = f"{self.options.port + spared_ports}-{self.options.last_port}"
        rules = [f"add table ip {self.table}"]
        for way in ways:
            rules.append(f"add chain ip {self.table} {way} {{ type filter hook {way} priority 0; }}")
            rules += [f"add rule ip {self.table} {way} ip {'saddr' if way == 'input' else 'daddr'} {{ {hosts} }} "
                      f"{protocol} {end} {ports} drop" for protocol in ["tcp", "udp"] for end in ["sport", "dport"]]
        self.nft("\n".join(rules))
        yield
        self.nft(f"delete table ip {self.table}")

    partition = partition_two_way

    def partition_one_way(self):
        yield from self.partition_two_way([self.random.choice(["input", "output"])])

    def partition_workers(self):
        yield from self.partition_two_way(self.random.sample(["input", "output"], self.random.randint(1, 2)), 1)

    @staticmethod
    def nft(rules):
        subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
