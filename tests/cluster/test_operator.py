"""Commands at the wrong moment, and jobs in odd surroundings."""

import os
import shutil
import signal
import stat
import subprocess

import pytest
from harness import BLOCKWORK, TIMEOUT_SECONDS, blockwork, drill_answer, wait_until, words
from probe import Probe

LAYOUT = "--machines 2 --processes 1"
NAMES = ["ash", "birch", "cedar"]


def in_shell(script, *arguments, cwd):
    """Runs blockwork where the script says "$@"."""
    return subprocess.run(["sh", "-c", script, "sh", BLOCKWORK, *words(*arguments)], cwd=cwd, text=True,
                          capture_output=True, timeout=TIMEOUT_SECONDS)


@pytest.fixture
def probe(jobs):
    return Probe(jobs, 600).set("slow")


def start_until_a_commit(probe, start_node):
    started = [start_node(name, probe.command("--json --commit 3")) for name in NAMES]
    for node in started:
        wait_until(lambda: ", committed" in node.stderr, "its launcher to see a commit")
    return started


@pytest.fixture
def nodes(probe, start_node):
    """Three machines that have made a commit."""
    return start_until_a_commit(probe, start_node)


def starts_over(jobs):
    return sum(log.read_text().count("the operator asked to start again") for log in jobs.folder.glob("*/logs/*.jsonl"))


@pytest.mark.parametrize("moment", ["running", "stopped again", "done"])
def test_from_start_on_every_machine_acts_once(jobs, probe, nodes, moment):
    for node in nodes:
        node.kill()
    early = [jobs.resume(node, "--from-start") for node in nodes[:2]]
    wait_until(lambda: starts_over(jobs), "the commit to be dropped")
    commits = early[0].status()["commits"]
    committed = early[0].wait_for(lambda s: s["commits"] > commits and s["committed_round"])["committed_round"]
    if moment == "stopped again":
        for node in early:
            node.kill()
    if moment == "done":
        probe.clear("slow")
        assert probe.answer() in [node.outcome().get("answer") for node in early]
    before = starts_over(jobs)

    late = jobs.resume(nodes[2], "--from-start")
    wait_until(lambda: "--from-start is ignored" in late.stderr or starts_over(jobs) > before, "its decision")
    assert starts_over(jobs) == before and late.status()["committed_round"] >= committed
    if moment == "done":
        assert late.outcome()["delivered_by"] in NAMES[:2]


def test_from_start_acts_on_a_machine_that_has_missed_only_a_plain_resume(jobs, start_node):
    probe = Probe(jobs, 15).set("gate-5").set("gate-11")
    nodes = start_until_a_commit(probe, start_node)
    for node in nodes:
        node.kill()
    commits = nodes[1].status()["commits"]
    probe.clear("gate-5")
    others = [jobs.resume(node) for node in nodes[1:]]
    others[0].wait_for(lambda status: status["commits"] > commits and status["coordinator"] != NAMES[0])
    for node in others:
        node.kill()

    again = [jobs.resume(nodes[0], "--from-start")]
    again[0].wait_for(lambda status: status["coordinator"] == NAMES[0] and status["commits"] > commits)
    again += [jobs.resume(node, "--from-start") for node in others]
    wait_until(lambda: "--from-start is ignored" in again[0].stderr or starts_over(jobs), "its decision")
    assert "--from-start is ignored" not in again[0].stderr
    wait_until(lambda: all("--from-start is ignored" in late.stderr for late in again[1:]), "the others' decisions")
    probe.clear("gate-11")
    assert probe.answer() in [node.outcome().get("answer") for node in again]


def test_from_start_on_one_dead_machine_leaves_a_running_job_its_commit(jobs, probe, nodes):
    coordinator = nodes[0].status()["coordinator"]
    victim = next(node for node in nodes if node.dir.name != coordinator)
    victim.kill()
    nodes[nodes.index(victim)] = back = jobs.resume(victim, "--from-start")
    wait_until(lambda: "--from-start is ignored" in back.stderr or starts_over(jobs), "its decision")
    probe.clear("slow")
    assert probe.answer() in [node.outcome().get("answer") for node in nodes]
    assert starts_over(jobs) == 0


@pytest.mark.parametrize("again", ["resume", "node"])
def test_a_machine_that_is_up_before_its_ledger_is_mounted_keeps_its_copies(jobs, probe, start_node, again):
    command = probe.command("--json --commit 3")
    node = start_node("ash", command, machines=1)
    node.wait_for(lambda status: status["commits"] > 0)
    node.process.terminate()
    assert node.wait() == 1
    away = (jobs.folder / "ledger").rename(jobs.folder / "away")
    probe.clear("slow")
    early = jobs.resume(node) if again == "resume" else start_node("ash", command, machines=1)
    assert "the ledger has gone back" in early.outcome(exit_status=1)["reason"]
    away.rename(jobs.folder / "ledger")
    outcome = jobs.resume(node).outcome()
    assert (outcome["answer"], outcome["recoveries"] > 0) == (probe.answer(), True)


def test_a_ledger_that_has_gone_back_is_refused_even_if_it_answers_late(jobs, probe, start_node):
    command = probe.command("--json --commit 3")
    node = start_node("ash", command, machines=1)
    node.wait_for(lambda status: status["commits"] > 0)
    node.process.terminate()
    assert node.wait() == 1
    ledger = jobs.folder / "ledger"
    ledger.rename(jobs.folder / "away")
    ledger.mkdir(mode=0o700)
    (unreadable := ledger / "record-00000001").touch()
    probe.clear("slow")
    early = start_node("ash", command, machines=1)
    wait_until(lambda: "the ledger does not answer" in early.stderr, "a complaint")
    unreadable.unlink()
    assert "the ledger has gone back" in early.outcome(exit_status=1)["reason"]


def test_a_job_whose_ledger_is_lost_runs_again_only_from_the_start(jobs, probe):
    job = probe.start(LAYOUT, "--commit 3")
    wait_until(lambda: ", committed" in job.stderr, "the launcher to see a commit")
    job.kill()
    shutil.rmtree(job.dir / "ledger")
    probe.clear("slow")
    assert "--from-start" in jobs.resume(job).outcome(exit_status=1)["reason"]
    assert jobs.resume(job, "--from-start").outcome()["answer"] == probe.answer()


def test_a_ledger_that_takes_no_writes_is_named(jobs):
    drill = words("drill --machines 32 --processes 1 --dir job")
    limited = 'ulimit -f 4 && exec "$@"'  # room for job.json with long paths, but not for a record of 32 machines
    job = jobs.spawn(["sh", "-c", limited, "sh", BLOCKWORK, *drill], jobs.folder / "job")
    wait_until(lambda: "takes no writes" in job.stderr, lambda: job.stderr)


def test_a_disk_that_is_too_full_for_the_directory_is_named(jobs):
    in_namespace = words("unshare --map-root-user --mount")
    if subprocess.run([*in_namespace, "true"], capture_output=True).returncode:
        pytest.skip("mount namespaces cannot be made here")
    (jobs.folder / "full").mkdir()
    script = 'mount -t tmpfs -o nr_inodes=1,mode=700 disk full && exec "$0" drill --dir full/job'
    refusal = subprocess.run([*in_namespace, "sh", "-c", script, BLOCKWORK], cwd=jobs.folder, text=True,
                             capture_output=True, timeout=TIMEOUT_SECONDS)
    assert refusal.returncode == 2 and "No space left on device" in refusal.stderr


def test_names_that_are_not_utf8_survive_a_resume(jobs):
    latin = os.fsdecode(b"mar\xe9e")
    home = jobs.folder / latin
    home.mkdir()
    census = f"census --synthetic 2,1,64,64 -o {latin}.csv --dir job"
    assert blockwork(census, LAYOUT, cwd=home, errors="replace").returncode == 0
    catalog = (home / f"{latin}.csv").rename(home / "first.csv")
    again = blockwork("resume", home / "job", errors="replace")
    assert again.returncode == 0, again.stderr
    assert (home / f"{latin}.csv").read_bytes() == catalog.read_bytes()


def test_a_closed_standard_output_is_no_answer(jobs):
    done = in_shell('"$@" >&-', "drill", LAYOUT, "--dir job", cwd=jobs.folder)
    assert done.returncode == 1 and "standard output" in done.stderr
    assert blockwork("resume", jobs.folder / "job").stdout.strip() == drill_answer("")


def test_nothing_said_to_a_closed_standard_error_lands_in_a_file(jobs):
    assert in_shell('"$@" 2>&-', "drill", LAYOUT, "--dir job", cwd=jobs.folder).returncode == 0
    assert (jobs.folder / "job/lock").read_text() == ""


def test_a_command_that_cannot_print_fails(jobs):
    job = jobs.start("drill", LAYOUT)
    job.outcome()
    assert in_shell('"$@" >/dev/full', "status --json", job.dir, cwd=jobs.folder).returncode == 1


def test_a_report_does_not_replace_what_is_no_plain_file(jobs):
    job = jobs.start("drill", LAYOUT)
    job.outcome()
    os.mkfifo(pipe := jobs.folder / "pipe")
    for option in ["-o", "--trace"]:
        assert blockwork("report", job.dir, option, pipe).returncode == 2
        assert stat.S_ISFIFO(pipe.stat().st_mode)


def test_a_map_does_not_replace_the_input(jobs):
    assert blockwork("synth 2,1,64,64 -o ocean.nc", cwd=jobs.folder).returncode == 0
    (jobs.folder / "map.png").symlink_to("ocean.nc")
    refusal = blockwork("census ocean.nc -o catalog.csv --map map.png", LAYOUT, cwd=jobs.folder)
    assert refusal.returncode == 2 and "would replace the input" in refusal.stderr


def stopped_after_a_commit(start_node, command, name):
    node = start_node(name, command, machines=1)
    node.wait_for(lambda status: status["commits"] > 0)
    node.kill()
    return node


def test_a_store_knows_its_run_without_the_files_that_were_never_synced(jobs, probe, start_node):
    command = probe.command("--json --commit 3")
    node = stopped_after_a_commit(start_node, command, "ash")
    for copy in ["last-record", "shown-record"]:
        (node.dir / copy).write_bytes(b"")  # as XFS leaves them after a loss of power
    away = (jobs.folder / "ledger").rename(jobs.folder / "away")
    probe.clear("slow")
    assert "the ledger has gone back" in start_node("ash", command, machines=1).outcome(exit_status=1)["reason"]
    away.rename(jobs.folder / "ledger")
    outcome = jobs.resume(node).outcome()
    assert (outcome["answer"], outcome["recoveries"] > 0) == (probe.answer(), True)


def test_a_machine_does_not_join_a_run_that_others_have_begun_on_a_wrong_ledger(jobs, probe, start_node):
    command = probe.command("--json --commit 3")
    node = stopped_after_a_commit(start_node, command, "ash")
    ledger = jobs.folder / "ledger"
    newest = max(ledger.glob("record-????????")).name
    away = ledger.rename(jobs.folder / "away")
    other = start_node("birch", command, machines=1)
    wait_until(lambda: any(record.name > newest for record in ledger.glob("record-????????")), "a higher version")
    probe.clear("slow")
    assert "another run" in start_node("ash", command, machines=1).outcome(exit_status=1)["reason"]
    other.kill()
    shutil.rmtree(ledger)
    away.rename(ledger)
    outcome = jobs.resume(node).outcome()
    assert (outcome["answer"], outcome["recoveries"] > 0) == (probe.answer(), True)


def test_a_result_that_was_not_delivered_outlasts_an_absent_ledger(jobs, start_node):
    command = [BLOCKWORK, *words("drill --json")]
    node = start_node("ash", ["sh", "-c", 'exec "$@" >/dev/full', "sh", *command], machines=1)
    assert node.wait() == 1 and node.status()["state"] == "done"
    away = (jobs.folder / "ledger").rename(jobs.folder / "away")
    assert "the ledger has gone back" in start_node("ash", command, machines=1).outcome(exit_status=1)["reason"]
    away.rename(jobs.folder / "ledger")
    assert start_node("ash", command, machines=1).outcome()["answer"] == drill_answer("")


def test_the_store_of_a_delivered_run_serves_a_new_run_but_no_resume_on_an_empty_ledger(jobs, start_node):
    command = [BLOCKWORK, *words("drill --json")]
    node = start_node("ash", command, machines=1)
    assert node.outcome()["answer"] == drill_answer("")
    shutil.rmtree(jobs.folder / "ledger")
    assert "the ledger has gone back" in jobs.resume(node).outcome(exit_status=1)["reason"]
    assert start_node("ash", command, machines=1).outcome()["answer"] == drill_answer("")


def test_a_restored_ledger_is_refused_after_the_job_has_finished(jobs, probe, start_node):
    node = stopped_after_a_commit(start_node, probe.command("--json --commit 3"), "ash")
    ledger = jobs.folder / "ledger"
    backup = shutil.copytree(ledger, jobs.folder / "backup")
    probe.clear("slow")
    assert jobs.resume(node).outcome()["answer"] == probe.answer()
    right = ledger.rename(jobs.folder / "right")
    backup.rename(ledger)
    assert "the ledger has gone back" in jobs.resume(node).outcome(exit_status=1)["reason"]
    shutil.rmtree(ledger)
    right.rename(ledger)
    assert jobs.resume(node).outcome()["answer"] == probe.answer()


def copy_records(ledger, backup):
    """All of them, since a new machine begins a run if the first is absent. Other files come and go meanwhile."""
    backup.mkdir(mode=0o700)
    for record in ledger.glob("record-????????"):
        shutil.copy(record, backup)


def test_a_restored_ledger_is_refused_though_a_lagging_machine_has_raised_its_version(jobs, probe, start_node):
    def newest_record():
        return max((record.name for record in ledger.glob("record-????????")), default="")

    ledger, backup = jobs.folder / "ledger", jobs.folder / "backup"
    command = probe.command("--json --commit 10")
    probe.set("hold")
    ash, birch = (start_node(name, command, machines=2) for name in NAMES[:2])
    probe.wait_until_held()
    copy_records(ledger, backup)
    probe.clear("hold")
    wait_until(lambda: ", committed" in ash.stderr, "the launcher to see a commit")
    for node in [ash, birch]:
        node.kill()
    newest = newest_record()
    right = ledger.rename(jobs.folder / "right")
    backup.rename(ledger)
    while (before := newest_record()) < newest:
        cedar = start_node("cedar", command, machines=2)  # alone, it can commit nothing
        wait_until(lambda: newest_record() > before, "a takeover")
        cedar.kill()
    probe.clear("slow")
    assert "the ledger has gone back" in jobs.resume(ash).outcome(exit_status=1)["reason"]
    shutil.rmtree(ledger)
    right.rename(ledger)
    nodes = [jobs.resume(node) for node in [ash, birch]]
    assert probe.answer() in [node.outcome().get("answer") for node in nodes]


def restore_the_ledger_after_a_commit(jobs, probe, start_node, every):
    """Returns two killed machines, and the right ledger. In its place is a backup from before their first commit."""
    ledger, backup = jobs.folder / "ledger", jobs.folder / "backup"
    probe.set("hold")
    nodes = [start_node(name, probe.command("--json --commit", every), machines=2) for name in NAMES[:2]]
    probe.wait_until_held()
    copy_records(ledger, backup)
    probe.clear("hold")
    wait_until(lambda: all(", committed" in node.stderr for node in nodes), "the launchers to see a commit")
    for node in nodes:
        node.kill()
    right = ledger.rename(jobs.folder / "right")
    backup.rename(ledger)
    return nodes, right


def test_a_restored_ledger_is_refused_without_the_files_that_were_never_synced(jobs, probe, start_node):
    nodes, right = restore_the_ledger_after_a_commit(jobs, probe, start_node, 10)
    for node in nodes:
        (node.dir / "last-record").write_bytes(b"")  # as XFS leaves it after a loss of power
    probe.clear("slow")
    for resumed in [jobs.resume(node) for node in nodes]:
        assert "the ledger has gone back" in resumed.outcome(exit_status=1)["reason"]
    shutil.rmtree(jobs.folder / "ledger")
    right.rename(jobs.folder / "ledger")
    assert probe.answer() in [resumed.outcome().get("answer") for resumed in [jobs.resume(node) for node in nodes]]


def test_a_launchers_copy_of_the_record_does_not_wait_for_its_next_poll(jobs, start_node):
    """That poll never comes, and nor does the job's end, which would also wake the launcher."""
    command = Probe(jobs, 10**6).set("slow").command("--commit 1")
    command = ["env", f"LD_PRELOAD={BLOCKWORK.parent / 'libstopped_clock.so'}", *command]
    ash, _ = (start_node(name, command, machines=2) for name in NAMES[:2])
    wait_until(lambda: "the clock has stopped" in ash.stderr, lambda: ash.stderr)
    for _ in range(3):  # one poll may have been due already
        wait_until((ash.dir / "last-record").exists, "another copy of the record")
        (ash.dir / "last-record").unlink()


def commit_behind_the_launchers_backs(jobs, probe, start_node):
    """Returns two killed machines, and a backup of the ledger from before the commits that only their nodes saw."""
    ledger, backup = jobs.folder / "ledger", jobs.folder / "backup"
    probe.set("hold")
    nodes = [start_node(name, probe.command("--json --commit 10"), machines=2) for name in NAMES[:2]]
    probe.wait_until_held()
    wait_until(lambda: all((node.dir / "last-record").exists() for node in nodes), "the launchers to see the job")
    copy_records(ledger, backup)
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    probe.clear("hold")
    wait_until(lambda: sum(note["event"] == "commit" for node in nodes for note in node.events()) > 2, "commits")
    for node in nodes:
        node.kill()
    probe.clear("slow")
    return nodes, backup


@pytest.mark.parametrize("is_shown", [True, False])
def test_a_restored_ledger_is_refused_though_no_launcher_saw_the_commit(jobs, probe, start_node, is_shown):
    (ash, _), backup = commit_behind_the_launchers_backs(jobs, probe, start_node)
    if is_shown:
        assert ash.wait_for(lambda status: status["committed_round"])
    shutil.rmtree(jobs.folder / "ledger")
    backup.rename(jobs.folder / "ledger")
    resumed = jobs.resume(ash)
    wait_until(lambda: resumed.process.poll() is not None or ", round " in resumed.stderr, "it to end or to go on")
    assert "the ledger has gone back" in resumed.stderr


def test_a_restored_ledger_is_refused_though_others_have_made_more_commits_on_it(jobs, probe, start_node):
    (ash, _), right = restore_the_ledger_after_a_commit(jobs, probe, start_node, 40)
    commits = int(max(right.glob("record-????????")).name[-8:])  # there were fewer than versions
    others = [start_node(name, probe.command("--json --commit 1"), machines=2) for name in ["cedar", "elm"]]
    others[0].wait_for(lambda status: status["commits"] > commits)
    resumed = jobs.resume(ash)
    wait_until(lambda: resumed.process.poll() is not None or ", committed" in resumed.stderr, "it to end or to join")
    assert "the ledger has gone back" in resumed.stderr


def test_from_start_acts_on_machines_that_died_before_they_had_copied_the_record(jobs, probe, nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        (node.dir / "last-record").unlink(missing_ok=True)
    probe.clear("slow")
    again = [jobs.resume(node, "--from-start") for node in nodes]
    assert probe.answer() in [node.outcome().get("answer") for node in again]
    assert starts_over(jobs) > 0


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("sync", [1, 2], ids=["of the secret", "of job.json"])
def test_a_job_that_is_killed_before_it_has_described_itself_can_be_started_again(jobs, sync):
    command = words("drill --rounds 4", LAYOUT, "--json --dir", jobs.folder / "job")
    kill = words(f"strace -o /dev/null -e inject=fsync,fdatasync:signal=KILL:when={sync}")
    subprocess.run([*kill, BLOCKWORK, *command], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (jobs.folder / "job/ledger").exists() and not (jobs.folder / "job/job.json").exists()
    assert jobs.spawn([BLOCKWORK, *command], jobs.folder / "job").outcome()["answer"] == drill_answer("--rounds 4")


def test_a_ledger_that_was_put_there_since_such_a_start_is_not_removed(jobs):
    (dir := jobs.folder / "job").mkdir(0o700)
    (dir / "ledger").mkdir(0o700)
    for name in "job-is-starting", "secret", "ledger/record-00000001":
        (dir / name).touch()
    again = blockwork("drill --rounds 4", LAYOUT, "--dir", dir)
    assert again.returncode == 2 and "is in the way" in again.stderr
    assert (dir / "secret").exists() and (dir / "ledger/record-00000001").exists()


@pytest.mark.parametrize("name", ["secret", "ledger", "etcd/notes", "etcd/members.json", "ledger/notes.tmp"])
def test_nor_is_any_other_file_of_the_users(jobs, name):
    (dir := jobs.folder / "job").mkdir(0o700)
    (dir / "job-is-starting").touch()
    (dir / name).parent.mkdir(exist_ok=True)
    (dir / name).write_text("mine")
    blockwork("drill --rounds 4", LAYOUT, "--dir", dir)
    assert (dir / name).is_file() and (dir / name).read_bytes() == b"mine"


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_nor_is_a_secret_that_has_replaced_that_of_such_a_start(jobs):
    command = words("drill --rounds 4", LAYOUT, "--dir", jobs.folder / "job")
    kill = words("strace -o /dev/null -e inject=fsync,fdatasync:signal=KILL:when=2")
    subprocess.run([*kill, BLOCKWORK, *command], capture_output=True, timeout=TIMEOUT_SECONDS)
    (secret := jobs.folder / "job/secret").unlink()
    assert blockwork("secret", secret).returncode == 0
    mine = secret.read_bytes()
    again = blockwork(*command)
    assert again.returncode == 2 and "is in the way" in again.stderr and secret.read_bytes() == mine


@pytest.mark.skipif(not shutil.which("strace") or not shutil.which("etcd"), reason="needs strace and etcd")
def test_the_etcd_of_such_a_start_is_removed_unless_a_file_was_added(jobs):
    command = words("drill --rounds 4", LAYOUT, "--ledger etcd --json --dir", dir := jobs.folder / "job")
    kill = ["strace", "-o", "/dev/null", "-P", dir, "-e", "inject=fsync,fdatasync:signal=KILL:when=3"]
    subprocess.run([*kill, BLOCKWORK, *command], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (dir / "secret").exists() and not (dir / "job.json").exists()
    (dir / "etcd/notes").touch()
    assert "is in the way" in blockwork(*command).stderr
    (dir / "etcd/notes").unlink()
    assert jobs.spawn([BLOCKWORK, *command], dir).outcome()["answer"] == drill_answer("--rounds 4")


@pytest.mark.skipif(not shutil.which("strace") or not shutil.which("etcd"), reason="needs strace and etcd")
def test_nor_is_a_file_removed_that_was_added_inside_a_members_folder(jobs):
    command = words("drill --rounds 4", LAYOUT, "--ledger etcd --json --dir", dir := jobs.folder / "job")
    kill = ["strace", "-o", "/dev/null", "-P", dir, "-e", "inject=fsync,fdatasync:signal=KILL:when=3"]
    subprocess.run([*kill, BLOCKWORK, *command], capture_output=True, timeout=TIMEOUT_SECONDS)
    for name in "e0/notes", "e1/member/notes", "e2/member/snap/db.copy", "e0/member/wal/notes.tmp":
        (mine := dir / "etcd" / name).write_text("mine")
        assert "is in the way" in blockwork(*command).stderr and mine.read_text() == "mine"
        mine.unlink()
    assert jobs.spawn([BLOCKWORK, *command], dir).outcome()["answer"] == drill_answer("--rounds 4")


@pytest.mark.skipif(not shutil.which("strace") or not shutil.which("etcd"), reason="needs strace and etcd")
def test_so_it_is_if_the_start_that_was_removing_it_is_killed_too(jobs):
    command = words("drill --rounds 4", LAYOUT, "--ledger etcd --dir", dir := jobs.folder / "job")

    def kill_at(calls, number):
        kill = words(f"strace -o /dev/null -e inject={calls}:signal=KILL:when={number}")
        subprocess.run([*kill, BLOCKWORK, *command], capture_output=True, timeout=TIMEOUT_SECONDS)

    kill_at("?rename,?renameat,renameat2", 6)  # among its certificates
    mark = dir / "etcd/job-is-starting"
    for number in range(1000):  # files are removed in the order of the listing, so two must follow the mark
        mark.unlink()
        mark.touch(0o600)
        (dir / f"etcd/ca.crt.{number:016x}.tmp").touch(0o600)
        if mark not in list(mark.parent.iterdir())[-2:]:
            break
    for _ in list(mark.parent.iterdir()):
        if mark.exists() and len(list(mark.parent.iterdir())) > 2:  # or the kill might not strike
            kill_at("?unlink,unlinkat", 2)
    again = blockwork(*command)
    assert again.returncode == 0, again.stderr
