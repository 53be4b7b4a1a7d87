"""`blockwork node`: one command for each machine."""

import base64
import http.client
import json
import random
import re
import shutil
import signal
import socket
import sys

import disks
import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words
from probe import Probe

NAMES = ["ash", "birch", "cedar"]


def answers(nodes):
    return {name: node.outcome().get("answer") for name, node in nodes.items()}


@pytest.mark.sanitized
def test_one_holder_delivers_and_either_can_again(jobs, start_node):
    probe = Probe(jobs, 20)
    nodes = {name: start_node(name, probe.command("--json")) for name in NAMES}
    given = answers(nodes)
    assert [answer for answer in given.values() if answer] == [probe.answer()]
    for name in NAMES:
        assert given[name] or json.loads(nodes[name].stdout)["delivered_by"] in NAMES
    again = answers({name: start_node(name, probe.command("--json")) for name in NAMES})
    assert [answer for answer in again.values() if answer] == [probe.answer()] * 2


def test_the_registers_of_an_earlier_run_do_not_say_that_this_one_is_published(jobs, start_node):
    for rounds in [20, 21]:
        probe = Probe(jobs, rounds)
        given = answers({name: start_node(name, probe.command("--json"), machines=2) for name in NAMES[:2]})
        assert set(given.values()) == {None, probe.answer()}
        for name in NAMES[:2]:
            shutil.rmtree(jobs.folder / name)
        for file in (jobs.folder / "ledger").iterdir():
            if file.is_file():
                file.unlink()


@pytest.mark.parametrize("names", [NAMES, ["dogwood", "elm", "fir"]], ids=["wiped", "new"])
def test_machines_that_only_find_an_old_outcome_do_not_call_the_job_done(jobs, start_node, names):
    command = Probe(jobs, 20).command("--json")
    answers({name: start_node(name, command) for name in NAMES})
    for name in NAMES:
        shutil.rmtree(jobs.folder / name)
    for _ in range(2):
        for node in [start_node(name, command) for name in names]:
            assert node.wait() != 0 and re.search("another ledger|--from-start", node.stderr)


def test_a_member_whose_disk_was_corrupted_before_it_saved_anything_is_no_stranger(jobs, start_node):
    probe = Probe(jobs).set("slow")
    command = probe.command("--json --commit 5")
    nodes = {name: start_node(name, command) for name in NAMES}
    nodes["ash"].wait_for(lambda s: s["committed_round"] and [m["alive"] for m in s["machines"]] == [True] * 3)
    nodes.pop("cedar").kill()
    probe.clear("slow")
    assert set(answers(nodes).values()) == {None, probe.answer()}
    disks.corrupt(jobs.folder / "cedar", random.Random(1))
    for mark in list((jobs.folder / "cedar").rglob("run-*")):  # made with the store's first write
        mark.unlink()
    returned = start_node("cedar", command)
    assert returned.wait() == 0, returned.stderr


def test_a_node_can_start_late_and_again(jobs, start_node):
    probe = Probe(jobs).set("slow")
    command = probe.command("--json --commit 5")
    nodes = {name: start_node(name, command) for name in NAMES[:2]}
    nodes["ash"].wait_for(lambda status: status["coordinator"])
    nodes["cedar"] = start_node("cedar", command)
    nodes["ash"].wait_for_commit()
    nodes["birch"].kill()
    nodes["ash"].wait_for(lambda status: status["recoveries"] > 0)
    nodes["birch"] = start_node("birch", command)
    nodes["birch"].wait_for(lambda s: [m["alive"] for m in s["machines"]] == [True] * 3)
    probe.clear("slow")
    assert set(answers(nodes).values()) == {None, probe.answer()}


def test_a_replaced_machine_that_wakes_waits_for_the_holder_that_has_its_name(jobs, start_node):
    probe = Probe(jobs).set("slow")
    command = probe.command("--json --commit 5 --on-loss wait --lasting-copy none")
    ash, replaced = (start_node(name, command, machines=2) for name in NAMES[:2])
    ash.wait_for_commit()
    send_signal(replaced.processes(), signal.SIGSTOP)
    ash.wait_for(lambda status: status["recoveries"] > 0)
    store = jobs.folder / "spare"
    spare = jobs.spawn([store if word == str(replaced.dir) else word for word in replaced.process.args], store)
    ash.wait_for(lambda status: [m["alive"] for m in status["machines"]] == [True] * 2)
    for holder in [ash, spare]:
        holder.process.send_signal(signal.SIGSTOP)  # their nodes finish the job, and no launcher delivers it
    probe.clear("slow")
    ash.wait_for(lambda status: status["state"] == "done")
    send_signal(replaced.processes(), signal.SIGCONT)
    replaced.wait()
    assert re.search("give the same command on (ash or birch|birch or ash)", replaced.stderr), replaced.stderr


def test_a_holder_whose_store_is_damaged_does_not_call_a_delivered_result_lost(jobs, start_node):
    command = Probe(jobs).command("--json")
    outcomes = {name: node.outcome() for name, node in
                {name: start_node(name, command, machines=2) for name in NAMES[:2]}.items()}
    writer, other = sorted(outcomes, key=lambda name: "answer" not in outcomes[name])
    packs = list((jobs.folder / other).rglob("pack-*"))
    assert packs
    for pack in packs:
        pack.write_bytes(b"")
    assert start_node(other, command, machines=2).outcome()["delivered_by"] == writer
    assert start_node(writer, command, machines=2).outcome()["answer"] == outcomes[writer]["answer"]


def test_a_machine_that_starts_alone_runs_no_round_on_unsaved_input(jobs, start_node):
    """Until the second machine comes, input that is not re-readable cannot be saved on two."""
    (record := jobs.folder / "record").mkdir()
    (record / "hold").touch()
    command = words(BLOCKWORK.parent / "audit_job", record, "1000 one-off")
    node = start_node("ash", command, machines=2)
    status = node.wait_for(lambda status: status["round"] > 0 or "reason" in status)
    assert status["round"] == 0, "rounds ran on input that only one machine has"
    assert status["state"] == "paused" and "not re-readable" in status["reason"]
    start_node("birch", command, machines=2)
    node.wait_for(lambda status: status["committed_round"] is not None)


def test_nor_does_one_that_starts_the_job_again_alone(jobs, start_node):
    (record := jobs.folder / "record").mkdir()
    (record / "hold").touch()
    command = words(BLOCKWORK.parent / "audit_job", record, "1000 one-off")
    ash, birch = (start_node(name, command, machines=2) for name in NAMES[:2])
    wait_until(lambda: ", committed" in ash.stderr, "the launcher to see a commit")
    ash.kill()
    birch.kill()
    again = jobs.spawn([BLOCKWORK, "resume", ash.dir, "--from-start"], ash.dir)
    status = again.wait_for(lambda status: "not re-readable" in status.get("reason", "") or (
        status["state"] == "running" and status["round"] > 0 and status["committed_round"] is None))
    assert status["state"] == "paused", "rounds ran on input that only one machine has"
    jobs.spawn([BLOCKWORK, "resume", birch.dir], birch.dir)
    again.wait_for(lambda status: status["state"] == "running" and status["committed_round"] is not None)


@pytest.mark.long
@pytest.mark.parametrize("has_jobs_dir", [False, True], ids=["alone", "jobs-dir"])
def test_a_result_that_is_lost_with_its_only_holder_is_computed_again_from_the_commit(jobs, start_node, has_jobs_dir):
    probe = Probe(jobs, 20, "one-off").set("repaired").set("hold")
    more = ["--jobs-dir", jobs.folder / "jobs"] * has_jobs_dir
    ash, birch = (start_node(name, probe.command("--json"), machines=2, more=more) for name in NAMES[:2])
    ash.wait_for(lambda status: status["committed_round"] is not None)
    birch.kill()
    ash.wait_for(lambda status: status["recoveries"] > 0)
    ash.process.send_signal(signal.SIGSTOP)  # its node finishes the job, and its launcher never delivers that
    probe.clear("hold")
    ash.wait_for(lambda status: status["state"] == "done")
    ash.kill()
    shutil.rmtree(ash.dir)
    probe.clear("repaired")  # the input cannot be loaded again
    resumed = jobs.resume(birch)
    wait_until(lambda: resumed.process.poll() is not None or "cannot go on until" in resumed.stderr, "the resume")
    assert "cannot go on until" not in resumed.stderr, "it waits for a holder that is lost"
    assert resumed.outcome()["answer"] == probe.answer()


def lose_one_of_two_machines_while_loading(jobs, start_node):
    """The job has one-off input. It is seen to begin with both, and no block is loaded until one is dead."""
    probe = Probe(jobs, mischief="one-off").set("slow")
    ash, birch = (start_node(name, probe.command("--json"), machines=2) for name in NAMES[:2])
    wait_until(lambda: "running, round 0" in ash.stderr, "the job to begin")
    birch.kill()
    probe.set("repaired")
    return probe, ash


def test_a_job_says_so_if_it_loads_one_off_input_again(jobs, start_node):
    _, ash = lose_one_of_two_machines_while_loading(jobs, start_node)
    wait_until(lambda: "recovery 1" in ash.stderr, "the recovery")
    assert "not re-readable" in ash.stderr


def test_a_lone_survivor_runs_no_round_on_unsaved_input(jobs, start_node):
    probe, ash = lose_one_of_two_machines_while_loading(jobs, start_node)
    status = ash.wait_for(lambda status: status["round"] > 0 or "reason" in status)
    assert status["round"] == 0, "rounds ran on input that only one machine has"
    probe.clear("repaired")  # the input cannot be loaded again
    probe.clear("slow")
    ash.kill()
    nodes = {name: start_node(name, probe.command("--json"), machines=2) for name in ("ash", "cedar")}
    assert set(answers(nodes).values()) == {None, probe.answer()}


def test_a_rehearsed_death_strikes_a_machine_that_has_no_blocks(jobs, start_node):
    """m2 does not get the one block, and only a machine's own launcher can kill it."""
    command = [BLOCKWORK, *"drill --blocks 1,1,1 --rounds 100000000 --kill m2@5".split()]
    nodes = [start_node(name, command) for name in ["m0", "m1", "m2"]]
    status = nodes[0].wait_for(lambda s: any(m["name"] == "m2" and not m["alive"] for m in s["machines"]))
    assert status["blocks_moved"] == 0


def test_a_node_with_another_plan_is_refused(jobs, start_node):
    first = start_node("ash", Probe(jobs, 20).command())
    first.wait_for(lambda status: status["coordinator"])
    other = start_node("birch", [BLOCKWORK, "drill"])
    assert other.wait() == 2 and "another" in other.stderr


@pytest.mark.parametrize("seed", [None, "random"])
def test_machines_agree_on_the_hash_of_a_python_string(start_node, monkeypatch, seed):
    monkeypatch.setenv("PYTHONHASHSEED", seed) if seed else monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    nodes = [start_node(name, [sys.executable, "-c", "print(hash('eddy'))"]) for name in NAMES]
    assert [node.wait() for node in nodes] == [0] * 3
    assert len({int(node.stdout) for node in nodes}) == 1


def test_a_secret_that_others_can_read_is_refused(jobs, start_node):
    (jobs.folder / "secret").chmod(0o640)
    node = start_node("ash", [BLOCKWORK, "drill"])
    assert node.wait() == 2 and "chmod 600" in node.stderr


def test_a_ledger_that_cannot_be_made_is_refused(jobs, start_node):
    (jobs.folder / "ledger").write_text("a file")
    node = start_node("ash", [BLOCKWORK, "drill"])
    assert node.wait() == 2 and "cannot keep a ledger" in node.stderr


def test_run_options_that_the_node_overrides_are_named(start_node):
    node = start_node("ash", [BLOCKWORK, *"drill --ledger etcd --dir elsewhere --processes 2".split()], machines=1)
    assert node.wait() == 0
    assert re.findall(r"the program's (\S+) is ignored", node.stderr) == ["--dir", "--ledger"]


def test_a_resume_waits_for_a_silent_ledger(jobs, start_node):
    probe = Probe(jobs).set("slow")
    node = start_node("ash", probe.command(), machines=1)
    node.wait_for_round(2)
    node.kill()
    newest = max(jobs.folder.glob("ledger/record-????????"))
    sound = newest.read_bytes()
    newest.write_bytes(b"")
    resumed = jobs.resume(node)
    wait_until(lambda: "the ledger does not answer" in resumed.stderr, "a complaint")
    newest.write_bytes(sound)
    probe.clear("slow")
    assert resumed.outcome()["answer"] == probe.answer()


@pytest.fixture
def holder_without_ledger(jobs, start_node):
    """The same command again on the second holder of a result, while the ledger cannot be read.

    Gives that node, the job's answer, and a function that repairs the ledger.
    """
    probe = Probe(jobs, 20)
    command = probe.command("--json")
    given = answers({name: start_node(name, command, machines=2) for name in NAMES[:2]})
    newest = max(jobs.folder.glob("ledger/record-????????"))
    sound = newest.read_bytes()
    newest.write_bytes(b"")
    node = start_node(min(given, key=lambda name: bool(given[name])), command, machines=2)
    wait_until(lambda: "the ledger does not answer; waiting" in node.stderr, "a complaint")
    return node, probe.answer(), lambda: newest.write_bytes(sound)


def test_a_holder_gives_the_result_again_after_a_silent_ledger(holder_without_ledger):
    node, answer, repair_ledger = holder_without_ledger
    repair_ledger()
    assert node.outcome().get("answer") == answer, node.stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_the_wait_for_the_ledger(holder_without_ledger, number):
    node, _, _ = holder_without_ledger
    node.process.send_signal(number)
    assert "stopped by a signal" in node.outcome(exit_status=1)["reason"]


def test_a_finished_job_in_etcd_starts_again(jobs, start_node):
    """A machine that inspects input files reads the record before its launcher removes the outcome."""
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        clients, peers = (f"http://127.0.0.1:{free.getsockname()[1]}" for free in (one, other))
    jobs.spawn(words("env -i ETCD_UNSUPPORTED_ARCH=arm64 etcd --data-dir etcd --listen-client-urls", clients,
                     "--advertise-client-urls", clients, "--listen-peer-urls", peers), jobs.folder / "etcd")
    wait_until(lambda: "serving insecure" in jobs.latest.stderr or "serving client" in jobs.latest.stderr, "etcd")
    assert blockwork("synth 4,1,64,64 -o", jobs.folder / "ocean.nc").returncode == 0
    census = words(BLOCKWORK, "census ocean.nc -o catalog.csv")
    nodes = [start_node(name, census, machines=2, ledger=clients) for name in NAMES[:2]]
    assert [node.wait() for node in nodes] == [0, 0]
    assert jobs.resume(nodes[0], "--from-start").outcome()["state"] == "done"


def test_a_store_whose_job_file_an_earlier_version_has_replaced_is_still_used(jobs, start_node):
    program = [BLOCKWORK.parent / "gated_job", jobs.folder / "gate", *words("--json --commit 5")]
    (node := start_node("ash", program, machines=1)).wait_for(lambda status: status["commits"] > 1)
    node.kill()
    file = jobs.folder / "ash/job.json"
    job = json.loads(file.read_text())
    del job["position"], job["node_instances"], job["layout"]
    file.write_text(json.dumps(job | {"ordinal": 0}))
    (jobs.folder / "gate").touch()
    assert start_node("ash", program, machines=1).outcome()["iterations"] > 1


def test_a_store_from_before_launches_were_listed_is_refused_and_left_as_it_is(jobs, start_node):
    census = [BLOCKWORK, *words("census --synthetic 2,1,64,64 -o"), jobs.folder / "eddies.csv"]
    assert start_node("ash", census, machines=1).wait() == 0
    file = jobs.folder / "ash/job.json"
    job = json.loads(file.read_text())
    del job["node_instances"], job["layout"]
    file.write_text(text := json.dumps(job))
    for mark in jobs.folder.glob("ash/instance-*"):  # such a version left none
        mark.unlink()
    node = start_node("ash", census, machines=1)
    assert node.wait() == 2 and "earlier version" in node.stderr
    assert file.read_text() == text


@pytest.mark.parametrize("name", ["ash", "birch"], ids=["old store", "new store"])
def test_a_job_of_an_earlier_version_is_refused_and_not_waited_for(jobs, start_node, name):
    census = [BLOCKWORK, *words("census --synthetic 2,1,64,64 -o"), jobs.folder / "eddies.csv"]
    (jobs.folder / "ledger").mkdir(0o700)
    if name == "ash":
        assert start_node(name, census, machines=1).wait() == 0
        file = jobs.folder / "ash/job.json"
        job = json.loads(file.read_text())
        del job["position"], job["node_instances"], job["layout"]
        file.write_text(json.dumps(job | {"ordinal": 0}))
        for mark in jobs.folder.glob("ash/instance-*"):  # such a version left none
            mark.unlink()
    else:
        (jobs.folder / "ledger/registers").mkdir(0o700)
        (jobs.folder / "ledger/registers/resources-0").write_bytes(bytes.fromhex(  # as such a version wrote it
            "b7774c646772310a 0100000000000000 2be823582a7eb93d 8fc4f3e4877dae30 1500000000000000"
            "0100000001000000 009c3c9d17000000 0001000000"))
    node = start_node(name, census, machines=1)
    assert node.wait() == 2 and "earlier version" in node.stderr


@pytest.mark.parametrize("key", ["registers/resources-0", "record"])
@pytest.mark.parametrize("kind", ["etcd", "s3"])
def test_so_is_its_ledger_in_etcd_or_a_bucket(jobs, request, kind, key):
    value = bytes.fromhex("b7774c646772310a 0100000000000000 2be823582a7eb93d 8fc4f3e4877dae30 1500000000000000"
                          "0100000001000000 009c3c9d17000000 0001000000")
    if kind == "s3":
        ledger = "s3://bucket/ledgers"
        request.getfixturevalue("s3").put(f"{ledger}/blockwork/old/{key.replace('record', 'record-00000001')}", value)
    else:
        with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
            ledger, peers = (f"http://127.0.0.1:{free.getsockname()[1]}" for free in (one, other))
        etcd = jobs.spawn(words("env -i ETCD_UNSUPPORTED_ARCH=arm64 etcd --data-dir etcd --listen-client-urls", ledger,
                                "--advertise-client-urls", ledger, "--listen-peer-urls", peers), jobs.folder / "etcd")
        wait_until(lambda: "serving insecure" in etcd.stderr or "serving client" in etcd.stderr, "etcd")
        name = "blockwork/old/record" if key == "record" else f"blockwork/old/{key}/record"
        put = {"key": base64.b64encode(name.encode()).decode(), "value": base64.b64encode(value).decode()}
        connection = http.client.HTTPConnection(ledger.removeprefix("http://"))
        connection.request("POST", "/v3/kv/put", json.dumps(put))
        assert connection.getresponse().status == 200
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    census = [BLOCKWORK, *words("census --synthetic 2,1,64,64 -o eddies.csv")]
    program = Probe(jobs).command() if key == "record" else census  # only the census asks for resources
    node = jobs.spawn(words(BLOCKWORK, "node --machines 1 --name ash --store ash --listen 127.0.0.2 --secret secret",
                            "--job old --ledger", ledger, "--", *program), jobs.folder / "ash")
    wait_until(lambda: node.process.poll() is not None or "does not answer" in node.stderr, "it to end or to wait")
    assert "earlier version" in node.stderr and node.wait() == 2


def test_a_job_json_of_the_users_own_is_not_overwritten(jobs, start_node):
    (jobs.folder / "ash").mkdir(0o700)
    (mine := jobs.folder / "ash/job.json").write_text('{"viscosity": 1e-4}')
    node = start_node("ash", [BLOCKWORK, "drill"], machines=1)
    assert node.wait() == 2 and "job.json is in the way" in node.stderr
    assert mine.read_text() == '{"viscosity": 1e-4}'
