"""Drives probe_job.cpp: a job that stays alive for as long as a test needs, and no longer."""

from harness import BLOCKWORK, wait_until, words

PROGRAM = BLOCKWORK.parent / "probe_job"
BLOCKS = 12


class Probe:
    def __init__(self, jobs, rounds=3000, mischief="none"):
        self.jobs, self.rounds = jobs, rounds
        self.input = jobs.folder / "input"
        self.input.write_text("the sea")
        self.arguments = [rounds, self.input, mischief]

    def start(self, *options):
        return self.jobs.start(*self.arguments, *options, program=PROGRAM)

    def command(self, *options):
        return [PROGRAM, *words(*self.arguments, *options)]

    def set(self, switch):
        """slow, hold, gate-N, stall, answer or repaired."""
        self.input.with_suffix(f".{switch}").touch()
        return self

    def clear(self, switch):
        self.input.with_suffix(f".{switch}").unlink()

    def wait_until_held(self):
        wait_until(self.input.with_suffix(".held").exists, "block 5 to reach round 3")

    def release_once_joined(self, nodes):
        """Clears `hold` once the job runs on all of these, so that none comes too late to take part."""
        def have_joined(status):
            alive = {pid for machine in status["machines"] if machine["alive"] for pid in machine["pids"]}
            return all(alive & set(node.processes()) for node in nodes)

        self.wait_until_held()
        nodes[0].wait_for(have_joined)
        self.clear("hold")

    def blocks_that_ran_on(self, machine):
        return {int(trace.suffix[1:]) for trace in self.jobs.folder.glob(f"input.ran.{machine}.*")}

    def answer(self):
        ring = list(range(BLOCKS))
        for _ in range(self.rounds):
            ring = [(3 * ring[b] + 2 * ring[b - 1] + 1) % 2**64 for b in range(BLOCKS)]
        return "".join(f"{word};" for word in ring)
