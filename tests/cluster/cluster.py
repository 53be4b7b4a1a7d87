"""One job on separate machines: `blockwork node` on each, etcd beside them, no shared store."""

import json
import shutil
import signal
import subprocess

from etcd_members import EtcdMembers
from harness import BLOCKWORK, TIMEOUT_SECONDS, blockwork, event_names, send_signal, wait_until, words
from namespaces import NODE_PORT, Network
from shim import FOR_EVER, Shim


def alive(status):
    return sorted(machine["name"] for machine in status["machines"] if machine["alive"])


class Machine:
    def __init__(self, cluster, name):
        self._cluster, self.name = cluster, name
        self.host = cluster.network.add_host()
        self.dir = self.host.disk / "job"  # as we see it
        self.store = self.dir / name
        self.home = cluster.jobs.folder / name  # its working directory
        (self.home / "logs").mkdir(parents=True)
        self.shim = Shim.create(self.home / "dials")
        self.shim.paces_results = getattr(cluster.load, "paces_results", False)
        self.runs = []
        self.runs_before_wipe = None  # how many there had been when its disk was last emptied

    def __repr__(self):
        return self.name

    @property
    def node(self):
        """The latest run."""
        return self.runs[-1]

    def start(self, program=None, secret="secret", job="test"):
        cluster = self._cluster
        options = words(f"node --name {self.name} --listen {self.host.address}:{NODE_PORT}",
                        "--processes 2 --machines", len(cluster.machines), "--store", cluster.dir,
                        f"--job {job} --secret", cluster.jobs.folder / secret)
        self._spawn(*options, *cluster.etcd.node_options(), "--", *(program or cluster.program))

    def resume(self):
        self._spawn("resume", self._cluster.dir, "--json")

    def _spawn(self, *arguments):
        self.dir.mkdir(exist_ok=True)
        if not (self.dir / "logs").exists():  # they are to outlast the disk
            (self.dir / "logs").symlink_to(self.home / "logs")
        command = self.host.inside(*self.shim.prefix, BLOCKWORK, *arguments)
        self.runs.append(self._cluster.jobs.spawn(command, self.home, cwd=self.home))

    def kill(self):
        """Its connections are closed, as when a scheduler ends it."""
        self.signal(signal.SIGKILL)
        self.node.kill()

    def lose_power(self):
        """Nothing more is heard from it. Returns the function that plugs it in again."""
        plug_in = self._cluster.network.isolate(self.host)
        self.kill()
        return plug_in

    def signal(self, number):
        send_signal(self.node.processes(), number)

    def has_ended(self):
        return self.node.process.poll() is not None

    def command(self, *arguments):
        return self._cluster.command_on(self.host, *arguments)


class Cluster:
    """The workers go on only while a test waits with `advance`, and after `release`."""

    def __init__(self, jobs):
        self.jobs = jobs
        self.network = Network(jobs.folder / "disk")
        self.dir = self.network.mount_point / "job"
        self.machines = {}
        self._committed = (0, 0)  # the lineage, and its round
        self.lineages_allowed = 0  # besides the first

    def build(self, load, machines=3, options=""):
        self.load = load
        self.program = [*load.command, *words(load.commits, options, "--json")]
        assert blockwork("secret", self.jobs.folder / "secret").returncode == 0
        self.etcd = EtcdMembers(self.jobs, self.network)
        self.observer = self.network.add_host()  # where an operator sits, whom no fault touches
        self.machines = {f"m{i}": Machine(self, f"m{i}") for i in range(machines)}
        return self

    def on_nfs(self, *exporters):
        """The others take every folder for one on a file server."""
        for machine in self:
            machine.shim.is_nfs = machine.name not in exporters
        return self

    def start(self):
        for machine in self:
            machine.start()
        return self

    def __iter__(self):
        return iter(self.machines.values())

    def hosts_besides(self, *machines):
        return [machine.host for machine in self if machine not in machines]

    def command_on(self, host, name, *options):
        return subprocess.run(host.inside(BLOCKWORK, name, self.dir, *options), text=True,
                              capture_output=True, timeout=TIMEOUT_SECONDS)

    def status(self):
        """None while the ledger does not answer. Checks that no commit is taken back unexpectedly."""
        if not (self.observer.disk / "job").exists():
            described = wait_until(lambda: next((m for m in self if (m.dir / "job.json").exists()),
                                                None), "a node to start")
            (self.observer.disk / "job").mkdir()
            shutil.copy(described.dir / "job.json", self.observer.disk / "job")
        done = self.command_on(self.observer, "status", "--json")
        assert done.returncode == 0, done.stderr
        status = json.loads(done.stdout)
        if not status["ledger_answers"]:
            return None
        assert status["state"] != "failed", status
        committed = status["lineage"], status["committed_round"] or 0
        assert committed >= self._committed and status["lineage"] <= self.lineages_allowed, status
        self._committed = committed
        return status

    def restart(self):
        """The operator's choice to load the input again. False if the job is not paused."""
        restarted = self.command_on(self.observer, "restart").returncode == 0
        self.lineages_allowed += restarted
        return restarted

    def wait_for(self, condition, advance=False):
        """The first status that meets `condition`."""
        latest = None

        def met():
            nonlocal latest
            latest = self.status()
            if latest and condition(latest):
                return latest
            assert not latest or latest["state"] != "done", f"the job ended first: {latest}"
            if advance and latest and latest["state"] in ["running", "recovering"]:
                self.allow(self.load.stride)

        return wait_until(met, lambda: f"a status; the last was {latest}")

    def wait_for_commit(self):
        """One more than there is now, with every machine that is running taking part."""
        running = [machine.name for machine in self if machine.runs and not machine.has_ended()]
        before = self.wait_for(lambda status: alive(status) == running)["committed_round"] or 0
        return self.wait_for(lambda status: (status["committed_round"] or 0) > before, advance=True)

    def wait_until_lost(self, *machines, advance=False):
        """Until their blocks have been given to others, or the job has paused for want of them."""
        names = {machine.name for machine in machines}
        return self.wait_for(lambda status: not names & set(alive(status)) and (
            status["recoveries"] > 0 or status["missing_blocks"]), advance)

    def coordinator(self):
        return self.machines[self.wait_for(lambda status: status["coordinator"])["coordinator"]]

    def follower(self):
        coordinator = self.coordinator()
        return next(machine for machine in self if machine is not coordinator)

    def holders(self, usual):
        """Two machines that alone hold a part of the last commit: see Drill.holders."""
        names = self.load.holders(lambda: self.events("commit"), [machine.name for machine in usual])
        return [self.machines[name] for name in names]

    def allow(self, sends):
        for machine in self:
            machine.shim.allow(sends)

    def release(self):
        self.allow(FOR_EVER)

    def finish(self, without=()):
        """Lets the job end, and checks every answer that is given. Returns the last status."""
        self.release()
        status = self.wait_for(lambda status: status["state"] == "done")
        assert self.answers([machine for machine in self if machine not in without]), status
        self.check_nothing_crashed()
        return status

    def check_nothing_crashed(self):
        for machine in self:
            for run in machine.runs:
                run.check_nothing_crashed()

    def answers(self, machines):
        """Those of them that gave the answer. All must end well, unless they were killed."""
        for machine in self:
            for run in machine.runs:
                run.may_go_back = self.lineages_allowed > 0
        return [machine for machine in machines if machine.node.wait() != -signal.SIGKILL
                and self.load.check(machine.node.outcome(), machine.home)]

    def answers_again(self, machines):
        """Those of them that write the catalog anew, when each is started again by itself."""
        givers = []
        for machine in machines:
            (machine.home / "catalog.csv").unlink(missing_ok=True)
            machine.start()
            givers += self.answers([machine])
        return givers

    def events(self, *names):
        assert set(names) <= event_names(), "no process notes such an event, so its absence would prove nothing"
        return [note for machine in self if machine.runs for note in machine.node.events()
                if note["event"] in names]

    def close(self):
        self.jobs.end_all()
        self.network.close()
