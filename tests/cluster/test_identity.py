"""A C++ job is resumed only if its libraries, and what its callbacks do, are as they were."""

import json
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from harness import BLOCKWORK, process_table, wait_until

SETTING_JOB = BLOCKWORK.parent / "setting_job"
AUDIT_JOB = BLOCKWORK.parent / "audit_job"


@pytest.fixture
def stopped(jobs):
    (jobs.folder / "settings").write_text("1 1 1 1")
    job = jobs.start("--machines 2 --processes 1 --commit every", program=SETTING_JOB)
    job.wait_for_commit(12)
    job.kill()
    (jobs.folder / "go").touch()
    return job


@pytest.mark.parametrize("settings", ["2 1 1 1", "1 2 1 1", "1 1 2 1"])
def test_another_captured_value_is_refused(jobs, stopped, settings):
    (jobs.folder / "settings").write_text(settings)
    assert jobs.resume(stopped).wait() == 2
    assert "what the callbacks make of block" in jobs.latest.stderr
    (jobs.folder / "settings").write_text("1 1 1 1")
    assert jobs.resume(stopped).wait() == 0, jobs.latest.stderr


@pytest.mark.parametrize("machines", [2, 3])
def test_so_is_one_that_only_the_step_after_a_loop_uses(jobs, machines):
    (jobs.folder / "settings").write_text("1 1 1 1 0 1")
    job = jobs.start(f"--machines {machines} --processes 1 --commit every", program=SETTING_JOB)
    job.wait_for_commit(24)
    (jobs.folder / "go").touch()
    assert job.wait() == 0, job.stderr
    (jobs.folder / "settings").write_text("1 1 1 1 0 2")
    assert jobs.resume(job).wait() == 2
    (jobs.folder / "settings").write_text("1 1 1 1 0 1")
    assert jobs.resume(job).wait() == 0, jobs.latest.stderr


def test_trying_the_callbacks_changes_no_file(jobs, stopped):
    assert jobs.resume(stopped).wait() == 0 and (jobs.folder / "stage").read_text() == "last"
    (jobs.folder / "stage").write_text("kept")
    assert jobs.resume(stopped).wait() == 0 and (jobs.folder / "stage").read_text() == "kept"


def test_trying_the_callbacks_changes_no_file_that_the_program_has_open(jobs):
    files = [jobs.folder / "written", jobs.folder / "mapped"]
    for file in [*files, jobs.folder / "go"]:
        file.write_text("0")
    job = jobs.start("--machines 2 --processes 1 --commit every", program=SETTING_JOB)
    assert job.wait() == 0 and [file.read_text() for file in files] == ["1", "1"]
    for file in files:
        file.write_text("2")
    assert jobs.resume(job).wait() == 0 and [file.read_text() for file in files] == ["2", "2"]


def test_a_captured_value_that_only_a_scan_receives_is_refused(jobs):
    (jobs.folder / "settings").write_text("1 1 1 1")
    job = jobs.start("--machines 2 --processes 1 --commit every", program=SETTING_JOB)
    job.wait_for_commit(12)
    # The samples are tried in turn, and the scan's come after one from each machine.
    wait_until(lambda: (job.dir / "noted-dependencies").read_bytes().count(b"finding of a trial") >= 3,
               lambda: job.stderr)
    job.kill()
    (jobs.folder / "go").touch()
    (jobs.folder / "settings").write_text("1 1 1 2")
    assert jobs.resume(job).wait() == 2
    (jobs.folder / "settings").write_text("1 1 1 1")
    assert jobs.resume(job).wait() == 0, jobs.latest.stderr


@pytest.mark.known_issue("resume-mixes-two-values-captured-in-cpp")
def test_a_captured_value_that_no_sample_shows_is_refused(jobs, stopped):
    (jobs.folder / "settings").write_text("1 1 1 1 2")  # only a condition uses the last
    assert jobs.resume(stopped).wait() == 2


def test_trying_the_callbacks_appends_to_no_file(jobs):
    (jobs.folder / "go").touch()
    job = jobs.start("--machines 1 --processes 1", program=SETTING_JOB)
    assert job.wait() == 0 and jobs.resume(job).wait() == 0
    assert (jobs.folder / "log").read_text() == "first\n" * 4


def test_an_unchanged_job_that_is_not_deterministic_is_not_refused(jobs):
    # Its callback counts its calls. So every trial gives the same, and not what the worker gave.
    job = jobs.start("static --machines 1 --processes 1", program=BLOCKWORK.parent / "flawed_job")
    assert job.wait() == 0, job.stderr
    assert jobs.resume(job).wait() == 0, jobs.latest.stderr


@pytest.fixture
def draws(jobs):
    """A pipe from which the callback of the job's first round takes a byte in each call."""
    os.mkfifo(jobs.folder / "draws")
    with open(os.open(jobs.folder / "draws", os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        yield pipe


def finish_after_its_trials(jobs):
    job = jobs.start("--machines 1 --processes 1", program=SETTING_JOB)
    noted = job.dir / "noted-dependencies"
    # Until "go", four of its samples give a finding.
    wait_until(lambda: noted.exists() and noted.read_bytes().count(b"finding of a trial") >= 4, lambda: job.stderr)
    (jobs.folder / "go").touch()
    assert job.wait() == 0, job.stderr
    return job


def test_nor_is_one_whose_worker_and_trials_drew_different_rare_values(jobs, draws):
    draws.write(bytes(range(1, 100)))
    job = finish_after_its_trials(jobs)
    draws.read()  # from now on it draws the usual value
    assert jobs.resume(job).wait() == 0, jobs.latest.stderr


@pytest.mark.known_issue("a-step-that-repeats-a-rare-value-is-refused")
def test_nor_is_one_whose_worker_and_trials_drew_the_same_rare_value(jobs, draws):
    draws.write(bytes([1] * 99))
    job = finish_after_its_trials(jobs)
    draws.read()
    assert jobs.resume(job).wait() == 0, jobs.latest.stderr


@pytest.mark.known_issue("trials-run-callbacks-of-committed-rounds")
def test_trying_the_callbacks_makes_no_folder_or_link_and_changes_no_mode_or_time(jobs, stopped):
    file = jobs.folder / "marks" / "file"
    file.parent.mkdir()
    file.touch()
    os.utime(file, (1, 1))
    mode = file.stat().st_mode
    assert jobs.resume(stopped).wait() == 0, jobs.latest.stderr
    assert (list(file.parent.iterdir()), file.stat().st_mode, file.stat().st_mtime) == ([file], mode, 1)
    (jobs.folder / "settings").write_text("1 2 1 1")  # such a step is still compared
    assert jobs.resume(stopped).wait() == 2


def finish_and_remove_the_link(jobs):
    (jobs.folder / "settings").write_text("1 1 1 1")
    (jobs.folder / "forcing").write_text("7")
    job = finish_after_its_trials(jobs)
    (jobs.folder / "fort.10").unlink()
    return job


def test_another_captured_value_is_refused_in_a_step_that_needs_its_own_link(jobs):
    (jobs.folder / "insist").touch()
    job = finish_and_remove_the_link(jobs)
    (jobs.folder / "settings").write_text("1 2 1 1")
    assert jobs.resume(job).wait() == 2


def test_an_unchanged_step_that_reads_through_its_own_link_is_not_refused(jobs):
    assert jobs.resume(finish_and_remove_the_link(jobs)).wait() == 0, jobs.latest.stderr


@pytest.mark.known_issue("trials-run-callbacks-of-committed-rounds")
def test_a_callback_of_a_committed_round_takes_nothing_from_a_pipe_on_a_resume(jobs, stopped, draws):
    draws.write(bytes(99))
    jobs.resume(stopped).wait()
    assert draws.read() == bytes(99)


def test_a_resume_runs_no_callback_of_a_committed_round(jobs):
    record = jobs.folder / "record"
    record.mkdir()
    (record / "hold").touch()
    job = jobs.start(record, "2 steady --machines 2 --processes 1 --commit every", program=AUDIT_JOB)
    job.wait_for_commit(2)
    job.kill()
    for file in record.iterdir():
        file.unlink()
    committed = job.status()["committed_round"]
    jobs.resume(job).wait_for_commit(committed + 1)
    jobs.latest.kill()
    calls = [json.loads(line) for history in record.glob("*.history") for line in history.read_text().splitlines()]
    assert not [(call["step"], call["block"]) for call in calls if call.get("round") == 1]


@pytest.mark.parametrize("is_stopped", [True, False])
def test_no_trial_outlives_its_launcher(jobs, is_stopped):
    def is_lingering(pid):
        with suppress(OSError):
            return Path(f"/proc/{pid}/comm").read_text() == "lingering\n"

    (jobs.folder / "settings").write_text("1 1 1 1")
    (jobs.folder / "linger").touch()
    job = jobs.start("--machines 2 --processes 1", program=SETTING_JOB)
    wait_until(lambda: any(map(is_lingering, job.processes())), "a trial")
    job.wait_for_round(2)
    job.process.send_signal(signal.SIGTERM) if is_stopped else (jobs.folder / "go").touch()
    assert job.wait() == (1 if is_stopped else 0), job.stderr  # which checks that nothing is left


def test_another_build_of_a_library_is_refused(jobs, stopped, monkeypatch):
    monkeypatch.setenv("LD_LIBRARY_PATH", str(BLOCKWORK.parent / "gain2"))
    assert jobs.resume(stopped).wait() == 2
    assert "another program" in jobs.latest.stderr


def test_only_the_samples_that_a_resume_would_try_are_tried(jobs):
    (jobs.folder / "go").touch()
    job = jobs.start("--machines 4 --processes 1", program=SETTING_JOB)
    assert job.wait() == 0
    noted = (job.dir / "noted-dependencies").read_bytes()
    # Each machine takes a sample of each step, and three steps give a finding.
    assert noted.count(b"finding of a trial") <= 3 * 3


def test_a_machine_that_returns_with_other_captured_values_does_not_stop_the_rest(jobs, start_node):
    (jobs.folder / "settings").write_text("1 1 1 1")
    a, b = (start_node(name, [SETTING_JOB, "--commit", "every"], machines=2) for name in "ab")
    a.wait_for_commit(12)
    b.kill()
    (jobs.folder / "settings").write_text("2 2 2 2")  # a has captured the old ones
    jobs.resume(b).wait()
    (jobs.folder / "go").touch()
    assert a.wait() == 0, a.stderr


def report_on_large_states(jobs, start_node, before_it=lambda node: None):
    """Returns the machine that has to examine the report, whose samples no socket's buffer holds."""
    (jobs.folder / "settings").write_text("1 1 1 1 0 0 600000")
    a, b = (start_node(name, [SETTING_JOB, "--commit", "every"], machines=2) for name in "ab")
    a.wait_for_commit(12)
    b.kill()
    before_it(a)
    (jobs.folder / "settings").write_text("1 1 2 1 0 0 600000")
    assert jobs.resume(b).wait() == 2
    return a


def test_nor_does_one_whose_report_reaches_the_trials_in_parts(jobs, start_node):
    a = report_on_large_states(jobs, start_node)
    (jobs.folder / "go").touch()
    assert a.wait() == 0, a.stderr


def test_a_machine_heeds_a_signal_while_its_trials_are_too_busy_to_take_a_report(jobs, start_node):
    def hold_trials(node):
        [trials] = (pid for pid, parent, _ in process_table()
                    if parent == node.process.pid and Path(f"/proc/{pid}/comm").read_text() == "blockwork-trial\n")
        os.kill(trials, signal.SIGSTOP)

    a = report_on_large_states(jobs, start_node, hold_trials)
    time.sleep(1)  # for it to begin the question; if it is slower, the signal only comes sooner
    a.process.terminate()
    assert a.wait() == 1 and "resume" in a.stderr, a.stderr


def test_its_report_shows_no_blocks_state_to_those_who_can_read_the_ledger(jobs, start_node):
    (jobs.folder / "settings").write_text(f"1 {int.from_bytes(b'Kelp', 'little')} 1 1")
    a, b = (start_node(name, [SETTING_JOB, "--commit", "every"], machines=2) for name in "ab")
    a.wait_for_commit(12)
    b.kill()
    (jobs.folder / "settings").write_text("2 2 2 2")
    assert jobs.resume(b).wait() == 2
    notes = [file.read_bytes() for file in jobs.folder.glob("ledger/registers/notes-*")]
    assert notes and not any(b"Kelp" in part for part in notes)


def test_one_that_finds_another_file_behind_its_callbacks_still_does(jobs, start_node):
    (jobs.folder / "settings").write_text("1 1 1 1")
    (jobs.folder / "forcing").write_text("7")
    a, b = (start_node(name, [SETTING_JOB, "--commit", "every"], machines=2) for name in "ab")
    a.wait_for_commit(12)
    b.kill()
    (jobs.folder / "forcing").write_text("8")
    assert jobs.resume(b).wait() == 2
    assert a.wait() == 2 and "b has found that what the callbacks make" in a.stderr, a.stderr
