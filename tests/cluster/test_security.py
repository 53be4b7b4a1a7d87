"""What another account on the same machines cannot do to a job."""

import fcntl
import json
import os
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import BLOCKWORK, TIMEOUT_SECONDS, Jobs, blockwork, drill_answer, wait_until, words
from pools import start_pool, submit
from probe import Probe

STRANGER = 65534  # as a user and as a group
COLLEAGUES = 65533
DRILL = "--blocks 1,2,2 --rounds 4"
LAYOUT = "--machines 2 --processes 1 --commit every"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another account")


@pytest.fixture
def jobs():
    """Under a folder that every account can enter, unlike pytest's."""
    started = Jobs(Path(tempfile.mkdtemp(prefix="security")))
    started.folder.chmod(0o755)
    yield started
    started.end_all()
    shutil.rmtree(started.folder)


@pytest.fixture
def umask():
    before = os.umask(0o022)
    yield os.umask
    os.umask(before)


def as_stranger(program, *arguments, groups=()):
    """The program is passed as an open file, since its folder may be closed to that account."""
    with open(program) as file:
        return subprocess.run([f"/proc/self/fd/{file.fileno()}", *map(str, arguments)], pass_fds=[file.fileno()],
                              user=STRANGER, group=STRANGER, extra_groups=groups, cwd="/",
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def readable_by_stranger(dir, groups=()):
    found = as_stranger(shutil.which("find"), dir, "-type", "f", "-readable", "-printf", "%P\\n", groups=groups)
    return set(found.stdout.split())


def open_to_others(*tops):
    return [path for top in tops for path in [top, *top.rglob("*")] if path.stat().st_mode & 0o077]


def node_options(jobs, **paths):
    paths = {name: jobs.folder / name for name in ["store", "logs", "ledger", "secret"]} | paths
    if not paths["secret"].exists():
        assert blockwork("secret", paths["secret"]).returncode == 0
    options = [word for name, path in paths.items() for word in (f"--{name}", path)]
    return words("node --name m0 --listen 127.0.0.1 --machines 1 --processes 1", *options)


def plant(dir, how):
    dir.mkdir(exist_ok=True)
    if how == "owned":
        os.chown(dir, STRANGER, STRANGER)
    elif how == "linked":
        dir.symlink_to(dir.rename(dir.with_name("elsewhere")))
        os.lchown(dir, STRANGER, STRANGER)
    else:
        dir.chmod({"group": 0o770, "everyone": 0o1777}[how])


def check_refused(done, path):
    assert done.returncode == 2 and str(path) in done.stderr and "account" in done.stderr, done.stderr


PLANTED = [pytest.param("owned", marks=needs_root), pytest.param("linked", marks=needs_root), "group", "everyone"]


@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_a_jobs_files_are_private_whatever_the_umask(jobs, umask, ledger):
    umask(0)
    job = jobs.start("drill", DRILL, LAYOUT, "--ledger", ledger)
    assert job.outcome()["answer"] == drill_answer(DRILL)
    assert list(job.dir.glob("m0/pack-*")) and open_to_others(job.dir) == []


def test_a_nodes_files_are_private_whatever_the_umask(jobs, umask):
    umask(0)
    (jobs.folder / "ledger").mkdir(0o755)
    done = blockwork(*node_options(jobs), "--", BLOCKWORK, "drill", DRILL)
    assert done.returncode == 0, done.stderr
    assert open_to_others(*jobs.folder.iterdir()) == []


@pytest.mark.parametrize("mask", [0o002, 0o027])
def test_output_follows_the_umask_and_a_new_directory_does_not(jobs, umask, mask):
    umask(mask)
    done = blockwork("census --synthetic 2,1,64,64 -o catalog.csv --processes 1", cwd=jobs.folder)
    assert done.returncode == 0, done.stderr
    dir, = jobs.folder.glob("blockwork-*")
    assert blockwork("report", dir, "-o report.html", cwd=jobs.folder).returncode == 0
    assert {(jobs.folder / name).stat().st_mode & 0o777 for name in ["catalog.csv", "report.html"]} == {0o666 & ~mask}
    assert open_to_others(dir) == []


@needs_root
def test_a_directory_that_holds_other_things_keeps_its_mode_and_gives_nothing_away(jobs):
    (jobs.folder / "notes").touch()
    assert blockwork("drill", DRILL, LAYOUT, "--dir", jobs.folder).returncode == 0
    assert readable_by_stranger(jobs.folder) == {"notes"}  # and so the lock cannot be held either


@pytest.mark.parametrize("how", PLANTED)
@pytest.mark.parametrize("option", ["", "--check"])
def test_a_planted_directory_is_refused(jobs, how, option):
    dir = jobs.folder / "planted"
    plant(dir, how)
    check_refused(blockwork("drill", DRILL, option, "--dir", dir, cwd=jobs.folder), dir)
    assert list(dir.iterdir()) == []


@pytest.mark.parametrize("how", PLANTED)
@pytest.mark.parametrize("option", ["store", "logs", "ledger"])
def test_a_node_refuses_a_planted_directory(jobs, how, option):
    dir = jobs.folder / "planted"
    plant(dir, how)
    check_refused(blockwork(*node_options(jobs, **{option: dir}), "--", BLOCKWORK, "drill", DRILL), dir)
    assert list(dir.iterdir()) == []


def test_a_node_refuses_a_planted_ledger_before_its_program_can_read_it(jobs):
    dir, trace = jobs.folder / "planted", jobs.folder / "trace"
    plant(dir, "everyone")
    check_refused(blockwork(*node_options(jobs, ledger=dir), "-- touch", trace), dir)
    assert not trace.exists()


@needs_root
def test_a_node_refuses_a_secret_that_another_account_made(jobs):
    options = node_options(jobs)
    os.chown(jobs.folder / "secret", STRANGER, STRANGER)
    check_refused(blockwork(*options, "--", BLOCKWORK, "drill", DRILL), jobs.folder / "secret")


@pytest.mark.parametrize("how", [*PLANTED, pytest.param("file", marks=needs_root)])
def test_resume_runs_no_command_that_another_account_may_have_written(jobs, how):
    job = jobs.start("drill", DRILL, LAYOUT)
    job.outcome()
    file, trace = job.dir / "job.json", jobs.folder / "trace"
    swapped = {"executable": shutil.which("touch"), "command": ["touch", str(trace)]}
    file.write_text(json.dumps(json.loads(file.read_text()) | swapped))
    os.chown(file, STRANGER, STRANGER) if how == "file" else plant(job.dir, how)
    for command in "resume", "restart":
        check_refused(blockwork(command, job.dir), job.dir)
    assert not trace.exists()


@needs_root
@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_a_group_can_be_let_read_status_and_logs_and_nothing_else(jobs, umask, ledger):
    probe = Probe(jobs, 10).set("hold")
    umask(0o077)
    job = probe.start(LAYOUT, "--ledger", ledger, "--share-with", COLLEAGUES)
    probe.wait_until_held()
    job.wait_for_commit()

    def shared_status():
        done = as_stranger(BLOCKWORK, "status", job.dir, "--json", groups=[COLLEAGUES])
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    wait_until(lambda: shared_status()["committed_round"], "the group to see the commit")
    assert shared_status()["state"] == "running"
    outsider = as_stranger(BLOCKWORK, "status", job.dir)
    assert outsider.returncode == 2 and "--share-with" in outsider.stderr
    job.kill()
    assert shared_status()["state"] == "paused"

    readable = readable_by_stranger(job.dir, [COLLEAGUES])
    assert "logs/m0.jsonl" in readable and readable_by_stranger(job.dir) == set()
    allowed = ("job.json", "running", "last-record", "shown-record", "logs/", "ledger/")
    assert [name for name in readable if not name.startswith(allowed)] == []
    assert [path for path in [job.dir, *job.dir.rglob("*")] if path.stat().st_mode & 0o027] == []

    with open(job.dir / "running") as running:  # the one lock that the group can take
        fcntl.lockf(running, fcntl.LOCK_SH)
        probe.clear("hold")
        assert jobs.resume(job).outcome()["answer"] == probe.answer()


@needs_root
def test_sharing_with_a_group_lets_in_nobody_whom_a_default_acl_names(jobs):
    entries = [(1, 7, -1), (2, 7, STRANGER), (4, 7, -1), (0x10, 7, -1), (0x20, 5, -1)]  # setfacl -d -m u:STRANGER:rwx
    try:
        os.setxattr(jobs.folder, "system.posix_acl_default",
                    struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    except OSError:
        pytest.skip("the file system has no ACLs")
    done = blockwork("drill", DRILL, LAYOUT, "--share-with", COLLEAGUES, "--dir", jobs.folder / "job")
    assert done.returncode == 0, done.stderr
    assert readable_by_stranger(jobs.folder / "job") == set()
    assert "job.json" in readable_by_stranger(jobs.folder / "job", [COLLEAGUES])


@needs_root
def test_sharing_that_is_refused_leaves_the_directory_its_acl(jobs):
    (dir := jobs.folder / "job").mkdir(0o700)
    os.chown(dir, STRANGER, STRANGER)
    entries = [(1, 7, -1), (4, 5, -1), (8, 5, COLLEAGUES), (0x10, 5, -1), (0x20, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(dir, "system.posix_acl_default", acl)
    except OSError:
        pytest.skip("the file system has no ACLs")
    done = as_stranger(BLOCKWORK, "drill", "--share-with", COLLEAGUES, "--dir", dir)
    assert done.returncode == 2 and "cannot share" in done.stderr, done.stderr
    assert os.getxattr(dir, "system.posix_acl_default") == acl


def test_sharing_with_no_such_group_is_refused(jobs):
    done = blockwork("drill --share-with no-such-group --dir", jobs.folder / "job")
    assert done.returncode == 2 and "no group" in done.stderr


def test_etcd_members_answer_only_under_tls_and_to_the_jobs_certificate(jobs):
    probe = Probe(jobs, 10).set("hold")
    job = probe.start(LAYOUT, "--ledger etcd")
    probe.wait_until_held()
    member = next(pid for pid in job.processes() if Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    flags = dict(word.split("=", 1) for word in Path(f"/proc/{member}/cmdline").read_text().split("\0") if "=" in word)
    flags = {flag: value.replace("/proc/self/", f"/proc/{member}/") for flag, value in flags.items()}
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.load_verify_locations(flags["--trusted-ca-file"])
    certified = ssl.create_default_context(cafile=flags["--trusted-ca-file"])
    certified.load_cert_chain(flags["--cert-file"], flags["--key-file"])

    def answers(url, context):
        with socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2]))) as plain:
            try:
                with context.wrap_socket(plain, server_hostname="127.0.0.1") if context else plain as stream:
                    stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                    return b"200 OK" in stream.recv(1000)
            except OSError:
                return False

    for url in flags["--listen-client-urls"], flags["--listen-peer-urls"]:
        assert [answers(url, context) for context in (certified, anonymous, None)] == [True, False, False]


def test_an_etcd_without_tls_is_warned_of_even_on_loopback(jobs):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        job = jobs.start("drill", DRILL, "--processes 1 --ledger", url)
        wait_until((job.dir / "job.json").exists, "the job to begin")
    assert f"anyone who can reach {url}" in job.stderr


def test_a_replica_that_is_damaged_before_it_is_encrypted_is_fetched_again(jobs):
    drill = "--blocks 1,1,2 --rounds 4 --state-bytes 1048576"
    preload = ["env", f"LD_PRELOAD={BLOCKWORK.parent / 'libbad_memory.so'}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    dir = jobs.folder / "job"
    job = jobs.spawn([*preload, BLOCKWORK, *words("drill", drill, LAYOUT, "--kill m1@4 --json --dir", dir)], dir)
    assert job.outcome()["answer"] == drill_answer(drill)
    assert "blob-damaged" in [note["event"] for note in job.events()]


def planted_beside(dir):
    """Moves `dir` away as a colleague can, and puts an empty tree of the same shape in its place."""
    (planted := dir.with_name("planted")).mkdir()
    for folder in filter(Path.is_dir, dir.rglob("*")):
        (planted / folder.relative_to(dir)).mkdir(parents=True, exist_ok=True)
    moved = dir.rename(dir.with_name("moved"))
    planted.rename(dir)
    return moved


@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_a_job_keeps_to_its_directory_when_another_takes_the_name(jobs, ledger):
    probe = Probe(jobs, 300).set("slow")
    job = probe.start("--machines 3 --processes 1 --commit 2 --kill m1@200 --ledger", ledger)
    job.wait_for_commit()
    planted_beside(job.dir)
    probe.clear("slow")
    assert job.outcome()["answer"] == probe.answer()
    assert not list(filter(Path.is_file, job.dir.rglob("*")))


def test_a_node_keeps_to_its_directories_when_others_take_their_names(jobs):
    probe = Probe(jobs, 300).set("slow")
    top = jobs.folder / "project"
    paths = {name: top / name for name in ["store", "logs", "ledger", "jobs-dir"]}
    node = jobs.spawn([BLOCKWORK, *node_options(jobs, **paths), "--", *probe.command("--json --commit 2")], top)
    wait_until(lambda: list(top.glob("store/m0/pack-*")), "a replica")
    planted_beside(top)
    probe.clear("slow")
    assert node.outcome()["answer"] == probe.answer()
    assert not list(filter(Path.is_file, top.rglob("*")))


@needs_root
def test_status_writes_nothing_where_another_accounts_job_leads_it(jobs):
    job = Probe(jobs, 100_000).set("slow").start("--machines 2 --processes 1 --commit 2")
    job.wait_for_commit()
    (job.dir / "shown-record").unlink()
    for path in job.dir, job.dir / "ledger":
        os.chown(path, STRANGER, STRANGER)
    assert job.status()["state"] == "running" and not (job.dir / "shown-record").exists()
    os.chown(job.dir / "ledger", 0, 0)
    check_refused(blockwork("status", job.dir), job.dir / "ledger")


def test_status_does_not_wait_at_a_named_pipe(jobs):
    os.mkfifo(jobs.folder / "job.json")
    assert blockwork("status", jobs.folder).returncode == 2


@pytest.mark.parametrize("name", ["job.json", "logs/m0.jsonl", "logs/m0-*.profile"])
def test_the_report_refuses_a_file_that_claims_to_be_huge(jobs, name):
    job = jobs.start("drill", DRILL, LAYOUT)
    job.outcome()
    os.truncate(file := next(job.dir.glob(name)), 1 << 31)
    done = blockwork("report", job.dir, "-o", jobs.folder / "report.html")
    assert done.returncode == 2 and f"{file} is too large" in done.stderr


@needs_root
def test_a_directory_that_keeps_changing_places_with_a_dangling_link_is_never_taken(jobs):
    dir, link = jobs.folder / "job", jobs.folder / "link"
    plant(dir, "owned")
    link.symlink_to("nowhere")
    os.lchown(link, STRANGER, STRANGER)
    theirs = os.open(dir, os.O_RDONLY)
    flip = f"import ctypes\nc = ctypes.CDLL(None)\nwhile True: c.renameat2(-100, {bytes(dir)}, -100, {bytes(link)}, 2)"
    jobs.spawn([sys.executable, "-c", flip], dir)
    statuses = {blockwork("drill", DRILL, "--processes 1 --dir", dir).returncode for _ in range(300)}
    assert statuses == {2} and os.listdir(theirs) == []
    os.close(theirs)


@pytest.mark.parametrize("name", [".ncrc", ".dodsrc"])
def test_a_pipe_in_place_of_netcdfs_settings_hangs_nothing(jobs, name):
    os.mkfifo(jobs.folder / name)
    for command in "synth 2,1,64,64 -o ocean.nc", "census ocean.nc -o eddies.nc --processes 1 --dir job":
        launcher = jobs.spawn([BLOCKWORK, *command.split()], jobs.folder / "job")
        assert launcher.wait() == 0, launcher.stderr


@needs_root
def test_another_account_can_neither_submit_nor_cancel(jobs):
    pool = start_pool(jobs, 2)
    (client := submit(jobs, 1, "gate", program=BLOCKWORK.parent / "gated_job")).wait_for_round(5)
    for command in "drill --pool", "pool --cancel --dir", "pool --dir":
        assert blockwork(command, pool.dir, cwd=jobs.folder, user=STRANGER).returncode == 2
    (jobs.folder / "gate").touch()
    client.outcome()
    os.chown(pool.dir, STRANGER, -1)
    assert submit(jobs, 2, "drill").wait() == 2 and os.listdir(pool.dir / "jobs") == ["1"]
