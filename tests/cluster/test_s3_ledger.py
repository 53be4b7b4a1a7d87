"""`--ledger s3://...`, on a real server behind a proxy that is as slow and as unreliable as a distant one."""

import json
import re
import shutil
import signal
from pathlib import Path

import pytest
from harness import BLOCKWORK, blockwork, drill_answer, wait_until
from object_store import KEY_ID, SECRET
from outside import destroy, stop
from probe import Probe
from test_local_machines import Paced

LEDGER = "s3://bucket/ledgers"
LAYOUT = f"--machines 3 --processes 1 --ledger {LEDGER}"
TROUBLE = dict(slow_down=0.03, reset=0.03, lose_reply=0.05, truncate=0.03, hang=0.005, stall=0.005, stall_s=3)


def folders_with_records(s3):
    return {url.rpartition("/")[0] for url in s3.list(LEDGER) if "/record-" in url}


def coordinator(status):
    return next(machine for machine in status["machines"] if machine["name"] == status["coordinator"])


@pytest.mark.parametrize("fault, latency_ms", [(destroy, 30), (stop, 100)])
@pytest.mark.parametrize("victim", ["coordinator", "follower"])
def test_a_machine_dies_while_the_store_is_slow_and_unreliable(jobs, s3, drill, victim, fault, latency_ms):
    s3.faults(latency_ms=latency_ms, **TROUBLE)
    paced = Paced(jobs, drill, "middle", f"--ledger {LEDGER}")
    leader = coordinator(paced.status)
    fault(leader if victim == "coordinator" else next(m for m in paced.status["machines"] if m != leader))
    assert paced.finish()["recoveries"] > 0
    assert victim == "follower" or any(note["event"].startswith("takeover") for note in paced.job.events())
    assert not (paced.job.dir / "ledger").exists()


def test_a_store_that_turns_most_statuses_away_as_googles_does_still_allows_an_election(jobs, s3, load):
    s3.faults(latency_ms=30, slow_down=0.85, only="PUT .*coordinator-status")
    paced = Paced(jobs, load, "middle", f"--ledger {LEDGER}")
    destroy(coordinator(paced.status))
    assert paced.finish()["recoveries"] > 0


def test_a_job_waits_for_an_unreachable_store_and_is_resumed_from_its_commit(jobs, s3, drill, monkeypatch):
    s3.faults(latency_ms=30)
    paced = Paced(jobs, drill, "middle", f"--ledger {LEDGER}")
    s3.faults(reset=1)
    status = paced.job.wait_for(lambda status: not status["ledger_answers"])
    assert status["state"] == "paused"
    paced.job.kill()

    with monkeypatch.context() as patch:
        patch.setenv("BLOCKWORK_INPUT_TIMEOUT", "1")
        in_vain = jobs.resume(paced.job)
        assert in_vain.wait() == 1 and "has not answered" in in_vain.stderr

    s3.faults(reset=0)
    resumed = jobs.spawn([*paced.shim.prefix, BLOCKWORK, "resume", paced.job.dir, "--json"], paced.job.dir)
    status = resumed.wait_for(lambda status: status["ledger_answers"] and status["state"] == "running")
    assert status["committed_round"] >= paced.status["committed_round"]
    paced.finish(resumed)


def test_a_ledger_that_was_deleted_is_not_begun_again_by_a_resume(jobs, s3):
    job = Probe(jobs).set("slow").start(LAYOUT, "--commit 5")
    job.wait_for_commit()
    job.kill()
    for url in s3.list(LEDGER):
        s3.request("DELETE", url)
    assert jobs.resume(job).wait() != 0
    assert folders_with_records(s3) == set()


def test_nor_is_one_whose_commit_only_status_has_seen(jobs, s3, drill):
    paced = Paced(jobs, drill, "start", f"--ledger {LEDGER}")
    paced.job.process.send_signal(signal.SIGSTOP)  # its own copy of the record falls behind
    paced.advance_until(lambda status: status["committed_round"])
    paced.job.kill()
    for url in s3.list(LEDGER):
        s3.request("DELETE", url)
    resumed = jobs.resume(paced.job)
    assert resumed.wait() == 1 and "the ledger has gone back" in resumed.stderr


def test_an_older_ledger_is_refused_without_the_files_that_were_never_synced(jobs, s3):
    probe = Probe(jobs).set("slow").set("hold")
    job = probe.start(LAYOUT, "--commit 10")
    probe.wait_until_held()
    backup = set(s3.list(LEDGER))
    probe.clear("hold")
    wait_until(lambda: ", committed" in job.stderr, "the launcher to see a commit")
    job.kill()
    for url in set(s3.list(LEDGER)) - backup:
        s3.request("DELETE", url)
    (job.dir / "last-record").write_bytes(b"")  # as XFS leaves it after a loss of power
    probe.clear("slow")
    resumed = jobs.resume(job)
    assert resumed.wait() == 1 and "the ledger has gone back" in resumed.stderr


def test_a_job_that_was_begun_again_is_not_held_to_what_status_showed_of_its_old_ledger(jobs, s3):
    probe = Probe(jobs, 500).set("slow")
    job = probe.start(LAYOUT, "--commit 2")
    job.wait_for_commit(60)
    job.kill()
    for url in s3.list(LEDGER):
        s3.request("DELETE", url)
    again = jobs.resume(job, "--from-start")
    wait_until(lambda: "committed" in again.stderr, "a commit")  # Status would renew its copy.
    again.kill()
    probe.clear("slow")
    assert jobs.resume(job).outcome()["answer"] == probe.answer()


def test_separate_nodes_survive_their_coordinator_and_refuse_another_job(jobs, s3, start_node):
    s3.faults(latency_ms=30, **TROUBLE)
    probe = Probe(jobs).set("slow")
    names = ["ash", "birch", "cedar"]
    nodes = {name: start_node(name, probe.command("--json --commit 5"), ledger=LEDGER) for name in names}
    status = nodes["ash"].wait_for(lambda status: status["committed_round"] and len(status["machines"]) == 3)
    stranger = start_node("dogwood", [BLOCKWORK, "drill"], ledger=LEDGER)
    assert stranger.wait() == 2 and "another" in stranger.stderr

    nodes.pop(status["coordinator"]).kill()
    next(iter(nodes.values())).wait_for(lambda status: status["recoveries"] > 0)
    probe.clear("slow")
    assert probe.answer() in {node.outcome().get("answer") for node in nodes.values()}
    assert not (jobs.folder / "ledger").exists()


def test_jobs_with_one_prefix_have_ledgers_of_their_own(jobs, s3):
    loads = ["--rounds 3", "--rounds 3", "--rounds 4"]
    started = [jobs.start("drill", load, LAYOUT) for load in loads]
    assert [job.outcome()["answer"] for job in started] == [drill_answer(load) for load in loads]
    assert len(folders_with_records(s3)) == 3
    assert [job.status()["state"] for job in started] == ["done"] * 3


def test_a_server_that_ignores_conditional_writes_is_refused(jobs, s3, start_node):
    s3.faults(drop_header="if-none-match")
    for job in jobs.start("drill", LAYOUT), start_node("ash", [BLOCKWORK, "drill"], ledger=LEDGER):
        assert job.wait() == 2 and "ignores conditional writes" in job.stderr
    assert folders_with_records(s3) == set()


@pytest.mark.parametrize("ledger, says", [("s3://absent/ledgers", "no such bucket"), ("s3://", "s3://")])
def test_a_mistaken_place_is_refused(jobs, s3, ledger, says):
    job = jobs.start("drill --ledger", ledger)
    assert job.wait() == 2 and says in job.stderr


@pytest.mark.parametrize("ledger", ["s3://bucket/a//b", "s3://bucket/a/../b"])
def test_a_place_that_the_server_knows_by_another_name_is_refused(jobs, s3, ledger):
    job = jobs.start("drill --ledger", ledger)
    assert job.wait() == 2 and "does not list" in job.stderr


def test_wrong_keys_give_one_line(jobs, s3, monkeypatch):
    earlier = jobs.start("drill", LAYOUT)
    earlier.outcome()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "a-wrong-secret")
    for job in jobs.start("drill", LAYOUT), jobs.resume(earlier):
        assert job.wait() == 2
        assert re.fullmatch(r".*s3://bucket/ledgers.*keys .* are not accepted.*\n", job.stderr), job.stderr
    told = blockwork("status --json", earlier.dir)
    assert not json.loads(told.stdout)["ledger_answers"]
    assert re.fullmatch(r".*keys .* are not accepted.*\n", told.stderr), told.stderr


def test_the_keys_are_written_nowhere(jobs, s3):
    probe = Probe(jobs, 200).set("slow")
    job = probe.start(LAYOUT, "--commit 5")
    job.wait_for_commit()
    texts = [Path(f"/proc/{pid}/cmdline").read_bytes() for pid in job.processes()]
    s3.faults(**TROUBLE)
    probe.clear("slow")
    assert job.outcome()["answer"] == probe.answer()
    assert blockwork("report", job.dir, "-o", jobs.folder / "report.html").returncode == 0
    texts += [path.read_bytes() for path in jobs.folder.rglob("*") if path.is_file()]
    texts += map(s3.get, s3.list())
    assert not any(key.encode() in text for text in texts for key in (KEY_ID, SECRET))


def test_the_nodes_of_a_quiet_job_read_less_than_twice_for_each_status(jobs, s3):
    job = Probe(jobs, 10**6).set("slow").start("--machines 8 --processes 1 --commit 1000000 --ledger", LEDGER)
    job.wait_for_round(2)
    job.process.send_signal(signal.SIGSTOP)  # so that only the nodes are counted
    s3.faults()
    counts = wait_until(lambda: (counts := s3.counts()).get("PUT", 0) >= 30 and counts, "30 statuses")
    assert counts["LIST"] + counts["GET"] + counts.get("HEAD", 0) < 2 * counts["PUT"], counts


def test_status_does_not_take_a_slow_ledger_for_a_stopped_job(jobs, s3, start_node):
    probe = Probe(jobs, 10**6).set("slow")
    nodes = [start_node(name, probe.command("--commit 1000000"), ledger=LEDGER) for name in "abc"]
    nodes[0].wait_for(lambda status: status["round"] > 2)
    elsewhere = jobs.folder / "login-node"  # no process holds this directory's lock
    elsewhere.mkdir(mode=0o700)
    shutil.copy(jobs.folder / "a/job.json", elsewhere)
    for latency_ms in [200, 300, 400, 500]:
        s3.faults(latency_ms=latency_ms)
        status = json.loads(blockwork("status", elsewhere, "--json").stdout)
        assert status["running"] or not status["ledger_answers"], latency_ms


@pytest.mark.long
def test_a_job_ends_though_three_requests_take_longer_than_a_call_of_the_ledger_may(jobs, s3):
    s3.faults(latency_ms=700)
    drill = "--blocks 1,2,2 --rounds 2"
    job = jobs.start("drill", drill, f"--machines 2 --processes 1 --failure-timeout 10 --ledger {LEDGER}")
    assert job.outcome()["answer"] == drill_answer(drill)


@pytest.mark.long
def test_so_does_one_whose_store_takes_seconds_for_each_request(jobs, s3):
    probe = Probe(jobs, 5).set("hold")
    job = probe.start(f"--machines 2 --processes 1 --failure-timeout 10 --ledger {LEDGER}")
    probe.wait_until_held()
    s3.faults(latency_ms=2100)
    probe.clear("hold")

    def count_unanswered():
        return sum(note["event"] == "ledger-unreachable" for note in job.events())

    wait_until(lambda: job.process.poll() is not None or count_unanswered() > 10, "the job to end")
    assert count_unanswered() <= 10, "answers that come late are thrown away, again and again"
    assert job.outcome()["answer"] == probe.answer()


@pytest.mark.parametrize("host, warns", [("127.0.0.1", False), ("0.0.0.0", True)])
def test_a_store_that_is_reached_over_a_network_without_tls_is_warned_of(jobs, s3, monkeypatch, host, warns):
    monkeypatch.setenv("AWS_ENDPOINT_URL", s3.endpoint.replace("127.0.0.1", host))  # both lead to this host
    job = jobs.start("drill --blocks 1,2,2 --rounds 2 --processes 1 --ledger", LEDGER)
    job.outcome()
    assert ("use https" in job.stderr) == warns


@pytest.mark.long
def test_a_machine_that_was_away_carries_out_a_from_start_that_another_has_only_tried(jobs, s3, start_node):
    """If it began on the old record instead, it would have to leave once the other had changed that."""
    def resume(node, *options):
        return jobs.spawn([BLOCKWORK, "resume", *options, node.dir], node.dir)

    probe = Probe(jobs, 10**6).set("slow")
    first, away = [start_node(name, probe.command("--commit 3"), machines=2, ledger=LEDGER) for name in "ab"]
    first.wait_for_commit(3)
    wait_until((away.dir / "last-record").exists, lambda: away.stderr)
    away.kill()
    first.kill()
    before = (first.dir / "last-record").read_bytes()
    first = resume(first)
    first.wait_for(lambda status: status["running"] and status["coordinator"] == "a" and status["state"] != "starting")
    wait_until(lambda: (first.dir / "last-record").read_bytes() != before, lambda: first.stderr)
    first.kill()
    s3.faults(reset=1, only="PUT .*/record-")
    first = resume(first, "--from-start")
    wait_until(lambda: s3.counts().get("reset"), lambda: first.stderr)
    first.kill()
    s3.faults(reset=0)
    away = resume(away, "--from-start")
    away.wait_for(lambda status: status["running"] and status["committed_round"] is None)  # a lone one saves nothing
    assert "is ignored" not in away.stderr
