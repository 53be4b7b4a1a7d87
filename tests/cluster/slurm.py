"""A real Slurm of several nodes on this host, with everything of its own under one folder."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import BLOCKWORK, TIMEOUT_SECONDS, process_table, send_signal, wait_until, words

CONFIG = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser=root
AuthType=auth/munge
AuthInfo=socket={dir}/munge.socket
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
StateSaveLocation={dir}/state
SlurmdSpoolDir={dir}/spool-%n
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdPidFile={dir}/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SelectType=select/linear
SchedulerParameters=batch_sched_delay=0,sched_interval=1{scheduling}
ReturnToService=2
PartitionName=all Nodes=ALL Default=YES State=UP
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=urgent Nodes=ALL PriorityTier=2 State=UP
"""

# Any other state passes, such as the SIGNALING that a running job shows for a moment.
ENDINGS = ("COMPLETED", "FAILED", "TIMEOUT", "CANCELLED", "NODE_FAIL", "OUT_OF_MEMORY", "BOOT_FAIL", "DEADLINE",
           "PREEMPTED")


def why_unavailable():
    if os.geteuid() != 0:
        return "slurmd must run as root"
    missing = [name for name in ("munged", "slurmctld", "slurmd", "sbatch", "ip") if not shutil.which(name)]
    if missing:
        return f"{missing[0]} is not installed"
    if subprocess.run("unshare --net --uts true".split(), capture_output=True).returncode != 0:
        return "namespaces cannot be made here"


class Slurm:
    """It lives in a network namespace with only a loopback device, so its ports are its own."""

    def __init__(self, dir, nodes, scheduling=""):
        self.dir, self._scheduling = Path(dir), scheduling
        self._env = os.environ | {"SLURM_CONF": str(self.dir / "slurm.conf"),
                                  "PATH": f"{BLOCKWORK.parent}:{os.environ['PATH']}"}
        self._nodes = [f"n{i}" for i in range(nodes)]
        self._daemons = {}

    def start(self):
        config = CONFIG.format(host="localhost", port=6817, dir=self.dir, scheduling=self._scheduling)
        for i, node in enumerate(self._nodes):
            config += f"NodeName={node} NodeHostname=localhost NodeAddr=127.0.0.1 Port={7000 + i} CPUs=2\n"
        (self.dir / "slurm.conf").write_text(config)
        (self.dir / "munge.key").write_bytes(os.urandom(128))
        (self.dir / "munge.key").chmod(0o600)

        self._enter = []
        # Without a second address, getaddrinfo takes it that there is no IPv4.
        prepare = "hostname localhost && ip link set lo up && ip address add 127.0.0.2/8 dev lo && exec \"$@\""
        self._start("munged", "unshare --net --uts sh -c", Path(prepare), "sh munged --foreground --force",
                    *(f"--{what}={self.dir}/munge.{what.split('-')[0]}"
                      for what in ("socket", "key-file", "pid-file", "seed-file")))
        wait_until((self.dir / "munge.socket").exists, "munged")
        self._enter = words("nsenter --net --uts --target", self._daemons["munged"].pid)
        self._start("slurmctld", "slurmctld -D")
        for node in self._nodes:
            self._start(node, "slurmd -D -N", node)
        wait_until(lambda: self.run("sinfo -hN -p all -o %T", check=False).split() == ["idle"] * len(self._nodes),
                   "Slurm's nodes")

    def _start(self, name, *command):
        with (self.dir / f"{name}.log").open("w") as log:
            self._daemons[name] = subprocess.Popen(self._enter + words(*command), env=self._env, stdout=log,
                                                   stderr=log, stdin=subprocess.DEVNULL)

    def start_object_store(self):
        """In this namespace, with a bucket named `bucket`. Every later command gets its AWS_ variables."""
        self._daemons["s3"] = server = subprocess.Popen(
            [*self._enter, sys.executable, Path(__file__).with_name("object_store.py"), self.dir / "s3"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._env |= dict(line.strip().split("=", 1) for line in itertools.takewhile(str.strip, server.stdout))

    def run(self, *command, check=True):
        done = subprocess.run(self._enter + words(*command), env=self._env, cwd=self.dir, text=True,
                              capture_output=True, timeout=TIMEOUT_SECONDS)
        assert done.returncode == 0 or not check, done.stderr
        return done.stdout

    def submit(self, *arguments):
        files = f"--output {self.dir}/%j.out --error {self.dir}/%j.err"
        return Batch(self, self.run("sbatch --parsable --nodes", len(self._nodes), files, *arguments).strip())

    def processes(self):
        """Step daemons leave their parents and sessions, but not the namespace."""
        def namespace(pid):
            try:
                return os.readlink(f"/proc/{pid}/ns/net")
            except OSError:
                return None

        ours = namespace(self._daemons["munged"].pid)
        if ours in (None, namespace("self")):
            return []
        return [pid for pid, _, _ in process_table() if namespace(pid) == ours]

    def kill_node(self, node, node_pid):
        """Its daemon, and the step daemon above that process with all below it. Nobody is told."""
        parents = {pid: parent for pid, parent, _ in process_table()}
        while Path(f"/proc/{node_pid}/comm").read_text().strip() != "slurmstepd":
            node_pid = parents[node_pid]
        doomed = generation = [node_pid]
        while generation := [pid for pid, parent in parents.items() if parent in generation]:
            doomed = doomed + generation
        assert set(doomed) <= set(self.processes())
        send_signal([self._daemons[node].pid, *doomed], signal.SIGKILL)

    def close(self):
        munged = self._daemons["munged"].pid
        while others := set(self.processes()) - {munged}:
            send_signal(others, signal.SIGKILL)
        for daemon in self._daemons.values():
            daemon.kill()
            daemon.wait()


class Batch:
    def __init__(self, slurm, id):
        self.slurm, self.id = slurm, id
        self.dir = slurm.dir / f"blockwork-{id}"

    def output(self, stream):
        file = self.slurm.dir / f"{self.id}.{stream}"
        return file.read_text() if file.exists() else ""

    def state(self):
        return self.slurm.run("squeue -h --states all -o %T --jobs", self.id).strip()

    def start_again(self):
        """Spares a pending job Slurm's two minutes. Slurm revoked its credential before it was queued again, and
        refuses a new one that is dated in the same second."""
        pending_in = int(time.time())
        wait_until(lambda: time.time() > pending_in + 1.1, "the next second")  # time(2) lags by a tick
        self.slurm.run("scontrol update", f"jobid={self.id}", "starttime=now")

    def wait(self):
        """Slurm's word for how it ended."""
        return wait_until(lambda: (state := self.state()) in ENDINGS and state, lambda: self.output("err"))
