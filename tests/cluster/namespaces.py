"""Separate machines on one host: each has its own network, steady clock and disk.

The namespaces have no names. Each lives only as long as a process that reads a pipe from us, so
none can collide with another test's or outlive this one, however it ends.
"""

import collections
import functools
import itertools
import os
import subprocess
from pathlib import Path

from harness import wait_until, words
from slow_first_packets import rules_for_slow_first_packets

NODE_PORT = 7000

Socket = collections.namedtuple("Socket", "port listens unsent_bytes")


@functools.cache
def why_unavailable():
    """None if namespaces can be made here."""
    trial = "ip link add name hub type bridge && nft add table ip trial"
    done = subprocess.run(["unshare", "--net", "--mount", "--time", "sh", "-c", trial],
                          capture_output=True, text=True)
    if done.returncode != 0:
        return f"needs root, namespaces, ip and nft: {done.stderr.strip()}"


class Namespace:
    def __init__(self, uptime_days=0):
        command = words("unshare --net --mount --time --monotonic", uptime_days * 86400, "cat")
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.pid = self._holder.pid
        self._holder.stdin.write(b"\n")
        self._holder.stdin.flush()
        assert self._holder.stdout.readline(), "cannot make a namespace"

    def inside(self, *command):
        """The command line that runs `command` here, for as long as we live."""
        return words("nsenter --net --mount --wd=. --target", self.pid,
                     f"--time=/proc/{self.pid}/ns/time_for_children",
                     "setpriv --pdeathsig KILL") + list(command)

    def run(self, *command, input=None):
        subprocess.run(self.inside(*words(*command)), input=input, text=True, check=True)

    def close(self):
        self._holder.kill()
        self._holder.communicate()


class Host(Namespace):
    """Every host has a disk at the same path, which no other sees. `disk` is our way into it."""

    def __init__(self, hub, number, mount_point, disk_size):
        super().__init__(uptime_days=number * 7 % 10)
        self.address = f"10.91.0.{number}"
        self._mount_point = mount_point
        self.disk = Path(f"/proc/{self.pid}/root{mount_point}")
        hub.run("ip -batch -", input=f"link add name v{number} type veth peer name eth0 netns "
                f"{self.pid}\nlink set v{number} master hub up\n")
        self.run("ip -batch -", input=f"address add {self.address}/24 dev eth0\n"
                 "link set eth0 up\nlink set lo up\n")
        self.run(f"mount -t tmpfs -o size={disk_size} disk", mount_point)

    def __repr__(self):
        return self.address

    def lose_unsent_packets(self):
        """Behind a partition, its kernel keeps what dead processes had sent, and would deliver it later."""
        self.run("sysctl -qw net.ipv4.tcp_orphan_retries=1")
        wait_until(lambda: not any(row.unsent_bytes for row in self.sockets()), "dead connections to go")

    def sockets(self):
        rows = map(str.split, Path(f"/proc/{self.pid}/net/tcp").read_text().splitlines()[1:])
        return [Socket(int(row[1].split(":")[1], 16), row[3] == "0A", int(row[4].split(":")[0], 16)) for row in rows]

    def connections_to_node(self, other):
        listing = words("ss --tcp --no-header state established dst", f"{other.address}:{NODE_PORT}")
        return subprocess.check_output(self.inside(*listing), text=True).splitlines()

    def fill_disk(self):
        with (self.disk / "ballast").open("ab", buffering=0) as ballast:
            try:
                while True:
                    ballast.write(bytes(1 << 20))
            except OSError:
                pass

    def use_up_inodes(self):
        """A full tmpfs still takes new names. After this it takes none, like a full ext4."""
        usage = os.statvfs(self.disk)
        self.run(f"mount -o remount,nr_inodes={usage.f_files - usage.f_ffree}", self._mount_point)

    def free_disk(self):
        (self.disk / "ballast").unlink(missing_ok=True)


class Network:
    """Hosts on a bridge, which is in a namespace of its own: no packet can leave it."""

    def __init__(self, mount_point):
        self.mount_point = mount_point
        mount_point.mkdir()
        self.hosts = []
        self._hub = Namespace()
        self._hub.run("ip link add name hub up type bridge")
        self._partition_numbers = itertools.count()

    def add_host(self, disk_size="64m"):
        self.hosts.append(Host(self._hub, len(self.hosts) + 1, self.mount_point, disk_size))
        return self.hosts[-1]

    def partition(self, these, those, one_way=False, workers_only=False, tcp_only=False, verdict="drop"):
        """Loses what `these` send to `those`, and the reverse. Returns the function that heals it."""
        table = f"partition{next(self._partition_numbers)}"
        # Two rules: nft 1.0.6 would merge two inequalities into one, which matches nearly all.
        spared = f"tcp sport {NODE_PORT} accept; tcp dport {NODE_PORT} accept" if workers_only else ""
        if verdict != "drop":
            spared += "\ntcp flags rst accept"  # or the resets would be lost too
        for_udp = "accept" if tcp_only or workers_only else "drop"  # a datagram cannot be reset
        deaf = [(host, these) for host in those] + [(host, those) for host in these if not one_way]
        for host, senders in deaf:
            addresses = ", ".join(sender.address for sender in senders)
            host.run("nft -f -", input=f"""table ip {table} {{
                chain incoming {{
                    type filter hook input priority 0
                    {spared}
                    ip saddr {{ {addresses} }} ip protocol tcp {verdict}
                    ip saddr {{ {addresses} }} ip protocol udp {for_udp}
                }}
            }}""")

        def heal():
            for host, _ in deaf:
                host.run("nft delete table ip", table)

        return heal

    def lose_packets(self, hosts, percent, protocols="{ tcp, udp }"):
        """Each of these hosts loses that share of what the others send it."""
        for host in hosts:
            host.run("nft -f -", input=f"""table ip lossy {{
                chain incoming {{
                    type filter hook input priority 0
                    iif eth0 ip protocol {protocols} numgen random mod 100 <= {percent - 1} drop
                }}
            }}""")

    def slow_first_packets(self, hosts, seconds):
        """The first connection between two of these hosts takes twice `seconds`."""
        for host in hosts:
            rules = rules_for_slow_first_packets([peer.address for peer in hosts if peer is not host], [seconds])
            host.run("nft -f -", input=f"table ip cold {{\n{rules}\n}}")

    def narrow(self, host, mbit, queue_bytes, packet_bytes=1500):
        """Caps the host's link each way. What does not fit in the queue before it is dropped."""
        cap = f"root tbf rate {mbit}mbit burst {2 * packet_bytes} limit {queue_bytes}"
        for side, device in [(self._hub, f"v{self.hosts.index(host) + 1}"), (host, "eth0")]:
            side.run("ip link set", device, "gso_max_size", packet_bytes)
            side.run("tc qdisc replace dev", device, cap)

    def isolate(self, host):
        return self.partition([host], [other for other in self.hosts if other is not host])

    def close(self):
        for namespace in [*self.hosts, self._hub]:
            namespace.close()
