"""Tables and fields that a job writes while it runs: complete or absent, whatever happens."""

import resource
import shutil
import signal

import pytest
from harness import children, send_signal, wait_until, words
from outputs import OUTPUT_JOB, Writing, in_staging_areas, leftovers, read_output, staged_files
from shim import FOR_EVER, Shim

FORMATS = [("table.csv", "field.nc"), ("table.nc", "field.zarr"), ("table.zarr", "field.zarr")]
LAYOUT = "--machines 4 --processes 2"


def run(jobs, load, *options):
    job = jobs.start(*load.arguments, *options, program=OUTPUT_JOB)
    assert load.check(job.outcome(), jobs.folder)
    assert leftovers(jobs.folder) == []
    return job


def start_held(jobs, load, *options):
    """On local machines, which send each other only as many envelopes as the shim allows. It does not hold back
    the workers of one machine, since they share memory."""
    shim = Shim.create(jobs.folder / "dials")
    dir = jobs.folder / "job"
    return jobs.spawn([*shim.prefix, *load.command, *words(*options, "--json --dir", dir)], dir), shim


def advance_until(shim, condition, what):
    def met():
        if not (value := condition()):
            shim.allow(8)
        return value

    return wait_until(met, what)


def temporaries_in(folder):
    drafts = in_staging_areas(folder, "attempt-*/output.part")
    return [path for path in drafts if path.is_dir() or path.stat().st_size > 0]


@pytest.mark.sanitized
@pytest.mark.parametrize("table, field", FORMATS)
@pytest.mark.parametrize("cells, blocks, rows", [
    ((3, 20, 30), (2, 3), 7),  # every chunk lies in one block
    ((2, 101, 67), (3, 7), 0),  # blocks share chunks, and the table is empty
    ((2, 1500, 900), (2, 1), 150_000),  # a block has several chunks, and so has the table
    ((3, 12, 12), (4, 4), 41_000),  # blocks share the table's chunks, and so do windows
])
def test_formats_and_shapes(jobs, table, field, cells, blocks, rows):
    run(jobs, Writing(table, field, cells, blocks, rows), "--machines 2 --processes 2")


@pytest.mark.parametrize("table, field", FORMATS)
def test_an_earlier_output_is_replaced(jobs, table, field):
    run(jobs, Writing(table, field, cells=(5, 40, 40)), "--processes 2")
    run(jobs, Writing(table, field, cells=(2, 9, 8)), "--processes 2")


def test_a_directory_that_is_not_an_earlier_output_is_left_alone(jobs):
    (jobs.folder / "field.zarr").mkdir()
    (jobs.folder / "field.zarr/zarr.json").write_text('{"attributes": {}}')
    job = jobs.start(*Writing(field="field.zarr").arguments, program=OUTPUT_JOB)
    assert job.wait() == 2 and "not an earlier job's output" in job.stderr


@pytest.mark.parametrize("flaw, complaint", [("twice", "written twice"), ("never", "never written")])
def test_a_field_needs_each_cell_once(jobs, flaw, complaint):
    job = jobs.start(*Writing(field="field.zarr", flaw=flaw).arguments, "--processes 2", program=OUTPUT_JOB)
    assert job.wait() == 1 and complaint in job.stderr
    assert not (jobs.folder / "field.zarr").exists()


@pytest.mark.parametrize("how", ["", "--commit 3", "--commit 3 --recovery rollback"])
@pytest.mark.parametrize("victim", ["m0", "m1", "m3"], ids=["coordinator", "writer", "other"])
@pytest.mark.parametrize("round, formats", list(zip([3, 14, 24], FORMATS)))
def test_a_death_with_callbacks_that_are_not_deterministic(jobs, round, formats, victim, how):
    job = run(jobs, Writing(*formats, flaw="dice"), LAYOUT, how, f"--kill {victim}@{round}")
    assert job.outcome()["recoveries"] >= 1


@pytest.mark.parametrize("how", ["", "--commit every --recovery rollback"])
@pytest.mark.parametrize("round", [3, 5, 7, 12])
def test_a_death_while_the_rows_of_a_chunk_are_brought_together(jobs, round, how):
    load = Writing("table.zarr", "field.zarr", (3, 12, 12), (4, 4), 60_000, "dice")
    job = run(jobs, load, LAYOUT, "--schedule 4,4", how, f"--kill m2@{round}")
    assert job.outcome()["recoveries"] >= 1


def test_rows_leave_while_the_job_runs_and_checkpoints_do_not_grow(jobs):
    load = Writing(field="-", cells=(300, 6, 8), rows=200)
    job, shim = start_held(jobs, load, "--machines 3 --processes 1 --commit 10")

    def sizes_after(round):
        """Of the temporary file, and of the ledger's record."""
        advance_until(shim, lambda: temporaries_in(jobs.folder) and (job.status()["committed_round"] or 0) >= round,
                      "a commit")
        assert job.status()["state"] == "running" and load.is_absent(jobs.folder)
        return temporaries_in(jobs.folder)[0].stat().st_size, (job.dir / "shown-record").stat().st_size

    early, late = sizes_after(10), sizes_after(300)
    wait_until(lambda: temporaries_in(jobs.folder)[0].stat().st_size > 2 * early[0], "the temporary file to grow")
    assert late[1] == early[1]
    shim.allow(FOR_EVER)
    assert load.check(job.outcome(), jobs.folder)


@pytest.mark.parametrize("table, field", FORMATS)
def test_a_resume_goes_on_with_the_output_though_a_store_is_lost(jobs, table, field):
    load = Writing(table, field, cells=(40, 21, 30), flaw="dice")
    job, shim = start_held(jobs, load, LAYOUT, "--commit 2")
    advance_until(shim, lambda: temporaries_in(jobs.folder) and (job.status()["committed_round"] or 0) >= 6,
                  "a commit with rows")
    job.kill()
    assert load.is_absent(jobs.folder)
    writer = next(log.stem for log in job.dir.glob("logs/m*.jsonl") if '"output-writer"' in log.read_text())
    shutil.rmtree(job.dir / writer)
    resumed = jobs.resume(job)
    assert load.check(resumed.outcome(), jobs.folder)
    assert leftovers(jobs.folder) == []
    assert [note["event"] for note in resumed.events()].count("start") == 1


def test_a_finished_job_writes_its_output_again(jobs):
    load = Writing("table.zarr", "field.nc")
    job = run(jobs, load, LAYOUT)
    shutil.rmtree(jobs.folder / "table.zarr")
    assert load.check(jobs.resume(job).outcome(), jobs.folder)


@pytest.mark.parametrize("table, field", FORMATS[:2])
def test_a_finished_job_leaves_the_files_that_it_has_published_alone(jobs, table, field):
    load = Writing(table, field)
    job = run(jobs, load, LAYOUT)
    before = (jobs.folder / table).stat()
    assert load.check(jobs.resume(job).outcome(), jobs.folder)
    after = (jobs.folder / table).stat()
    assert (after.st_ino, after.st_mtime_ns) == (before.st_ino, before.st_mtime_ns)
    assert leftovers(jobs.folder) == []


def test_a_finished_job_writes_a_zarr_field_again(jobs):
    load = Writing(field="field.zarr")
    job = run(jobs, load, LAYOUT)
    assert load.check(jobs.resume(job).outcome(), jobs.folder)
    shutil.rmtree(jobs.folder / "field.zarr")
    assert load.check(jobs.resume(job).outcome(), jobs.folder)


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_the_removal_of_the_staging_area_is_synced(jobs):
    trace = jobs.folder / "trace"
    tracer = words("strace -y -z -e trace=rmdir,unlinkat,fsync -o", trace)
    job = jobs.spawn([*tracer, *Writing().command, *words(LAYOUT, "--dir job")], jobs.folder / "job")
    assert job.wait() == 0, job.stderr
    _, removed, afterwards = trace.read_text().rpartition('-staged"')
    assert removed and f"<{jobs.folder}>)" in afterwards


def start_one_machine_held(jobs, load):
    """It cannot write to the ledger, and so cannot begin, until the shim lets its syncs through."""
    shim = Shim.create(jobs.folder / "dials")
    shim.slow_syncs(FOR_EVER, "/ledger")
    dir = jobs.folder / "job"
    job = jobs.spawn([*shim.prefix, *load.command, *words("--processes 2 --json --dir", dir)], dir)
    wait_until(lambda: shim.syncs_delayed and children(job.process.pid), "the node's first write to the ledger")
    return job, shim


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("table", ["table.csv", "table.nc"])
def test_an_output_that_does_not_fit_is_written_by_a_resume(jobs, table, machines):
    """With one machine, the resume depends on the only replica."""
    load = Writing(table, "-", cells=(6, 6, 8), rows=20_000)
    if machines == 1:
        job, shim = start_one_machine_held(jobs, load)
    else:
        job, shim = start_held(jobs, load, "--machines 2 --processes 1")
        job.wait_for(lambda status: status["state"] == "running")
    assert temporaries_in(jobs.folder) == []
    resource.prlimit(job.process.pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    shim.slow_syncs(0)
    shim.allow(FOR_EVER)
    assert job.wait() == 1 and f"cannot write {table}" in job.stderr
    assert load.is_absent(jobs.folder)
    assert in_staging_areas(jobs.folder, "*") == in_staging_areas(jobs.folder, "pieces-*")
    assert load.check(jobs.resume(job).outcome(), jobs.folder) and leftovers(jobs.folder) == []


def test_check_finds_rows_that_are_not_deterministic_and_writes_nothing(jobs):
    job = jobs.start(*Writing(flaw="dice").arguments, "--check", program=OUTPUT_JOB)
    assert job.wait() == 1 and "not deterministic" in job.stderr
    assert Writing().is_absent(jobs.folder)
    run(jobs, Writing(), "--check")


# ---- On separate machines. Each has its own working directory, and all see `jobs.folder`.

def writer_of(cluster):
    """The machine that is told to write the files, once one has been."""
    def find():
        cluster.allow(cluster.load.stride)
        return next((machine for machine in cluster for note in machine.node.events()
                     if note["event"] == "output-writer"), None)

    return wait_until(find, "a writer")


def givers_of(cluster):
    cluster.finish()
    return cluster.answers(cluster)


@pytest.mark.parametrize("table, field", FORMATS)
def test_without_a_shared_path_one_machine_writes_and_either_of_two_can_again(cluster, table, field):
    load = Writing(table, field)
    givers = givers_of(cluster.build(load).start())
    assert len(givers) == 1
    assert all(load.is_absent(machine.home) for machine in cluster if machine not in givers)
    assert all(leftovers(machine.home) == [] for machine in cluster)
    assert len(cluster.answers_again(cluster)) == 2


def test_with_a_shared_path_every_machine_writes_its_own_chunks(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(30, 21, 30))
    cluster.build(load).on_nfs().start()

    def workers_that_stage():
        cluster.allow(load.stride)
        return len({path.parent for path in staged_files(jobs.folder)}) == 6

    wait_until(workers_that_stage, "chunks from every worker")
    assert len(givers_of(cluster)) == 1
    assert leftovers(jobs.folder) == []


@pytest.mark.parametrize("is_shared", [False, True])
def test_the_blocks_finish_the_chunks_of_a_zarr_table(cluster, jobs, is_shared):
    load = Writing(jobs.folder / "table.zarr" if is_shared else "table.zarr", "-", (4, 12, 12), (4, 4), 100_000)
    cluster.build(load).on_nfs().start()
    for machine in cluster:
        machine.shim.slow_syncs(1, "/pieces-*/")
    assert len(givers_of(cluster)) == 1
    assert all((machine.shim.syncs_delayed > 0) == is_shared for machine in cluster)


@pytest.mark.parametrize("is_shared", [False, True])
def test_the_writer_dies_in_mid_job(cluster, jobs, is_shared):
    place = jobs.folder if is_shared else ""
    load = Writing(*(place and place / name or name for name in ["table.csv", "field.zarr"]), flaw="dice")
    writer = writer_of(cluster.build(load, 4).on_nfs().start())
    cluster.wait_for_commit()
    writer.lose_power()
    assert writer not in givers_of(cluster)
    assert leftovers(jobs.folder) == []


@pytest.mark.parametrize("table, field", FORMATS[:2])
def test_an_evicted_writer_that_returns_after_the_rename_changes_nothing(cluster, jobs, table, field):
    load = Writing(jobs.folder / table, jobs.folder / field, cells=(20, 21, 30), flaw="dice")
    writer = writer_of(cluster.build(load, 4).on_nfs().start())
    writer.signal(signal.SIGSTOP)
    cluster.finish(without=[writer])
    before = read_output(load.table), read_output(load.field)
    writer.signal(signal.SIGCONT)
    assert not cluster.answers([writer])
    for path, contents in zip([load.table, load.field], before):
        assert all((values == contents[name]).all() for name, values in read_output(path).items())


def test_a_writer_that_pauses_as_it_publishes_is_replaced_and_spoils_nothing(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", flaw="dice")
    writer = writer_of(cluster.build(load).on_nfs().start())
    writer.shim.slow_syncs(FOR_EVER, ".part")
    cluster.release()
    cluster.wait_for(lambda status: status["state"] == "done")
    send_signal([writer.node.process.pid], signal.SIGSTOP)
    (giver,) = cluster.answers([machine for machine in cluster if machine is not writer])
    writer.shim.slow_syncs(0)
    send_signal([writer.node.process.pid], signal.SIGCONT)
    assert not cluster.answers([writer])
    assert cluster.answers([giver]) and leftovers(jobs.folder) == []


def test_a_slow_writer_that_is_making_progress_is_not_duplicated(cluster):
    """Its four syncs take longer in all than a stalled writer is waited for."""
    writer = writer_of(cluster.build(Writing()).start())
    writer.shim.slow_syncs(3000, ".part")
    assert givers_of(cluster) == [writer]
    assert writer.shim.syncs_delayed == 4


def test_the_other_replica_writes_if_the_first_has_no_room(cluster):
    load = Writing("table.nc", "-", cells=(6, 6, 8), rows=20_000)
    writer = writer_of(cluster.build(load).start())
    resource.prlimit(writer.node.process.pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    cluster.finish(without=[writer])
    assert writer.node.wait() == 1 and load.is_absent(writer.home)
    (giver,) = [machine for machine in cluster if not load.is_absent(machine.home)]
    (other,) = set(cluster) - {writer, giver}
    assert other.node.outcome()["delivered_by"] == giver.name


@pytest.mark.long
def test_no_machine_calls_a_job_done_whose_output_nobody_can_write(cluster):
    writer_of(cluster.build(Writing()).start())
    for machine in cluster:
        (machine.home / "table.csv").mkdir()
    cluster.release()
    assert [machine.node.wait() for machine in cluster] == [1, 1, 1]


def test_a_job_that_has_lost_both_replicas_pauses_until_one_returns(cluster):
    writer = writer_of(cluster.build(Writing(cells=(40, 21, 30)), options="--on-loss wait").start())
    advance = cluster.wait_for_commit
    wait_until(lambda: advance() and temporaries_in(writer.home) and advance() and advance(), "a commit with rows")
    coordinator = cluster.coordinator()
    replicas = [machine for machine in cluster if machine is not coordinator]
    # Both at once: finding one's processes can take a second, in which the other's copies would be made anew.
    send_signal([pid for machine in replicas for pid in machine.node.processes()], signal.SIGSTOP)
    for machine in replicas:
        machine.kill()
    status = cluster.wait_for(lambda status: status["missing_blocks"])
    assert status["missing_blocks"] == [[0, 11]]
    assert status["missing_held_by"] == [machine.name for machine in replicas]
    replicas[1].start()
    assert len(givers_of(cluster)) == 1


# ---- Pieces that the workers store beside the output

def test_every_staged_file_is_synced_before_the_log_names_it(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(2, 20, 30), blocks=(2, 3))
    for machine in cluster.build(load, 4).on_nfs():
        machine.shim.slow_syncs(1, "/pieces-*/")
    assert givers_of(cluster.start())
    chunks = [*jobs.folder.glob("field.zarr/cell/c.*"), *jobs.folder.glob("field.zarr/roll/c.*")]
    assert sum(machine.shim.syncs_delayed for machine in cluster) >= len(chunks) > 0


def test_pieces_that_a_recovery_took_back_are_removed_while_the_job_runs(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(60, 21, 30))
    load.commits = "--commit 100000"
    cluster.build(load, 4, "--recovery rollback").on_nfs().start()
    advance_until(cluster, lambda: len(staged_files(jobs.folder)) > 100, "pieces")
    taken_back = set(staged_files(jobs.folder))
    cluster.machines["m3"].kill()
    advance_until(cluster, lambda: not taken_back & set(staged_files(jobs.folder)), "their removal")
    assert cluster.status()["state"] != "done"
    assert givers_of(cluster) and leftovers(jobs.folder) == []


@pytest.mark.parametrize("flaw", ["", "dice"])
def test_a_death_after_the_writer_has_copied_the_staged_pieces(cluster, jobs, flaw):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.nc", (8, 300, 300), (2, 2), 40_000, flaw)
    load.commits = "--commit 100000"
    first, *others = cluster.build(load, 4, "--kill m3@6").on_nfs()
    first.start()
    assert cluster.coordinator() is first  # so that m1 writes, as on local machines
    for machine in others:
        machine.start()
    cluster.release()
    (giver,) = cluster.answers([machine for machine in cluster if machine.name != "m3"])
    assert giver.node.outcome()["recoveries"] >= 1
    assert not any("trying again" in machine.node.stderr for machine in cluster)


def commit_some_output(cluster, folder):
    wait_until(lambda: cluster.wait_for_commit()["committed_round"] >= 6 and temporaries_in(folder),
               "a commit with rows")


def test_a_resume_goes_on_from_the_staged_pieces_and_publishes_none_that_is_missing(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(40, 21, 30), flaw="one-off")
    commit_some_output(cluster.build(load, 2).on_nfs().start(), jobs.folder)
    for machine in cluster:
        machine.kill()
    first = min(staged_files(jobs.folder), key=lambda file: file.stat().st_mtime_ns)
    away = first.rename(jobs.folder / "away")
    cluster.start().release()
    assert all(machine.node.wait() == 1 and "is missing" in machine.node.stderr for machine in cluster)
    assert not load.field.exists()
    away.rename(first)
    assert cluster.start().answers(cluster) and leftovers(jobs.folder) == []


def test_an_earlier_output_does_not_stand_in_for_a_missing_piece(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(40, 21, 30), flaw="dice one-off")
    run(jobs, load, LAYOUT)  # with other rolls: a chunk that has the very same bytes may stand in
    commit_some_output(cluster.build(load, 2).on_nfs().start(), jobs.folder)
    for machine in cluster:
        machine.kill()
    for file in staged_files(jobs.folder):
        if file.suffix == ".1":  # the chunks of the rolls
            file.unlink()
    cluster.start().release()
    assert all(machine.node.wait() == 1 and "is missing" in machine.node.stderr for machine in cluster)


@pytest.mark.long
def test_a_holder_that_was_given_up_on_leaves_the_pieces_of_the_commit_alone(cluster, jobs):
    """It wakes when the other machine has run the job again, and has died as it wrote the output."""
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(40, 21, 30), flaw="dice one-off")
    holder, other = cluster.build(load, 2, "--lasting-copy none").on_nfs().start()
    commit_some_output(cluster, jobs.folder)
    other.kill()
    cluster.wait_until_lost(other)
    for machine in cluster:
        machine.shim.slow_syncs(FOR_EVER, ".part")
    cluster.release()
    cluster.wait_for(lambda status: status["state"] == "done")
    wait_until(lambda: holder.shim.syncs_delayed, "the holder to seal the output")
    holder.signal(signal.SIGSTOP)
    other.resume()
    wait_until(lambda: other.shim.syncs_delayed, "the other machine to seal it")
    cluster.wait_for(lambda status: status["state"] == "done")
    other.kill()
    for machine in cluster:
        machine.shim.slow_syncs(0)
    holder.signal(signal.SIGCONT)
    assert holder.node.wait() == 1
    other.resume()
    assert cluster.answers([other]) and leftovers(jobs.folder) == []


def test_a_staged_piece_that_is_lost_is_made_again(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(40, 21, 30))
    commit_some_output(cluster.build(load, 2).on_nfs().start(), jobs.folder)
    for machine in cluster:
        machine.kill()
    min(staged_files(jobs.folder), key=lambda file: file.stat().st_mtime_ns).unlink()
    cluster.start().release()
    assert [machine.node.wait() for machine in cluster] == [0, 0]
    assert cluster.answers(cluster) and leftovers(jobs.folder) == []


def test_every_machine_takes_part_in_making_a_damaged_piece_again(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(40, 21, 30), flaw="dice")
    commit_some_output(cluster.build(load, 3).on_nfs().start(), jobs.folder)
    for machine in cluster:
        machine.kill()
    min(staged_files(jobs.folder), key=lambda file: file.stat().st_mtime_ns).write_bytes(b"rot")
    assert givers_of(cluster.start()) and leftovers(jobs.folder) == []
    assert all("running the job again" in machine.node.stderr for machine in cluster)


def test_a_folder_that_a_machine_of_the_job_exports_holds_no_only_copy(cluster, jobs):
    folder = jobs.folder / "exported"
    folder.mkdir()
    load = Writing(folder / "table.csv", folder / "field.zarr", cells=(40, 21, 30))
    commit_some_output(cluster.build(load).on_nfs("m0").start(), folder)
    assert staged_files(folder) == []
    cluster.machines["m0"].lose_power()
    folder.rename(jobs.folder / "lost")
    folder.mkdir()
    assert givers_of(cluster)


def test_the_disk_of_a_machine_that_began_alone_holds_no_only_copy(jobs, start_node):
    shim = Shim.create(jobs.folder / "dials")
    shim.is_nfs = True
    shim.slow_syncs(1, "/pieces-*/")
    load = Writing(field="field.zarr")
    node = start_node("ash", [*shim.prefix, *load.command, "--json"], machines=1)
    assert load.check(node.outcome(), jobs.folder) and shim.syncs_delayed == 0


def test_the_markers_of_killed_launchers_do_not_make_a_folder_look_shared(cluster):
    load = Writing(field="field.zarr", cells=(40, 21, 30))
    first, second = cluster.build(load, 2).on_nfs().start()
    cluster.wait_for_commit()
    for machine in cluster:
        machine.kill()
    first.home, second.home = second.home, first.home  # as when a scheduler numbers the hosts anew
    for machine in cluster:
        machine.shim.slow_syncs(1, "/pieces-*/")
    assert givers_of(cluster.start())
    assert not any(machine.shim.syncs_delayed for machine in cluster)
