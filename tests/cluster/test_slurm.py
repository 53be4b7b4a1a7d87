"""`blockwork slurm` and examples/job.sbatch, on a real Slurm."""

import json
import os
import re
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from harness import BLOCKWORK, ROOT, blockwork, children, process_table, wait_until, words
from slurm import ENDINGS, Batch, Slurm, why_unavailable

SCRIPT = ROOT / "examples/job.sbatch"


@pytest.fixture
def slurm(request):
    if reason := why_unavailable():
        pytest.skip(reason)
    failures = request.session.testsfailed
    made = Slurm(tempfile.mkdtemp(prefix="slurm"), 3, getattr(request, "param", ""))  # a socket's path must be short
    try:
        made.start()
        yield made
    finally:
        made.close()
    if request.session.testsfailed == failures:
        shutil.rmtree(made.dir)


def gated_job(slurm):
    """It counts iterations for as long as the gate is shut, and then checks that every block has them all."""
    return BLOCKWORK.parent / "gated_job", slurm.dir / "gate", "--json"


def arguments_of(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:]
    except OSError:
        return []


def wait_for(batch, condition):
    def met():
        assert batch.state() not in ENDINGS, batch.output("err")
        status = json.loads(blockwork("status --json", batch.dir).stdout or "null")
        return status and condition(status) and status

    return wait_until(met, lambda: batch.output("err"))


def outcome(batch):
    assert batch.wait() == "COMPLETED", batch.output("err")
    return json.loads(batch.output("out"))


def iterations_after_a_requeue(slurm, batch):
    """The gate is opened meanwhile, so from the start the job would take one."""
    slurm.run("scontrol requeue", batch.id)
    wait_until(lambda: batch.state() == "PENDING", "the job to be queued again")
    (slurm.dir / "gate").touch()
    batch.start_again()
    wait_until(lambda: '"iterations"' in batch.output("out"), lambda: batch.output("err"))
    return json.loads(batch.output("out").splitlines()[-1])["iterations"]


def test_a_job_survives_the_death_of_a_node(slurm):
    batch = slurm.submit(SCRIPT, *gated_job(slurm), "--commit 50")
    status = wait_for(batch, lambda status: status["committed_round"])
    assert [len(machine["pids"]) for machine in status["machines"]] == [3, 3, 3]

    victim = next(machine for machine in status["machines"] if machine["name"] == "m1")
    slurm.kill_node("n1", victim["pids"][0])
    shutil.rmtree(victim["store"])
    slurm.run("scontrol update nodename=n1 state=down reason=dead")  # as after SlurmdTimeout
    recovered = wait_for(batch, lambda status: status["recoveries"] > 0)
    wait_for(batch, lambda status: status["round"] > recovered["round"])
    (slurm.dir / "gate").touch()
    assert outcome(batch)["recoveries"] >= 1

    page = slurm.dir / "report.html"
    assert blockwork("report", batch.dir, "-o", page).returncode == 0
    assert '"unheard":[]' in page.read_text()


@pytest.mark.parametrize("slurm", [",bf_interval=1"], indirect=True)  # Only backfilling starts such a job.
def test_a_heterogeneous_job_uses_all_of_its_components(slurm):
    files = f"--output {slurm.dir}/%j.out --error {slurm.dir}/%j.err"
    id = slurm.run("sbatch --parsable --nodes 1", files, ": --nodes 2", SCRIPT, *gated_job(slurm))
    batch = Batch(slurm, id.strip())
    status = wait_for(batch, lambda status: status["round"] > 10)
    assert [len(machine["pids"]) for machine in status["machines"]] == [3, 3, 3]
    (slurm.dir / "gate").touch()
    assert json.loads(wait_until(lambda: batch.output("out"), lambda: batch.output("err")))["iterations"] > 1


def test_variables_that_are_meant_for_other_steps_do_no_harm(slurm):
    variables = ("SLURM_EXACT=1,SLURM_EXCLUSIVE=user,SRUN_CPUS_PER_TASK=4,SLURM_NTASKS_PER_GPU=1,SLURM_LABELIO=1,"
                 "SLURM_STDOUTMODE=lost.txt,SLURM_REMOTE_CWD=..,SLURM_SRUN_MULTI=1")
    census = "blockwork census --synthetic 2,1,64,64 -o out.csv --json"
    batch = slurm.submit(f"--export=ALL,{variables}", SCRIPT, census)
    assert outcome(batch)["state"] == "done" and (slurm.dir / "out.csv").exists()


def test_a_failure_is_told_by_a_machine_that_lived_to_see_it(slurm):
    batch = slurm.submit(SCRIPT, *gated_job(slurm))
    status = wait_for(batch, lambda status: status["round"] > 10)
    os.kill(status["machines"][1]["pids"][0], signal.SIGKILL)  # its step ends
    recovered = wait_for(batch, lambda status: status["recoveries"] > 0)
    wait_for(batch, lambda status: status["round"] > recovered["round"] + 100)
    (slurm.dir / "gate").symlink_to("gate")  # looking for it throws
    assert batch.wait() == "FAILED"
    assert "symbolic links" in json.loads(batch.output("out"))["reason"]


def test_so_it_is_if_the_dead_machines_step_is_seen_to_end_last(slurm):
    batch = slurm.submit(SCRIPT, *gated_job(slurm))
    status = wait_for(batch, lambda status: status["round"] > 10)
    [command] = [pid for pid in slurm.processes() if arguments_of(pid)[:1] == [b"slurm"]]
    os.kill(command, signal.SIGSTOP)
    os.kill(status["machines"][2]["pids"][0], signal.SIGKILL)
    wait_for(batch, lambda status: status["recoveries"] > 0 and not status["machines"][2]["alive"])
    (slurm.dir / "gate").symlink_to("gate")
    wait_until(lambda: not children(command), "the steps to end")
    os.kill(command, signal.SIGCONT)
    assert batch.wait() == "FAILED"
    assert "symbolic links" in json.loads(batch.output("out"))["reason"]


def test_the_last_task_of_an_array_is_stopped_without_the_others(slurm):
    last = slurm.submit("--nodes 1 --array 0-1", SCRIPT, *gated_job(slurm), "--commit 100000000")  # it has that id
    other = wait_until(lambda: set(slurm.run("squeue -h -t RUNNING -o %A").split()) - {last.id}, "two tasks").pop()
    other = Batch(slurm, other)
    for task in other, last:
        wait_for(task, lambda status: status["round"] > 10)
    slurm.run("scancel --batch --signal=TERM", f"{last.id}_1")
    wait_until(lambda: "continue, in an allocation" in last.output("err"), lambda: last.output("err"))
    assert "saving before it stops" in (last.dir / "logs/m0.err").read_text()
    (slurm.dir / "gate").touch()
    assert outcome(other)["commits"] == 0


@pytest.mark.parametrize("warned", [True, False], ids=["warned", "at-the-limit"])
@pytest.mark.long
def test_the_time_limit_saves_the_job_and_the_printed_command_resumes_it(slurm, warned):
    script = SCRIPT
    if not warned:
        script = slurm.dir / "unwarned.sbatch"
        script.write_text(re.sub("#SBATCH --signal.*", "", SCRIPT.read_text()))
    batch = slurm.submit(script, *gated_job(slurm), "--commit 100000000")
    seen = wait_for(batch, lambda status: status["round"] > 10)
    assert seen["committed_round"] is None
    slurm.run("scontrol update", f"jobid={batch.id}", f"endtime=now+{100 if warned else 2}")
    assert batch.wait() == ("FAILED" if warned else "TIMEOUT")

    told = re.search(r"with round (\d+) committed; .* with: (blockwork resume \S+)", batch.output("err"))
    assert told and int(told[1]) >= seen["round"], batch.output("err")
    (slurm.dir / "gate").touch()
    resumed = outcome(slurm.submit("--no-kill --wrap", Path(told[2] + " --json")))
    assert resumed["iterations"] > 1  # from the start, with the gate open, it would take one


@pytest.mark.long
def test_a_requeued_job_continues_from_its_commit(slurm):
    """As when the node that runs the script dies."""
    batch = slurm.submit(SCRIPT, *gated_job(slurm), "--commit 50")
    wait_for(batch, lambda status: status["committed_round"])
    assert iterations_after_a_requeue(slurm, batch) > 1


def test_a_preempted_job_commits_and_goes_on_when_it_has_nodes_again(slurm):
    batch = slurm.submit(ROOT / "examples/preemptible.sbatch", *gated_job(slurm), "--commit 100000000")
    finished = wait_for(batch, lambda status: status["round"] > 10)["round"]
    assert slurm.submit("--partition urgent --wrap true").wait() == "COMPLETED"
    assert json.loads(blockwork("status --json", batch.dir).stdout)["committed_round"] >= finished
    (slurm.dir / "gate").touch()
    batch.start_again()
    assert batch.wait() == "COMPLETED", batch.output("err")
    assert json.loads(batch.output("out").splitlines()[-1])["iterations"] > 1


def test_a_node_that_gets_notice_leaves_and_the_others_give_the_answer(slurm):
    batch = slurm.submit(SCRIPT, *gated_job(slurm), "--failure-timeout 10")
    status = wait_for(batch, lambda status: status["round"] > 10)
    node = next(one["pids"][0] for one in status["machines"] if one["name"] == status["coordinator"])
    launcher = next(parent for pid, parent, _ in process_table() if pid == node)
    os.kill(launcher, signal.SIGTERM)
    wait_until(lambda: launcher not in slurm.processes(), "the machine to leave")
    (slurm.dir / "gate").touch()
    assert outcome(batch)["recoveries"] == 0


def test_an_interrupt_with_stores_on_the_nodes(slurm):
    batch = slurm.submit("--no-kill --wrap", Path(" ".join(words(
        "exec blockwork slurm --store", slurm.dir / "local", "--", *gated_job(slurm),
        "--commit 100000000 --lasting-copy none"))))
    status = wait_for(batch, lambda status: status["round"] > 10)
    assert sorted(machine["store"] for machine in status["machines"]) == [
        f"{slurm.dir}/local/n{i}/n{i}" for i in range(3)]
    slurm.run("scancel --batch --signal INT", batch.id)
    assert batch.wait() == "FAILED"
    assert re.search(r"with round \d+ committed; .* the same nodes", batch.output("err"))


def test_a_resume_on_nodes_that_do_not_hold_the_result_is_no_answer(slurm):
    command = f"blockwork slurm --store {slurm.dir}/local -- blockwork drill"
    batch = slurm.submit("--nodes 1 --nodelist n0 --wrap", Path(command))
    assert batch.wait() == "COMPLETED", batch.output("err")
    for node, ending in [("n1", "FAILED"), ("n0", "COMPLETED")]:
        resumed = slurm.submit("--nodes 1 --nodelist", node, "--wrap", Path(f"blockwork resume {batch.dir}"))
        assert resumed.wait() == ending, resumed.output("err")
        assert resumed.output("out") == (batch.output("out") if ending == "COMPLETED" else "")


def test_a_directory_that_was_moved_is_read_with_its_own_ledger(slurm):
    batch = slurm.submit(SCRIPT, "blockwork drill --json")
    outcome(batch)
    moved = batch.dir.rename(slurm.dir / "archive")
    assert json.loads(blockwork("status --json", moved).stdout)["state"] == "done"


@pytest.mark.parametrize("option, open_bits", [("", 0), ("--share-with 65534", 0o050)])
def test_the_jobs_files_are_private_whatever_the_umask(slurm, option, open_bits):
    command = f"umask 0; blockwork slurm {option} --store {slurm.dir}/local -- "
    batch = slurm.submit("--wrap", Path(f"{command} blockwork census --synthetic 4,1,64,64 -o {slurm.dir}/catalog.csv"))
    assert batch.wait() == "COMPLETED", batch.output("err")
    for top in batch.dir, slurm.dir / "local":
        assert [path for path in [top, *top.rglob("*")] if path.stat().st_mode & 0o077 & ~open_bits] == []
    assert (batch.dir / "logs/n0.err").stat().st_mode & 0o040 == open_bits & 0o040


@pytest.mark.parametrize("option", ["--dir", "--store"])
def test_a_directory_that_another_account_made_first_is_refused(slurm, option):
    planted = slurm.dir / "planted"
    planted.mkdir()
    os.chown(planted, 65534, 65534)
    batch = slurm.submit("--wrap", Path(f"blockwork slurm {option} {planted} -- blockwork drill"))
    assert batch.wait() == "FAILED" and "another account" in batch.output("err")
    assert "ExitCode=2:0" in slurm.run("scontrol show job", batch.id)
    assert list(planted.iterdir()) == []


def test_bad_usage_is_passed_on(slurm):
    batch = slurm.submit(SCRIPT, "blockwork drill --no-such-option")
    assert batch.wait() == "FAILED"
    assert batch.output("err").count("--no-such-option") == 1
    assert "ExitCode=2:0" in slurm.run("scontrol show job", batch.id)


def test_outside_an_allocation_it_says_so(monkeypatch):
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    done = blockwork("slurm -- true")
    assert done.returncode == 2 and "inside sbatch or salloc" in done.stderr


def wrap(slurm, *command, options=""):
    return slurm.submit("--no-kill --open-mode append", options, "--wrap", Path(" ".join(words(*command))))


def stopped_after_a_commit(slurm, options=""):
    batch = wrap(slurm, "exec blockwork slurm", options, "--", *gated_job(slurm), "--commit 50")
    wait_for(batch, lambda status: status["committed_round"])
    slurm.run("scancel --batch --signal TERM", batch.id)
    assert batch.wait() == "FAILED"
    return batch


@pytest.mark.long
def test_a_requeue_does_not_repeat_from_start(slurm):
    first = stopped_after_a_commit(slurm)
    second = wrap(slurm, "exec blockwork resume --json --from-start", first.dir, options="--requeue")
    second.dir = first.dir
    wait_for(second, lambda status: status["recoveries"] > 0 and status["state"] == "running"
             and status["committed_round"])
    assert iterations_after_a_requeue(slurm, second) > 1


def test_nodes_whose_disks_were_wiped_start_again_or_say_that_the_result_is_gone(slurm):
    first = stopped_after_a_commit(slurm, f"--store {slurm.dir}/local")
    shutil.rmtree(slurm.dir / "local")
    (slurm.dir / "gate").touch()
    assert outcome(wrap(slurm, "blockwork resume --json --from-start", first.dir))["iterations"] == 1
    shutil.rmtree(slurm.dir / "local")
    again = wrap(slurm, "blockwork resume", first.dir)
    assert again.wait() == "FAILED" and f"blockwork resume --from-start {first.dir}\n" in again.output("err")


def test_machines_that_are_stopped_name_the_whole_job_and_a_store_resumes_it(slurm):
    batch = slurm.submit(SCRIPT, *gated_job(slurm), "--commit 50")
    wait_for(batch, lambda status: status["committed_round"])
    slurm.run("scancel --signal TERM", batch.id)
    assert batch.wait() == "FAILED" and f"blockwork resume {batch.dir}\n" in batch.output("err")
    (slurm.dir / "gate").touch()
    assert outcome(wrap(slurm, "blockwork resume --json", batch.dir / "stores/m1"))["iterations"] > 1


def test_a_resume_on_more_nodes_shows_why_the_earlier_ones_were_refused(slurm):
    driver = slurm.dir / "driver.sh"
    driver.write_text('exec "$@"\n')
    batch = slurm.submit("--nodes 2 --nodelist n0,n1", SCRIPT, "sh", driver, *gated_job(slurm),
                         "--commit 50 --lasting-copy none")
    wait_for(batch, lambda status: status["committed_round"])
    slurm.run("scancel --batch --signal TERM", batch.id)
    batch.wait()
    driver.write_text('[ "$SLURMD_NODENAME" = n2 ] || { echo this is refused >&2; exit 2; }\nexec "$@"\n')
    resumed = slurm.submit("--nodes 3 --no-kill --wrap", Path(f"blockwork resume {batch.dir}"))
    assert resumed.wait() == "FAILED" and "this is refused" in resumed.output("err"), resumed.output("err")


def test_a_refused_resume_on_more_nodes_does_not_harm_the_next(slurm):
    driver = slurm.dir / "driver.sh"
    driver.write_text('exec "$@"\n')
    batch = slurm.submit("--nodes 2", SCRIPT, "sh", driver, *gated_job(slurm), "--commit 50")
    wait_for(batch, lambda status: status["committed_round"])
    slurm.run("scancel --batch --signal TERM", batch.id)
    batch.wait()
    driver.write_text("exit 2\n")
    assert wrap(slurm, "blockwork resume", batch.dir, options="--nodes 3").wait() == "FAILED"
    driver.write_text('exec "$@"\n')
    (slurm.dir / "gate").touch()
    assert outcome(wrap(slurm, "blockwork resume --json", batch.dir, options="--nodes 2"))["iterations"] > 1


@pytest.mark.parametrize("stores", ["shared", "on the nodes"])
def test_a_resume_on_fewer_nodes_goes_on_from_the_commit(slurm, stores):
    disks = slurm.dir / "disks"
    batch = wrap(slurm, "exec blockwork slurm", *["--store", disks] * (stores != "shared"), "--", *gated_job(slurm),
                 "--commit 50 --on-loss wait", options="--nodes 3")
    wait_for(batch, lambda status: status["committed_round"])
    slurm.run("scancel --batch --signal TERM", batch.id)
    batch.wait()
    assert "in an allocation of any nodes" in batch.output("err")
    assert bool(list(batch.dir.glob("ledger/lasting-*"))) == (stores != "shared")
    shutil.rmtree(disks, ignore_errors=True)
    (slurm.dir / "gate").touch()
    assert outcome(wrap(slurm, "blockwork resume --json", batch.dir, options="--nodes 1"))["iterations"] > 1


def test_one_node_gives_the_result_of_three_again(slurm):
    (slurm.dir / "gate").touch()
    batch = slurm.submit(SCRIPT, *gated_job(slurm))
    assert outcome(batch)["iterations"] == 1
    assert outcome(wrap(slurm, "blockwork resume --json", batch.dir, options="--nodes 1"))["iterations"] == 1


def test_a_refusal_is_shown_although_the_others_give_the_answer(slurm):
    driver = slurm.dir / "driver.sh"
    driver.write_text('[ "$SLURMD_NODENAME" != n2 ] || { echo this is refused >&2; exit 2; }\nexec "$@"\n')
    batch = slurm.submit(SCRIPT, "sh", driver, *gated_job(slurm), "--commit 50")
    wait_for(batch, lambda status: status["committed_round"])
    (slurm.dir / "gate").touch()
    assert batch.wait() == "COMPLETED" and "this is refused" in batch.output("err"), batch.output("err")


def test_files_of_the_users_in_the_directory_stay(slurm):
    (slurm.dir / "project/leader").mkdir(0o700, parents=True)
    mine = [slurm.dir / "project" / name for name in ("leader/cruise.csv", "ended", "result")]
    for file in mine:
        file.write_text("mine")
    assert wrap(slurm, "blockwork slurm --dir project -- blockwork drill").wait() == "COMPLETED"
    assert [file.read_text() for file in mine] == ["mine"] * 3


def test_a_second_call_in_an_allocation_is_no_resume(slurm):
    call = "blockwork slurm {} -- blockwork drill >/dev/null; echo $?;"
    batch = wrap(slurm, *(call.format(dir) for dir in ["", "", "--dir job", "--dir job"]))
    assert batch.wait() == "COMPLETED" and batch.output("out").split() == ["0", "0", "0", "2"]
    assert Path(f"{batch.dir}.2/job.json").exists() and "already holds a job" in batch.output("err")


def test_a_resume_does_not_run_a_mistake_that_never_began(slurm):
    call = "blockwork slurm --dir job -- blockwork"
    batch = wrap(slurm, call, "dril;", call, "drill >/dev/null; blockwork resume --json job")
    assert outcome(batch)["state"] == "done"


@pytest.mark.parametrize("limit", ["unlimited", "2000"], ids=["room", "no-room"])
def test_every_byte_that_the_program_printed_is_relayed(slurm, limit):
    """The limit on the size of files, in blocks of 512 bytes, stands for a full disk."""
    (slurm.dir / "program").write_text("blockwork drill --blocks 1,1,2 >/dev/null; head -c 5000000 /dev/zero")
    batch = wrap(slurm, f"(ulimit -f {limit}; blockwork slurm -- sh program) | wc -c")
    assert batch.wait() == "COMPLETED" and batch.output("out") == "5000000\n", batch.output("err")


def test_a_stop_does_not_wait_for_a_node_that_slurm_takes_for_alive(slurm):
    batch = slurm.submit(SCRIPT, *gated_job(slurm), "--commit 50")
    status = wait_for(batch, lambda status: status["committed_round"])
    slurm.kill_node("n1", next(machine for machine in status["machines"] if machine["name"] == "m1")["pids"][0])
    wait_for(batch, lambda status: status["recoveries"] > 0)
    slurm.run("scancel --batch --signal TERM", batch.id)
    wait_until(lambda: f"blockwork resume {batch.dir}\n" in batch.output("err"), lambda: batch.output("err"))


def test_a_store_that_was_moved_resumes_its_own_job(slurm):
    first = stopped_after_a_commit(slurm)
    first.dir.rename(slurm.dir / "moved")
    assert wrap(slurm, "blockwork slurm --dir", first.dir, "-- blockwork drill").wait() == "COMPLETED"
    (slurm.dir / "gate").touch()
    assert json.loads(blockwork("status --json", slurm.dir / "moved/stores/m0").stdout)["state"] == "paused"
    assert outcome(wrap(slurm, "blockwork resume --json moved/stores/m0"))["iterations"] > 1


def test_a_store_on_a_node_does_not_resume_the_job_that_has_taken_its_directory(slurm):
    first = stopped_after_a_commit(slurm, f"--store {slurm.dir}/local")
    first.dir.rename(slurm.dir / "moved")
    assert wrap(slurm, "blockwork slurm --dir", first.dir, "-- blockwork drill").wait() == "COMPLETED"
    refused = wrap(slurm, "blockwork resume local/n0")
    assert refused.wait() == "FAILED" and "no longer holds" in refused.output("err")


def test_an_answer_that_could_not_be_relayed_is_printed_by_the_resume(slurm):
    first = wrap(slurm, "blockwork slurm -- blockwork drill >/dev/full")
    assert first.wait() == "FAILED"
    for store in first.dir.glob("stores/*"):  # so that no holder can give it again
        shutil.rmtree(store)
    resumed = wrap(slurm, "blockwork resume", first.dir)
    assert resumed.wait() == "COMPLETED", resumed.output("err")
    assert resumed.output("out") == blockwork("drill --processes 1 --dir", slurm.dir / "alone").stdout


def test_a_call_that_a_requeued_script_skips_does_not_take_the_next_ones_place(slurm):
    """Both calls have the same words. The variable is all that tells a requeue."""
    (slurm.dir / "program").write_text("exec blockwork drill --seed $(cat seed)")
    call = "blockwork slurm --json -- sh program"
    batch = wrap(slurm, f"echo 1 >seed; {call} >/dev/null; echo 2 >seed; {call} >second; SLURM_RESTART_COUNT=1 {call}")
    assert batch.wait() == "COMPLETED", batch.output("err")
    assert batch.output("out") == (slurm.dir / "second").read_text() and not Path(f"{batch.dir}.3").exists()


def test_a_job_of_an_earlier_version_is_refused_and_left_as_it_is(slurm):
    first = stopped_after_a_commit(slurm)
    file = first.dir / "job.json"
    job = json.loads(file.read_text())
    del job["layout"]
    file.write_text(text := json.dumps(job))
    refused = wrap(slurm, "blockwork resume", first.dir)
    (slurm.dir / "gate").touch()
    assert refused.wait() == "FAILED" and "earlier version" in refused.output("err")
    assert file.read_text() == text


def lose_the_only_holder(slurm, options="", run_options=""):
    """n0 finishes the job alone, and is lost with its store before its launcher has delivered the result."""
    batch = wrap(slurm, "exec blockwork slurm", options, "--", *gated_job(slurm), "--commit 50", run_options,
                 options="--nodes 2 --nodelist n0,n1")
    status = wait_for(batch, lambda status: status["committed_round"] and len(status["machines"]) == 2)
    holder, other = sorted(status["machines"], key=lambda machine: machine["name"])
    parents = {pid: parent for pid, parent, _ in process_table()}
    os.kill(parents[other["pids"][0]], signal.SIGKILL)
    wait_for(batch, lambda status: status["recoveries"] > 0)
    os.kill(parents[holder["pids"][0]], signal.SIGSTOP)
    (slurm.dir / "gate").touch()
    wait_for(batch, lambda status: status["state"] == "done")
    os.kill(parents[holder["pids"][0]], signal.SIGKILL)
    batch.wait()
    shutil.rmtree(Path(holder["store"]).parent)
    return batch


@pytest.mark.long
def test_a_resume_without_the_only_holder_goes_on_from_the_commit(slurm):
    batch = lose_the_only_holder(slurm, f"--store {slurm.dir}/local", "--lasting-copy none")
    command = "blockwork resume --json", batch.dir
    stranger = wrap(slurm, *command, options="--nodes 1 --nodelist n2")
    assert stranger.wait() == "FAILED" and "resume it there" in stranger.output("err")
    assert outcome(wrap(slurm, *command, options="--nodes 2 --nodelist n1,n2"))["iterations"] > 1


@pytest.mark.long
def test_so_does_one_whose_holder_has_lost_its_store_in_the_jobs_directory(slurm):
    again = wrap(slurm, "blockwork resume --json", lose_the_only_holder(slurm).dir, options="--nodes 2")
    assert outcome(again)["iterations"] > 1


@pytest.mark.parametrize("is_named", [False, True], ids=["default", "named"])
def test_a_requeued_job_that_is_not_closed_starts_again_and_keeps_its_commit(slurm, is_named):
    places = f"--dir {slurm.dir}/own --store {slurm.dir}/stores" if is_named else ""
    script = slurm.dir / "open.sbatch"
    script.write_text(SCRIPT.read_text().replace("blockwork slurm --", f"blockwork slurm {places} --"))
    batch = slurm.submit(script, *gated_job(slurm), "open --commit 50")
    first = slurm.dir / "own" if is_named else batch.dir

    def committed():
        return json.loads(blockwork("status --json", first).stdout or "{}").get("committed_round")

    wait_until(committed, lambda: batch.output("err"))
    assert iterations_after_a_requeue(slurm, batch) == 1
    assert f"blockwork resume {first} --unchanged" in batch.output("err")
    assert committed() >= 50 and Path(f"{first}.2/job.json").exists()
    batch.wait()
    assert slurm.submit("--wrap", Path(f"exec blockwork resume {first}")).wait() == "FAILED"
    resumed = slurm.submit("--wrap", Path(f"exec blockwork resume {first} --unchanged --json"))
    assert outcome(resumed)["iterations"] > 1  # from the start, with the gate open, it would take one
