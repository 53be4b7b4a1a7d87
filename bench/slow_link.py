"""A census on eight separate machines, one of which has a link of 20 Mbit/s, against the other seven alone.

It needs root, `ip` and `tc`, and runs in network namespaces of its own.
"""
import contextlib
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from functools import partial

from fleet import Fleet, cores_for
from harness import alternate, expect, row

MACHINES = 8
CENSUS = "--synthetic 128,10,2400,3600 --smooth 8 --blocks 128,1,8,8"
ROLES = {"no role": 6, "a replica of the output": 3, "the coordinator's role": 0}


@contextlib.contextmanager
def slow_link() -> Iterator[str]:
    """Gives the words that run a command at its far end."""
    with subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as far:
        assert far.stdout and far.stdout.readline()
        there, narrow = f"nsenter -t {far.pid} -n", "root tbf rate 20mbit burst 64kb latency 50ms"
        for line in ["ip link set lo up", f"ip link add name near type veth peer name far netns {far.pid}",
                     "ip link set near up", f"{there} ip link set far up", f"{there} ip link set lo up",
                     *(f"ip addr add 10.9.0.{i + 1}/24 dev near" for i in range(MACHINES)),
                     f"{there} ip addr add 10.9.0.100/24 dev far",
                     f"tc qdisc add dev near {narrow}", f"{there} tc qdisc add dev far {narrow}"]:
            subprocess.run(line.split(), check=True)
        yield there


def compare(far_end: str) -> None:
    census, digests = f"{CENSUS} --seed {random.randrange(10**6)}", set()

    def run(slow: int | None) -> float:
        class Linked(Fleet):
            def place(self, number: int) -> tuple[str, str]:
                return (far_end, "10.9.0.100") if number == slow else ("", f"10.9.0.{number + 1}")

            def add(self, core: int) -> subprocess.Popen:
                while len(self.nodes) == 1 and self.nodes[0].poll() is None and not self.status().get("coordinator"):
                    time.sleep(0.01)
                return super().add(core)

        with Linked(census, cores_for(MACHINES - (slow is None))) as fleet:
            seconds, _, digest = fleet.finish()
        digests.add(digest)
        expect(len(digests) == 1, "a slow link has changed the catalog")
        return seconds

    without, *others = alternate(*(partial(run, slow) for slow in [None, *ROLES.values()]))
    for role, figures in zip(ROLES, others):
        ratio = figures.median / without.median
        row(f"census, a link of 20 Mbit/s on the machine with {role}",
            f"{figures}, against {without} without it: {ratio:.2f} times", "1.15 times", ratio <= 1.15)


if __name__ == "__main__":
    if sys.argv[1:] != ["inside"]:
        os.execvp("unshare", ["unshare", "-n", sys.executable, __file__, "inside"])
    with slow_link() as words:
        compare(words)
