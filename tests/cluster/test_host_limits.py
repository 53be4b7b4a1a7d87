"""What a host's limits, names and pauses may do to a job: cost time, or end it with a reason."""

import os
import resource
import signal
import time

import pytest
from harness import BLOCKWORK, blockwork, children, drill_answer, send_signal, wait_until, words
from probe import Probe


def start_under(jobs, limit, *arguments):
    dir = jobs.folder / limit.replace(" ", "")
    command = [BLOCKWORK, *words(*arguments, "--json --dir", dir)]
    return jobs.spawn(["sh", "-c", f'ulimit {limit} && exec "$@"', "sh", *command], dir)


def test_a_worker_that_runs_out_of_descriptors_names_the_limit_and_the_job_ends(jobs):
    job = start_under(jobs, "-n 128", "drill --rounds 2 --blocks 1,12,12 --schedule 144",
                      "--machines 12 --processes 12 --failure-timeout 10")
    assert job.wait() in [0, 1]  # after a recovery, fewer workers may be left to send to it
    assert "ulimit -n" in job.stderr


def test_mappings_that_a_job_can_do_without_leave_most_of_its_address_space_alone(jobs):
    limit_kb = 4 << 20
    probe = Probe(jobs, 10).set("hold")
    job = jobs.spawn(["sh", "-c", f'ulimit -v {limit_kb} && exec "$@"', "sh",
                      *probe.command("--processes 4 --dir", jobs.folder / "job")], jobs.folder / "job")
    probe.wait_until_held()
    node = job.wait_for(lambda status: status["machines"])["machines"][0]["pids"][0]
    with open(f"/proc/{node}/maps") as maps:
        shared = [line.split()[0].split("-") for line in maps if line.split()[1] == "rw-s"]
    assert sum(int(end, 16) - int(begin, 16) for begin, end in shared) < limit_kb * 1024 / 3


def test_a_paused_worker_is_not_taken_for_dead_while_proc_cannot_be_read(jobs):
    probe = Probe(jobs, 100).set("hold")
    job = probe.start("--machines 2 --processes 1 --commit 100000")
    probe.wait_until_held()
    machines = job.wait_for(lambda status: status["machines"])["machines"]
    limits = resource.prlimit(machines[1]["pids"][0], resource.RLIMIT_NOFILE)
    node, worker = machines[1]["pids"]
    resource.prlimit(node, resource.RLIMIT_NOFILE, (0, limits[1]))
    os.kill(worker, signal.SIGSTOP)
    time.sleep(3)  # twice the failure timeout
    resource.prlimit(node, resource.RLIMIT_NOFILE, limits)
    send_signal([worker], signal.SIGCONT)
    probe.clear("hold")
    assert job.outcome()["answer"] == probe.answer()


@pytest.mark.long
def test_a_pause_of_a_minute_while_etcd_starts_costs_only_time(jobs):
    job = jobs.start("drill --rounds 4 --machines 2 --processes 1 --ledger etcd")
    wait_until(lambda: (job.dir / "etcd").exists() and children(job.process.pid), "the first member")
    os.killpg(job.process.pid, signal.SIGSTOP)
    time.sleep(61)
    os.killpg(job.process.pid, signal.SIGCONT)
    assert job.outcome()["answer"] == drill_answer("--rounds 4")


def test_a_job_that_is_killed_while_etcd_starts_can_be_started_again(jobs, monkeypatch):
    (jobs.folder / "bin").mkdir()
    (jobs.folder / "bin/etcd").write_text(f"#!/bin/sh\n: > {jobs.folder}/started\nexec sleep 1000\n")
    (jobs.folder / "bin/etcd").chmod(0o755)
    command = words("drill --rounds 4 --machines 2 --processes 1 --ledger etcd --json --dir", jobs.folder / "job")
    with monkeypatch.context() as patch:
        patch.setenv("PATH", f"{jobs.folder}/bin:{os.environ['PATH']}")
        job = jobs.spawn([BLOCKWORK, *command], jobs.folder / "job")
    wait_until((jobs.folder / "started").exists, "the first member")
    job.kill()
    assert jobs.spawn([BLOCKWORK, *command], job.dir).outcome()["answer"] == drill_answer("--rounds 4")


def test_a_host_name_that_means_loopback_on_its_own_machine_stands_for_its_network(jobs, cluster):
    hosts = [cluster.network.add_host() for _ in range(2)]
    assert blockwork("secret", jobs.folder / "key").returncode == 0

    def start(number):
        (names := jobs.folder / f"hosts{number}").write_text(f"127.0.0.1 localhost\n127.0.1.1 node{number}\n")
        hosts[number].run("mount --bind", names, "/etc/hosts")
        store = jobs.folder / f"store{number}"
        return jobs.spawn(hosts[number].inside(*words(
            BLOCKWORK, f"node --name node{number} --listen node{number} --machines 2 --processes 1 --store", store,
            "--secret", jobs.folder / "key", "--ledger", jobs.folder / "ledger", "--", BLOCKWORK, "drill")), store)

    try:
        nodes = [start(0), start(1)]
        assert [node.wait() for node in nodes] == [0, 0]
        assert len(nodes[0].status()["machines"]) == 2
        hosts[0].run("ip address add 192.0.2.1/24 dev eth0")
        refused = start(0)
        assert refused.wait() == 2 and "192.0.2.1" in refused.stderr
    finally:
        for host in hosts:
            host.close()


@pytest.mark.long
def test_status_and_the_terminal_name_the_machine_for_which_a_job_stands_still(jobs):
    probe = Probe(jobs, 100).set("hold")
    job = probe.start("--processes 1")
    waiting_for = job.wait_for(lambda status: "waiting_for" in status)["waiting_for"]
    assert waiting_for == "m0 to return from a callback"
    wait_until(lambda: f"waiting for {waiting_for}" in job.stderr, "the terminal's line")
    probe.clear("hold")
    assert job.outcome()["answer"] == probe.answer()
