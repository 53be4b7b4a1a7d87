"""What callbacks start, and what they leave behind."""

import re
import resource
import signal
import subprocess
import sys

import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words

JOB = """
import multiprocessing, os, pathlib, signal, subprocess, time
import blockwork as bw
def work(number):
    {}
    return number
job = bw.Job(blocks=2)
job.load(lambda block: block.id, rereadable=True)
job.each(work)
total = job.merge(int, lambda a, b: a + b)
print(job.run().get(total))
"""


@pytest.fixture
def start(jobs, script):
    def start(work):
        dir = jobs.folder / "job"
        return jobs.spawn([sys.executable, script(JOB.format(work)), "--processes", "2", "--dir", dir], dir)

    return start


@pytest.mark.parametrize("work", [
    "subprocess.Popen(['sh', '-c', 'sleep 1000; :'])",
    "os.system('sleep 1000 &')",
    "multiprocessing.Process(target=time.sleep, args=[1000]).start()",
    "with multiprocessing.Pool(1) as pool: pool.apply_async(time.sleep, [1000]); time.sleep(0.5)",
    "child = subprocess.Popen(['sleep', '1000']); child.terminate(); child.wait()"])
def test_what_a_callback_starts_obeys_sigterm_and_ends_with_the_job(start, work):
    job = start(work)
    assert (job.wait(), job.stdout) == (0, "1\n"), job.stderr  # which also finds nothing left running


@pytest.mark.parametrize("children_first", [False, True])
def test_no_callback_goes_on_whose_child_a_batch_system_has_ended(jobs, start, children_first):
    # A replay starts no second child, which would outlive the launcher when the test kills that.
    job = start("os.path.exists(f'child{number}') or "
                "subprocess.run(['sh', '-c', f'echo $$ > child{number}; exec sleep 1000']); "
                "pathlib.Path(f'reaped{number}').touch(); time.sleep(1000)")
    notes = [jobs.folder / f"child{number}" for number in range(2)]
    wait_until(lambda: all(note.exists() and note.read_text() for note in notes), "both children")
    children = [int(note.read_text()) for note in notes]
    workers = job.wait_for(lambda status: status["machines"])["machines"][0]["pids"][1:]
    if children_first:
        send_signal(children, signal.SIGTERM)
        wait_until(lambda: len(list(jobs.folder.glob("reaped*"))) == 2, "their end")
    send_signal(workers + children, signal.SIGTERM)
    wait_until(lambda: not set(workers) & set(job.processes()), "the workers' end")


def test_a_job_that_reads_remote_data_still_saves_when_every_process_gets_sigterm(jobs, script):
    dir = jobs.folder / "job"
    job = jobs.spawn([sys.executable, script("""
import os, time
import blockwork as bw
from blockwork._reading._reader_process import ReaderProcess
reader = ReaderProcess()
def read(number):
    open(f"reader-{reader.call('the input', os.getpid)}", "w").close()
    time.sleep(0.01)
    return number
job = bw.Job(blocks=2)
job.load(lambda block: block.id, rereadable=True)
with job.repeat(10**6):
    job.each(read)
    job.merge(int, lambda a, b: a + b)
job.run()
"""), *"--machines 2 --processes 1 --commit 10000000 --dir".split(), dir], dir)
    job.wait_for(lambda status: status["round"] > 20)
    readers = [int(note.name.split("-")[1]) for note in jobs.folder.glob("reader-*")]
    send_signal([*job.processes(), *readers], signal.SIGTERM)
    assert job.wait() == 1 and "after saving" in job.stderr, job.stderr
    assert "worker-lost" not in [note["event"] for note in job.events()]


def test_a_commit_after_sigterm_has_set_the_job_back_is_not_passed_off_as_saving_it(jobs, script):
    dir = jobs.folder / "job"
    job = jobs.spawn([sys.executable, script("""
import os, subprocess, time
import blockwork as bw
def count(number):
    if os.path.exists("waiting"):
        time.sleep(0.2)  # so that the job cannot catch up
    elif number == 150:
        subprocess.run(["sh", "-c", "echo $$ > waiting; exec sleep 1000"])
    time.sleep(0.01)
    return number + 1
job = bw.Job(blocks=1)
job.load(lambda: 0, rereadable=True)
with job.repeat(10**6):
    job.each(count)
    job.merge(int, lambda a, b: a + b)
job.run()
"""), *"--machines 2 --processes 1 --commit 10000000 --dir".split(), dir], dir)
    note = jobs.folder / "waiting"
    child = int(wait_until(lambda: note.exists() and note.read_text(), "the child"))
    wait_until(lambda: re.search(r"round \d{3},", job.stderr), "the launcher to show the round")
    send_signal([job.process.pid, *set(job.processes()) - {job.process.pid}, child], signal.SIGTERM)
    assert job.wait() == 1 and "after saving" not in job.stderr and "done again" in job.stderr, job.stderr


@pytest.mark.known_issue("sigterm-to-every-process-loses-work-if-callbacks-run-programs")
@pytest.mark.parametrize("program", ["exec sleep 1000", "until [ -e signalled ]; do sleep 0.05; done"],
                         ids=["outlasts the grace", "would end within it"])
def test_sigterm_to_every_process_saves_a_job_whose_callbacks_run_programs(jobs, script, program):
    dir = jobs.folder / "job"
    job = jobs.spawn([sys.executable, script(f"""
import os, subprocess, time
import blockwork as bw
def count(number):
    if os.path.exists("waiting") and number < 150:
        time.sleep(0.2)  # so that the job cannot catch up
    elif number == 150 and not os.path.exists("waiting"):
        subprocess.run(["sh", "-c", "echo $$ > waiting; {program}"])
    return number + 1
job = bw.Job(blocks=1)
job.load(lambda: 0, rereadable=True)
with job.repeat(10**6):
    job.each(count)
    job.merge(int, lambda a, b: a + b)
job.run()
"""), *"--machines 2 --processes 1 --commit 10000000 --dir".split(), dir], dir)
    note = jobs.folder / "waiting"
    child = int(wait_until(lambda: note.exists() and note.read_text(), "the child"))
    send_signal([job.process.pid, *set(job.processes()) - {job.process.pid}, child], signal.SIGTERM)
    (jobs.folder / "signalled").touch()
    assert job.wait() == 1 and (job.status()["committed_round"] or 0) >= 150, job.stderr


def test_a_worker_that_keeps_dying_between_callbacks_fails_the_job(start):
    job = start("time.sleep(1000) if number else signal.setitimer(signal.ITIMER_REAL, 0.5)")
    assert job.wait() == 1 and "Alarm clock, after its callback had returned" in job.stderr


def test_a_callback_cannot_run_a_job(start):
    job = start("inner = bw.Job(blocks=1); inner.load(lambda: 0); inner.run(processes=1)")
    assert job.wait() != 0 and "a callback cannot run a job" in job.stderr


def test_a_program_that_a_callback_has_started_ends_with_a_launcher_that_is_killed(jobs, start):
    job = start("subprocess.run(['sh', '-c', f'echo $$ > child{number}; exec sleep 1000'])")
    notes = [jobs.folder / f"child{number}" for number in range(2)]
    wait_until(lambda: all(note.exists() and note.read_text() for note in notes), "both children")
    children = {int(note.read_text()) for note in notes}
    try:
        job.process.kill()
        wait_until(lambda: set(job.processes()) <= children, "all other processes to end")
        assert job.processes() == []
    finally:
        send_signal(job.processes(), signal.SIGKILL)


def test_one_machine_that_has_caught_up_after_sigterm_says_that_it_has_saved(jobs, script):
    dir = jobs.folder / "job"
    job = jobs.spawn([sys.executable, script("""
import os, subprocess
import blockwork as bw
def count(number):
    if number == 3 and not os.path.exists("waiting"):
        subprocess.run(["sh", "-c", "echo $$ > waiting; exec sleep 1000"])
    return number + 1
job = bw.Job(blocks=1)
job.load(lambda: 0, rereadable=True)
with job.repeat(10**6):
    job.each(count)
    job.merge(int, lambda a, b: a + b)
job.run()
"""), *"--machines 1 --processes 1 --commit every --dir".split(), dir], dir)
    note = jobs.folder / "waiting"
    child = int(wait_until(lambda: note.exists() and note.read_text(), "the child"))
    job.wait_for(lambda status: status["commits"] == 3)
    wait_until(lambda: re.search(r"round [1-9]", job.stderr), "the launcher to show a round")
    send_signal([job.process.pid, *set(job.processes()) - {job.process.pid}, child], signal.SIGTERM)
    assert job.wait() == 1 and "set it back" not in job.stderr, job.stderr


def test_finish_can_wait_for_all_children(jobs, script):
    job = jobs.spawn([sys.executable, script("""
import contextlib, os, subprocess
import blockwork as bw
def finish(result):
    subprocess.Popen(["true"])
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()
job = bw.Job(blocks=1)
job.load(lambda: 0)
job.run(finish=finish)
"""), "--dir", jobs.folder / "job"], jobs.folder / "job")
    assert job.wait() == 0, job.stderr


HELD_IN_FINISH = """
import os, resource, subprocess, time
import blockwork as bw
def load():
    subprocess.Popen(["sleep", "1000"])
    return os.getpid(), resource.getrlimit(10)[0]  # RLIMIT_LOCKS
def finish(result):
    print(*result.get(worker), flush=True)
    time.sleep(1000)
job = bw.Job(blocks=1)
job.load(load)
worker = job.merge(lambda state: state, max)
job.run(finish=finish)
"""


def test_a_launcher_that_is_killed_in_finish_takes_its_own_programs_with_it_and_no_others(jobs, script):
    """Ids are used again, so the workers of two launches must differ in more than those."""
    path, launchers, marks = script(HELD_IN_FINISH), [], []
    for dir in jobs.folder / "a", jobs.folder / "b":
        launchers.append(job := jobs.spawn([sys.executable, path, "--processes", "1", "--dir", dir], dir))
        worker, mark = map(int, wait_until(lambda: job.stdout.endswith("\n") and job.stdout, "finish").split())
        marks.append((worker, mark))
    (first_worker, _), (second_worker, second_mark) = marks
    namesake = subprocess.Popen(["sleep", "1000"])  # as if the second job's worker had had the id of the first's
    try:
        resource.prlimit(namesake.pid, 10, (second_mark - second_worker + first_worker, resource.RLIM_INFINITY))
        launchers[0].process.kill()
        wait_until(lambda: not launchers[0].processes(), "all its processes to end")
    finally:
        namesake.terminate()
    assert namesake.wait() == -signal.SIGTERM


@pytest.mark.parametrize("on_node", [False, True])
def test_nothing_outlives_a_launcher_that_is_stopped_in_finish(jobs, script, on_node):
    """Its parent adopts whatever it has not waited for, however soon that dies."""
    parent = """
import contextlib, ctypes, os, subprocess, sys
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
print("status", subprocess.run(sys.argv[1:]).returncode)
with contextlib.suppress(ChildProcessError):
    while True:
        print("left", os.wait())
"""
    stops = "run(lambda result: (os.kill(os.getpid(), signal.SIGTERM), time.sleep(1000)))"
    command = [sys.executable, script(JOB.format("subprocess.Popen(['sleep', '1000'])").replace("run()", stops))]
    if on_node:
        assert blockwork("secret", jobs.folder / "secret").returncode == 0
        command[:0] = words(BLOCKWORK, "node --name a --store a --listen 127.0.0.1 --machines 1 --processes 2",
                            "--secret secret --ledger ledger --")
    options = words("--grace 2" if on_node else "--processes 2")
    job = jobs.spawn([sys.executable, "-c", parent, *command, *options], jobs.folder)
    assert job.wait() == 0 and "stopped by a signal" in job.stderr, job.stderr
    assert job.stdout == "status 1\n"


def test_nor_does_what_a_callback_started_if_the_script_has_many_children_of_its_own(jobs, script):
    """The kernel lists them a page at a time, and those that were adopted last."""
    stops = "run(lambda result: (os.kill(os.getpid(), signal.SIGTERM), time.sleep(1000)))"
    text = JOB.format("os.posix_spawnp('sleep', ['sleep', '1000'], {})").replace("run()", stops)
    own = "for _ in range(1100): os.posix_spawnp('true', ['true'], {})\njob = "
    waits_for_all = """
import contextlib, ctypes, os, subprocess, sys
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
print("status", subprocess.run(sys.argv[1:]).returncode)
with contextlib.suppress(ChildProcessError):
    while True:
        os.wait()
"""
    command = [sys.executable, script(text.replace("job = ", own)), "--processes", "2"]
    job = jobs.spawn([sys.executable, "-c", waits_for_all, *command], jobs.folder)
    assert (job.wait(), job.stdout) == (0, "status 1\n"), job.stderr
