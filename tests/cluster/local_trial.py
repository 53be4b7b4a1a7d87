"""One job on local machines at full speed, with faults at random moments from its start to its end."""

import time

import outside
from harness import blockwork, wait_until, words
from loads import Census, Drill

FOR_GOOD = [outside.kill, outside.kill_the_node_alone, outside.destroy, outside.stop,
            outside.wipe_under_it, outside.corrupt_under_it]
FAULTS = [*FOR_GOOD, outside.kill_a_worker, outside.stop_a_worker, outside.stop, outside.go_on]


class LocalTrial:
    def __init__(self, jobs, random, counts):
        self.jobs, self.random, self.counts = jobs, random, counts
        self.faulted = set()

    def run(self):
        choice = self.random.choice
        if self.random.random() < 0.3:
            load = Census(self.jobs.folder, self.random.randrange(1000), size="16,2,256,512")
        else:
            load = Drill(self.jobs.folder, f"--rounds {choice([20, 200])} --passes 50 "
                         f"--merge-every {choice([1, 10])} --hot {choice(['none', 'fixed'])}")
        machines = self.random.randint(3, 5)
        options = words("--machines", machines, "--processes 2 --commit", choice(["auto", "every", 5]),
                        "--recovery", choice(["replay", "rollback"]), "--on-loss wait",
                        "--ledger", choice(["dir", "dir", "etcd"]))
        job = self.jobs.start(*load.command[1:], *options)
        victims = self.random.sample(range(machines), choice([1, 1, 2]))
        job.wait_for(lambda status: len(status["machines"]) == machines)
        for _ in range(self.random.randint(1, 4)):
            time.sleep(choice([0, 0.02, 0.1, 0.4, 2]) * self.random.random())
            self.strike(job, choice(victims))
        wait_until(lambda: self.is_over(job), lambda: f"the end of {job.status()}")
        job.check_nothing_crashed()
        self.check(job, load)

    def strike(self, job, victim):
        status = job.status()
        if not status["running"] or status["state"] == "done":
            return
        machine, fault = status["machines"][victim], self.random.choice(FAULTS)
        if machine["pids"][0] not in job.processes():
            return
        with (self.jobs.folder / "faults.log").open("a") as log:
            print(f"{time.time():.3f} {fault.__name__} {machine['name']}", file=log)
        ours = job.processes()  # the pid of a dead worker may be someone else's by now
        fault(machine | {"pids": [pid for pid in machine["pids"] if pid in ours]})
        self.faulted |= {machine["name"]} if fault in FOR_GOOD else set()
        self.counts.update(["faults", f"faults: {fault.__name__}", f"struck while: {status['state']}"])

    def is_over(self, job):
        """A pause may stand only if both holders of the missing blocks have met a fault."""
        holders = set(job.status()["missing_held_by"])
        if len(holders) > 1 and holders <= self.faulted:
            self.counts["jobs: restarted by the operator"] |= blockwork("restart", job.dir).returncode == 0
        return job.process.poll() is not None

    def check(self, job, load):
        if job.wait() == 1 and len(self.faulted) > 1 and "no longer in a store" in job.stderr:
            self.counts["jobs: without an answer, its copies ruined"] += 1
        else:
            assert load.check(job.outcome(), self.jobs.folder)
            self.counts["jobs: answers checked"] += 1
