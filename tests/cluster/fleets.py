"""Fleets of `blockwork node` on this host, which share only a ledger and a working directory."""

import itertools
import shutil
import signal

from harness import BLOCKWORK, blockwork, send_signal, wait_until, words
from shim import FOR_EVER, Shim


class Fleets:
    """One job, on one fleet after another. The workers go on only within `advance_until` and `finish`."""

    def __init__(self, jobs, load, ledger=None, node_options=""):
        self.jobs, self.load, self.nodes, self.gone = jobs, load, [], []
        self.ledger, self.home = ledger or jobs.folder / "ledger", jobs.folder / "home"
        self.node_options, self.options = words(node_options), words(load.commits, "--json")
        self.home.mkdir()
        self.shim = Shim.create(jobs.folder / "dials")
        self.shim.paces_results = getattr(load, "paces_results", False)
        self._numbers = itertools.count()
        assert blockwork("secret", jobs.folder / "secret").returncode == 0

    def start(self, machines, *more):
        """Each has a name, an address and a store that no machine has had before."""
        folder = self.jobs.folder
        for number in itertools.islice(self._numbers, machines):
            store = folder / f"m{number}"
            node = words(f"node --name m{number} --listen 127.0.0.{2 + number} --machines {machines} --processes 2",
                         "--store", store, "--logs", folder / "logs", "--secret", folder / "secret",
                         "--ledger", self.ledger, *self.node_options, *more)
            command = [*self.shim.prefix, BLOCKWORK, *node, "--", *self.load.command, *self.options]
            self.nodes.append(self.jobs.spawn(command, store, cwd=self.home))
        return self

    def wait_for(self, condition):
        return self.nodes[0].wait_for(condition)

    def advance_until(self, condition):
        def met(status):
            self.shim.allow(0 if condition(status) else self.load.stride * len(self.nodes))
            return condition(status)

        return self.wait_for(met)

    def commit(self, is_lasting=True):
        """Lets the job make some more commits, and returns the last one's round."""
        before = self.wait_for(lambda status: status["ledger_answers"])["commits"]
        status = self.advance_until(lambda status: status["commits"] >= before + 2)
        if is_lasting:
            status = self.wait_for(lambda status: status.get("lasting_round", -1) == status["committed_round"])
        return status["committed_round"]

    def stall(self):
        """Stops every process of the fleet, and returns it."""
        fleet, self.nodes = self.nodes, []
        for _ in range(2):  # one may just have forked
            send_signal([pid for node in fleet for pid in node.processes()], signal.SIGSTOP)
        self.gone += fleet
        return fleet

    def vanish(self, with_disks=True):
        for node in self.stall():
            send_signal(node.processes(), signal.SIGKILL)
            node.kill()
            if with_disks:
                shutil.rmtree(node.dir)

    def end_unpublished(self):
        """Runs the job to its end while the launchers are stopped."""
        send_signal([node.process.pid for node in self.nodes], signal.SIGSTOP)
        self.shim.allow(FOR_EVER)
        wait_until(lambda: self.nodes[0].status()["state"] == "done", "the job to end")

    def events(self, *names):
        return [note for note in self.nodes[0].events() if note["event"] in names]

    def finish(self):
        """Checks that the present fleet gives the right answer, once."""
        self.shim.allow(FOR_EVER)
        for node in self.nodes:
            node.may_go_back = True  # to the lasting copy; see check_never_went_behind
        outcomes = [node.outcome() for node in self.nodes]
        assert sum(self.load.check(outcome, self.home) for outcome in outcomes) == 1
        for node in self.nodes + self.gone:
            node.check_nothing_crashed()

    def check_never_went_behind(self, saved):
        """No round up to `saved` has been committed twice."""
        rounds = [int(note["detail"].split(",")[0].split()[1]) for note in self.events("commit")]
        earlier = [one for one in rounds if one <= saved]
        assert earlier == sorted(set(earlier)) and saved in earlier, rounds
