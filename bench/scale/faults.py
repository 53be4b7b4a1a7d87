"""The faults that a run can name, each after a `+`. Each machine applies those that concern it.

    m7@5            machine 7 stops without closing a connection, as it reaches round 5
    m7@3s           the same, 3 s after the start
    writer@3s       the same for the machine that is to write the catalog; or `coordinator@3s`
    twentieth@3s    the same for a twentieth of all machines at once, which are drawn at random
    deaths          every 10 s another machine stops so: the coordinator third, the writer sixth, others at random
    m7-throttled    machine 7 is stopped for 16 ms of every 20
    m7-overloaded   other programs leave the workers of machine 7 a fifth of its core
    cold            the first packets between two machines, or after 30 s of quiet, are lost for 2 to 6 s
    m4-m7-cut       machines 4 to 7 are cut off from all others and from the ledger, from 12 s to 27 s after the start
"""
import contextlib
import math
import os
import random
import re
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/cluster"))
from slow_first_packets import rules_for_slow_first_packets  # noqa: E402

SECONDS_BETWEEN_DEATHS = 10
STOPPED_SECONDS = 12  # long after the others have given it up
CUT_FROM_SECONDS, CUT_SECONDS = 12, 15


def freeze_options(names):
    return [f"--freeze={name}" for name in names if re.fullmatch(r"m\d+@\d+", name)]


@contextlib.contextmanager
def firewall(table, rules):
    subprocess.run(["nft", "-f", "-"], input=f"table ip {table} {{\n{rules}\n}}", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def addresses_of(hosts):
    return [socket.gethostbyname(host) for host in hosts]


def network_for(names, options):
    """What must be in force before the run begins."""
    if "cold" not in names:
        return contextlib.nullcontext()
    peers = [host for host in [*options.hosts, *options.ledger] if host != options.host]
    return firewall("cold", rules_for_slow_first_packets(addresses_of(peers), seconds=[1, 2, 3]))


class Faults:
    """Applies them to one machine's processes until `ended` is set. `note` records when one strikes."""

    def __init__(self, options, job, process, log, note):
        self.options, self.job, self.process, self.log, self.note = options, job, process, log, note
        self.ended = threading.Event()

    def start(self, name):
        me = f"m{self.options.index}"
        if timed := re.fullmatch(rf"({me}|writer|coordinator|twentieth)@([\d.]+)s", name):
            return self.in_background(self.die_after, float(timed[2]), timed[1])
        if cut := re.fullmatch(r"m(\d+)-m(\d+)-cut", name):
            return self.in_background(self.cut_off, range(int(cut[1]), int(cut[2]) + 1))
        others = {"deaths": self.die_in_turn, f"{me}-throttled": self.throttle, f"{me}-overloaded": self.overload}
        return self.in_background(others[name]) if name in others else None

    def in_background(self, *call):
        thread = threading.Thread(target=call[0], args=call[1:])
        thread.start()
        return thread

    def send(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def is_machine(self, name):
        """Whether it has that name, is in that group, or has been given that role at some time."""
        if name == "twentieth":
            machines = self.options.machines
            return self.options.index in random.Random(self.job).sample(range(machines), math.ceil(machines / 20))
        events = {"writer": ["output-writer"], "coordinator": ["start", "takeover", "takeover-with-votes"]}
        if name not in events:
            return name == f"m{self.options.index}"
        return any(f'"event":"{event}"' in self.log.read_text() for event in events[name])

    def die(self):
        self.send(signal.SIGSTOP)
        self.note("died")
        self.ended.wait(STOPPED_SECONDS)
        self.send(signal.SIGKILL)

    def die_after(self, seconds, victim):
        if not self.ended.wait(seconds) and self.is_machine(victim):
            self.die()

    def die_in_turn(self):
        victims = [f"m{index}" for index in range(self.options.machines) if index != self.options.founder]
        random.Random(self.job).shuffle(victims)
        victims[2], victims[5] = "coordinator", "writer"
        for victim in victims:
            if self.ended.wait(SECONDS_BETWEEN_DEATHS):
                return
            if self.is_machine(victim):
                return self.die()

    def throttle(self):
        while not self.ended.wait(0.004):
            self.send(signal.SIGSTOP)
            self.ended.wait(0.016)
            self.send(signal.SIGCONT)

    def overload(self):
        workers = self.options.processes or 1
        niceness = 5 if workers > 1 else 0  # that of the workers
        rivals = [subprocess.Popen(["nice", "-n", str(niceness), "sh", "-c", "while :; do :; done"])
                  for _ in range(4 * workers)]
        self.ended.wait()
        for rival in rivals:
            rival.kill()
            rival.wait()

    def cut_off(self, rack):
        if self.options.index not in rack or self.ended.wait(CUT_FROM_SECONDS):
            return
        outside = [host for index, host in enumerate(self.options.hosts) if index not in rack] + self.options.ledger
        listed = ", ".join(addresses_of(outside))
        chains = [f"chain {hook} {{\ntype filter hook {hook} priority 0\n"
                  f"ip {field} {{ {listed} }} ip protocol {{ tcp, udp }} drop\n}}"
                  for hook, field in [("input", "saddr"), ("postrouting", "daddr")]]
        with firewall("cut", "\n".join(chains)):
            self.note("cut-off")
            self.ended.wait(CUT_SECONDS)
        self.note("healed")
