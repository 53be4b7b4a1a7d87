"""A resume accepts input that was restored or written again only if it is the same."""

import os
import re
import shutil
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork, words
from scripts import (CHAIN, kill_in_last_job, printed, resume_nodes, start, start_nodes, stop, stop_nodes,
                     wait_until_reached, write)


FROM_A_BUCKET = """
import xarray as xr
cells = xr.DataArray(np.full((4, 8), 3.), dims=("time", "x"), name="u")
mean = bw.reduce(cells, "mean", "time", output="s3://bucket/mean.nc")
job = bw.Job.like(mean, blocks={"x": 2})
job.self_contained()
job.load(lambda block: float(%s.sum()), rereadable=mean)

def wait(state, block):
    time.sleep(0.02)
    if block.round > 10:
        pathlib.Path("hold-reached").touch()
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(wait, max)
total = job.merge(float, lambda a, b: a + b)
print(job.run().get(total))
"""


@pytest.mark.parametrize("reading", ["block.read(mean)", "np.sort(mean[block.bounds].values)"])
def test_a_job_that_reads_a_netcdf_result_in_a_bucket_is_resumed_after_a_kill(jobs, s3, reading):
    write(jobs, FROM_A_BUCKET % reading)
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.kill()
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "job"]) == "24.0\n"


def test_but_not_if_that_result_has_other_cells_by_then(jobs, s3):
    write(jobs, (FROM_A_BUCKET % "block.read(mean)").replace(
        'mean = bw.reduce(cells, "mean", "time", output="s3://bucket/mean.nc")',
        'mean = bw._writing._read_back.open_dataset("s3://bucket/mean.nc").u'))

    def put(value):
        xr.Dataset({"u": ("x", np.full(8, value))}).to_netcdf(jobs.folder / "mean.nc")
        s3.put("s3://bucket/mean.nc", (jobs.folder / "mean.nc").read_bytes())

    put(3.)
    resume = stop(jobs, start(jobs, "--dir job"))
    put(4.)
    refused = jobs.spawn([BLOCKWORK, *resume], jobs.folder / "job")
    assert refused.wait() == 2 and "another program" in refused.stderr, refused.stdout + refused.stderr


def test_such_a_job_is_the_same_job_on_all_machines(jobs, s3):
    write(jobs, FROM_A_BUCKET % "block.read(mean)")
    (jobs.folder / "hold").unlink()
    nodes = start_nodes(jobs)
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert "24.0\n" in [node.stdout for node in nodes]


def test_a_job_whose_input_was_restored_from_a_backup_is_resumed(jobs):
    write(jobs, CHAIN)
    advice = stop(jobs, start(jobs))
    subprocess.run("cp -a ones.nc copy && mv copy ones.nc", shell=True, cwd=jobs.folder, check=True)
    assert printed(jobs, advice) == "was held\n"


def restore_from_backup(jobs, name):
    subprocess.run(f"cp -a {name} copy && mv copy {name}", shell=True, cwd=jobs.folder, check=True)


def write_input(jobs):
    xr.Dataset({"ones": ("x", [1.0] * 8)}).to_netcdf(jobs.folder / "input.nc")


@pytest.mark.parametrize("is_restored", [False, True])
def test_so_is_one_that_is_not_rereadable(jobs, is_restored):
    write(jobs, """
import xarray as xr
cells = xr.open_dataset("input.nc").ones
job = bw.Job(cells=8, blocks=4)
job.load(lambda block: [float(cells[block.id]) - 1])
job.load = lambda *_, **__: None
print(held("hold", job=job))""")
    write_input(jobs)
    advice = stop(jobs, start(jobs))
    if is_restored:
        restore_from_backup(jobs, "input.nc")
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"


HOLDS_INPUT = """
import xarray as xr
cells = xr.open_dataset("input.nc").ones
job = bw.Job(cells=8, blocks=4)
job.load(lambda block: [float(cells[block.id]) - 1])
job.load = lambda *_, **__: None
print(held("hold", job=job))"""


def test_but_not_on_other_contents_under_the_old_size_and_time(jobs):
    write(jobs, HOLDS_INPUT)
    write_input(jobs)
    advice = stop(jobs, start(jobs))
    subprocess.run("cp -a input.nc backup", shell=True, cwd=jobs.folder, check=True)
    xr.Dataset({"ones": ("x", [2.0] * 8)}).to_netcdf(jobs.folder / "input.nc")
    subprocess.run("touch -r backup input.nc", shell=True, cwd=jobs.folder, check=True)
    assert (jobs.folder / "backup").stat().st_size == (jobs.folder / "input.nc").stat().st_size
    assert jobs.spawn([BLOCKWORK, *advice, "--unchanged"], jobs.folder / "job").wait() == 2
    (jobs.folder / "backup").rename(jobs.folder / "input.nc")
    assert printed(jobs, advice) == "was held\n"


def test_so_is_a_script_whose_next_job_holds_the_result_of_such_a_job(jobs):
    write(jobs, """
import xarray as xr
cells = xr.open_dataset("input.nc").ones
first = bw.Job(cells=8, blocks=4)
first.self_contained()
first.load(lambda block: float(cells[block.id]))
total = first.merge(float, max)
result = first.run()
job = bw.Job(cells=8, blocks=4)
job.load(lambda: [result.get(total) - 1])
job.load = lambda *_, **__: None
print(held("hold", job=job))""")
    write_input(jobs)
    advice = stop(jobs, start(jobs))
    restore_from_backup(jobs, "input.nc")
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"


def stop_a_lone_node(jobs, options):
    """It knows a file by its inode, as several machines do on a shared file system."""
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    node = "node --name a --store a --listen 127.0.0.1 --machines 1 --processes 1 --secret secret --ledger ledger"
    command = [BLOCKWORK, *words(node, options, "--"), sys.executable, "script.py", "--commit", "3"]
    stop_nodes(jobs, [jobs.spawn(command, jobs.folder / "a")])


@pytest.mark.parametrize("options", ["", "--jobs-dir jobs"])
def test_so_is_such_a_job_on_a_node_but_only_on_the_users_word(jobs, options):
    write(jobs, HOLDS_INPUT)
    write_input(jobs)
    stop_a_lone_node(jobs, options)
    restore_from_backup(jobs, "input.nc")
    refused = jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a")
    assert refused.wait() == 2 and "has been copied or touched" in refused.stderr, refused.stderr
    assert printed(jobs, ["resume", "a", "--unchanged"]) == "was held\n"


@pytest.mark.parametrize("load", ["cells", "lambda block: float(cells[block.id])"])
def test_so_is_a_script_on_a_node_whose_finished_job_has_read_that_input(jobs, load):
    write(jobs, f"""
import xarray as xr
cells = xr.open_dataset("input.nc").ones
job = bw.Job({{"x": 8}}, blocks=8)
job.self_contained()
job.load({load})
total = job.merge(np.sum, np.add)
print(job.run().get(total), held("hold"))""")
    write_input(jobs)
    stop_a_lone_node(jobs, "--jobs-dir jobs")
    restore_from_backup(jobs, "input.nc")
    refused = jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a")
    assert refused.wait() == 2 and "has been copied or touched" in refused.stderr, refused.stderr
    assert printed(jobs, ["resume", "a", "--unchanged"]) == "8.0 was held\n"
    assert printed(jobs, ["resume", "a"]) == "8.0 was held\n"


@pytest.mark.parametrize("is_restored", [False, True])
def test_so_is_a_script_on_separate_machines_whose_finished_job_has_read_that_input(jobs, is_restored):
    write(jobs, """
import xarray as xr
job = bw.Job({"x": 8}, blocks=2)
job.self_contained()
job.load(xr.open_dataset("input.nc").ones)
total = job.merge(np.sum, np.add)
print(job.run().get(total), held("hold"))""")
    write_input(jobs)
    nodes = start_nodes(jobs)
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    if is_restored:
        restore_from_backup(jobs, "input.nc")
    assert printed(jobs, ["resume", "a", "--unchanged"], ["resume", "b", "--unchanged"]) == "8.0 was held\n"


READS = """
import xarray as xr
ones("{0}")
cells = xr.open_dataset("{0}").ones
job = bw.Job.like(cells)
print(float(bw.reduce(cells, "sum", cells.dims[0])), held("hold", cells, job), held("again", "{0}"))"""


@pytest.mark.parametrize("name, change", [
    ("ones.nc", "chmod a-w ones.nc"), ("ones.zarr", "cp -a ones.zarr copy && rm -r ones.zarr && mv copy ones.zarr")])
def test_finished_jobs_pass_it_too_and_again_after_another_stop(jobs, name, change):
    write(jobs, READS.format(name))
    (jobs.folder / "again").touch()
    launcher = start(jobs)
    for hold in "hold", "again":
        advice = stop(jobs, launcher, hold)
        subprocess.run(change, shell=True, cwd=jobs.folder, check=True)
        launcher = jobs.spawn([BLOCKWORK, *advice], jobs.folder)
    assert (launcher.wait(), launcher.stdout) == (0, "64.0 was held was held\n"), launcher.stderr


def test_other_contents_with_the_same_size_and_time_are_refused_whatever_the_user_says(jobs):
    write(jobs, 'print(held("hold", "input"))')
    (jobs.folder / "input").write_text("old")
    advice = stop(jobs, start(jobs))
    subprocess.run("printf new > copy && touch -r input copy && mv copy input", shell=True, cwd=jobs.folder)
    assert [blockwork(*advice, *more).returncode for more in ([], ["--unchanged"])] == [2, 2]


@pytest.mark.parametrize("history", ["large", "killed"])
def test_restored_input_that_cannot_be_vouched_for_needs_the_users_word(jobs, history):
    write(jobs, 'print(held("hold", "input"))')
    with open(jobs.folder / "input", "w") as file:
        file.truncate(1 << 27 if history == "large" else 8)
    restore = ["sh", "-c", "cp -a input copy && mv copy input"]
    launcher = start(jobs, "--dir job")
    advice = stop(jobs, launcher)
    if history == "killed":  # the hash of the launch before says nothing of this one
        (jobs.folder / "hold").touch()
        wait_until_reached(jobs, launcher := jobs.spawn([BLOCKWORK, *advice], launcher.dir))
        launcher.kill()
        (jobs.folder / "hold").unlink()
    subprocess.run(restore, cwd=jobs.folder, check=True)
    refusal = blockwork(*advice)
    assert refusal.returncode == 2 and "--unchanged" in refusal.stderr, refusal.stderr
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"
    assert printed(jobs, advice) == "was held\n"


def test_input_that_is_restored_while_the_job_runs_ends_it(jobs):
    write(jobs, 'print(held("hold", "input"))')
    (jobs.folder / "input").write_text("cells")
    launcher = start(jobs, "--dir job")
    launcher.wait_for_commit(6)
    restore_from_backup(jobs, "input")
    assert launcher.wait() == 2 and "an input file has changed" in launcher.stderr, launcher.stderr
    (jobs.folder / "hold").unlink()
    assert blockwork("resume", launcher.dir).returncode == 2


def test_a_job_whose_input_cannot_be_read_stops_without_its_hash(jobs, monkeypatch):
    write(jobs, 'print(held("hold", "input"))')
    (jobs.folder / "input").write_text("on a server that has gone")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libshared_fs.so"))
        patch.setenv("SHARED_FS", "unread")
        patch.setenv("BLOCKWORK_INPUT_TIMEOUT", "100000")
        launcher = start(jobs)
    assert printed(jobs, stop(jobs, launcher)) == "was held\n"


def test_a_job_ends_although_an_earlier_output_cannot_be_read_for_its_hash(jobs, monkeypatch):
    write(jobs, """
ones("ones.nc")
os.rename("ones.nc", "input")
job = bw.Job(cells=4, blocks=4)
job.load(lambda: None, rereadable="input")
job.run()
print("the end")""")
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libshared_fs.so"))
    monkeypatch.setenv("SHARED_FS", "unread")
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "5")
    launcher = start(jobs)
    assert (launcher.wait(), launcher.stdout) == (0, "the end\n"), launcher.stderr


def test_a_census_of_a_dataset_in_memory_is_resumed_only_with_the_same_cells(jobs):
    assert blockwork("synth 2,1,64,64 -o", jobs.folder / "ocean.nc").returncode == 0
    write(jobs, 'import xarray\nocean = xarray.open_dataset("ocean.nc")\n'
                'ocean["u"].data = ocean["u"].values * float(open("gain").read())\n'
                'bw.census(ocean, output="e.csv")\nprint(os.stat("e.csv").st_mtime_ns)')

    def written_at(gain, *options):
        (jobs.folder / "gain").write_text(gain)
        return printed(jobs, ["resume", "job", *options])

    (jobs.folder / "gain").write_text("2")
    assert (first := start(jobs, "--dir job")).wait() == 0, first.stderr
    assert first.stdout == written_at("2")
    (jobs.folder / "gain").write_text("3")
    refused = blockwork("resume", jobs.folder / "job")
    assert (refused.returncode, refused.stdout) == (2, "") and "holds a job with another" in refused.stderr
    assert first.stdout == written_at("2") != written_at("2", "--from-start")


@pytest.mark.parametrize("body", [
    'ones("a.zarr")\nheld("never", "a.zarr")\nos.system("rm -r a.zarr")\nprint(held("hold"))',
    'ones("a.zarr")\nos.system("rm -rf b.zarr; mv a.zarr b.zarr")\nprint(held("hold", "b.zarr"))',
    'ones("a.nc")\nos.chmod("a.nc", 0o444)\nprint(held("hold", "a.nc"))'], ids=["remove", "rename", "protect"])
def test_a_script_that_tidies_its_outputs_is_resumed(jobs, body):
    write(jobs, body)
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def test_so_is_one_that_had_opened_the_output_that_it_removes(jobs):
    write(jobs, 'ones("a.nc")\nheld("never", bw.open("a.nc", "ones"))\nos.remove("a.nc")\nprint(held("hold"))')
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def test_a_job_that_reads_an_output_to_which_finish_has_added_is_resumed(jobs):
    write(jobs, """
def amend(result):
    import netCDF4
    with netCDF4.Dataset("ones.nc", "a") as file:
        file.title = "ones"

ones("ones.nc", finish=amend)
print(held("hold", bw.open("ones.nc", "ones")))""")
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


# Its many chunks are of unequal sizes, so their order shows in a NetCDF file's bytes.
NOISE = """
import shutil, xarray

def noise(path, cells=1 << 16, **options):
    job = bw.Job(cells=cells, blocks=64)
    job.self_contained()
    job.load(lambda block: np.random.default_rng(block.id).random(cells // 64), rereadable=True)
    job.write_field(path, ones=lambda cells: cells)
    job.run(**options)

def amend(result):
    import netCDF4
    with netCDF4.Dataset("a.nc", "a") as file:
        file.title = "noise"
        file["ones"][5] = 2 if os.path.exists("otherwise") else 1
"""


@pytest.mark.parametrize("name, reader", [
    ("a.nc", '"a.nc"'), ("a.nc", 'xarray.open_dataset("a.nc").ones'), ("a.zarr", 'bw.open("a.zarr", "ones")'),
    ("a.zarr", 'bw.open("a.zarr")'), ("a.zarr", 'xarray.open_zarr("a.zarr", consolidated=False).ones')])
def test_an_output_of_many_chunks_is_the_same_input_when_written_again(jobs, name, reader):
    write(jobs, f'{NOISE}noise("{name}")\nheld("never", {reader})\nos.system("rm -r {name}")\nprint(held("hold"))')
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def test_so_is_a_large_one_whose_reader_was_killed(jobs):
    write(jobs, NOISE + 'noise("a.nc", 11 << 20, finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.wait_for(lambda status: (status.get("committed_round") or 0) > 6)
    launcher.kill()
    assert (jobs.folder / "a.nc").stat().st_size > 64 << 20
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "job"]) == "was held\n"


@pytest.mark.parametrize("options", [[], ["--unchanged"]])
def test_an_output_that_is_written_again_with_another_cell_is_other_input(jobs, options):
    write(jobs, NOISE + 'noise("a.nc", finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    advice = stop(jobs, start(jobs))
    (jobs.folder / "otherwise").touch()
    resumed = jobs.spawn([BLOCKWORK, *advice, *options], jobs.folder / "job")
    assert resumed.wait() == 2 and "another program, plan, arguments, input" in resumed.stderr, resumed.stderr


def test_inputs_of_one_name_and_size_may_not_change_places(jobs):
    write(jobs, """
for folder in "ab":
    os.makedirs(folder, exist_ok=True)
    ones(f"{folder}/u.nc")
both = first, second = [bw.open(f"{folder}/u.nc", "ones") for folder in "ab"]
used = first if os.path.exists("hold") else second
job = bw.Job(cells=4, blocks=4)
job.load(lambda: used.shape, rereadable=both)
print(job.run().notes)
held("hold")""")
    resumed = jobs.spawn([BLOCKWORK, *stop(jobs, start(jobs))], jobs.folder / "job")
    assert resumed.wait() == 2 and "another program, plan, arguments, input" in resumed.stderr, resumed.stderr


def test_an_output_with_the_time_of_day_in_it_is_the_same_input(jobs):
    script = NOISE.replace('"noise"', "str(time.time_ns())")
    write(jobs, script + 'noise("a.nc", finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    assert printed(jobs, [*stop(jobs, start(jobs)), "--unchanged"]) == "was held\n"


# The history is longer each time, and so is the file.
DATED = NOISE + """
import netCDF4, zarr
with open("launches", "a") as launches:
    launches.write("." * 3000)
history = pathlib.Path("launches").read_text()

def dated(path):
    def finish(result):
        if path.endswith(".nc"):
            with netCDF4.Dataset(path, "a") as file:
                file.history = file["ones"].history = history
                file["ones"].scale_factor = 1.0 + os.path.exists("scale")
                file.createGroup("more").createVariable("text", str)[...] = str(os.path.exists("cell"))
        else:
            group = zarr.open_group(path, use_consolidated=False)
            group.attrs["history"] = group["ones"].attrs["history"] = history
            group["ones"].attrs["scale_factor"] = 1.0 + os.path.exists("scale")
            group["ones"][5] = os.path.exists("cell")
    noise(path, finish=finish)

def holding(value, rereadable=True):
    job = bw.Job(cells=4, blocks=4)
    load = job.load

    def load_and_use(*arguments, **keywords):
        load(*arguments, **keywords)
        job.each(lambda state: (value, state)[1])

    job.load = load_and_use
    return held("hold", rereadable, job)

def result_of_reading(path):
    job = bw.Job(cells=4, blocks=4)
    job.self_contained()
    job.load(lambda: 0, rereadable=bw.open(path, "ones"))
    job.each(lambda state, cells=bw.open(path, "ones"): cells.ndim)
    return job.run()

for folder in "xy":
    os.makedirs(folder, exist_ok=True)
"""


READERS = {
    "path": 'write("a.nc")\nprint(held("hold", "a.nc"))',
    "xarray": 'write("a.nc")\nprint(held("hold", xarray.open_dataset("a.nc").ones))',
    "zarr": 'write("a.zarr")\nprint(held("hold", bw.open("a.zarr", "ones")))',
    "zarr-in-xarray": 'write("a.zarr")\nprint(held("hold", xarray.open_zarr("a.zarr", consolidated=False).ones))',
    "not-rereadable": 'write("a.nc")\nprint(holding(bw.open("a.nc", "ones"), rereadable=False))',
    "namesakes": 'write("x/a.nc"), write("y/a.nc")\n'
                 'print(held("hold", [bw.open(f"{folder}/a.nc", "ones") for folder in "xy"]))',
    "joined": 'write("a.nc"), write("b.nc")\n'
              'print(held("hold", xarray.open_mfdataset(["a.nc", "b.nc"], combine="nested", concat_dim="t").ones))',
    "result": 'write("a.nc")\nresult = result_of_reading("a.nc")\nos.remove("a.nc")\nprint(holding(result))',
}


def refusal_of(jobs, command):
    resumed = jobs.spawn([BLOCKWORK, *command], jobs.folder / "job")
    assert resumed.wait() == 2, resumed.stderr
    return resumed.stderr


@pytest.mark.parametrize("reader", READERS)
def test_other_attributes_of_an_output_that_is_written_again_take_the_users_word(jobs, reader):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    advice = stop(jobs, start(jobs))
    assert re.search(r"same cells, but other attributes \(history, ones:history\).*--unch", refusal_of(jobs, advice))
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"


@pytest.mark.parametrize("reader", list(READERS)[4:])
def test_an_output_with_the_same_bytes_is_the_same_input_however_the_script_names_it(jobs, reader):
    write(jobs, f"{DATED}write, history = dated, 'the same'\n{READERS[reader]}")
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


@pytest.mark.parametrize("reader, writer", [
    *((reader, "noise") for reader in ["path", "zarr", "not-rereadable", "joined"]),
    *((reader, "dated") for reader in ["path", "zarr", "not-rereadable"])])
def test_on_separate_machines_an_output_that_is_written_again_is_the_same_input(jobs, reader, writer):
    write(jobs, f"{DATED}write, history = {writer}, 'the same'\n{READERS[reader]}")
    kill_in_last_job(jobs, start_nodes(jobs))
    assert all("was not changed while that job ran" in refusal for refusal in refusals_on_nodes(jobs))
    assert printed(jobs, *(["resume", name, "--unchanged"] for name in "ab")) == "was held\n"


@pytest.mark.parametrize("writer", ["noise", "dated"])
def test_it_takes_no_word_there_if_its_reader_has_finished(jobs, writer):
    write(jobs, f"""{DATED}history = 'the same'
{writer}("a.nc")
print(holding(result_of_reading("a.nc")))""")
    kill_in_last_job(jobs, start_nodes(jobs))
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n"


def test_a_commit_that_came_of_an_edited_output_is_not_taken_for_one_of_the_new(jobs):
    write(jobs, """
ones("a.nc")
job = bw.Job(cells=4, blocks=4)
job.self_contained()
job.load(lambda: [0], rereadable="a.nc")

def look(state):
    time.sleep(0.02)
    state[0] |= pathlib.Path("a.nc").read_bytes().endswith(b"?")
    pathlib.Path("hold-reached").touch()
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(look, max)
seen = job.merge(lambda state: state[0], max)
print("edited" if job.run().get(seen) else "as written")""")
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0])
    nodes[0].dir /= "job-2"
    nodes[0].wait_for_commit(3)
    with open(jobs.folder / "a.nc", "ab") as output:
        output.write(b"?")
    assert [node.wait() for node in nodes] == [2, 2]  # before it commits anything that came of the edit
    for name in "hold", "a.nc":
        (jobs.folder / name).unlink()
    nodes = resume_nodes(jobs)
    assert ({node.wait() for node in nodes}, nodes[0].stdout + nodes[1].stdout) in [({2}, ""), ({0}, "as written\n")]


def test_but_not_if_it_has_been_edited_and_given_its_old_time(jobs):
    write(jobs, CHAIN)
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0])
    for node in nodes:
        node.kill()
    about = (output := jobs.folder / "ones.nc").stat()
    output.write_bytes(output.read_bytes()[:-1] + b"?")
    os.utime(output, ns=(about.st_atime_ns, about.st_mtime_ns))
    assert "another program, plan, arguments, input" in refusal_of(jobs, ["resume", "a"])


def test_a_store_that_is_removed_while_its_reader_is_stopped_is_the_same_input(jobs):
    write(jobs, f"{NOISE}write = noise\n{READERS['zarr']}")
    advice = stop(jobs, start(jobs))
    shutil.rmtree(jobs.folder / "a.zarr")
    assert printed(jobs, advice) == "was held\n"


@pytest.mark.parametrize("history", ["killed", "edited"])
def test_that_takes_the_users_word_unless_it_was_seen_unchanged_after_its_reader(jobs, history):
    write(jobs, f"{NOISE}write = noise\n{READERS['zarr']}")
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.dir /= "job-2"
    launcher.wait_for_commit(3)
    if history == "edited":
        os.utime(jobs.folder / "a.zarr/zarr.json", (1, 1))
        launcher.process.terminate()
        launcher.wait()
    else:
        launcher.kill()
    (jobs.folder / "hold").unlink()
    shutil.rmtree(jobs.folder / "a.zarr")
    assert re.search("was not changed while this job ran.*--unchanged", refusal_of(jobs, ["resume", "job"]))
    assert printed(jobs, ["resume", "job", "--unchanged"]) == "was held\n"


def refusals_on_nodes(jobs, *options):
    nodes = [jobs.spawn([BLOCKWORK, "resume", name, *options], jobs.folder / name) for name in "ab"]
    assert [node.wait() for node in nodes] == [2, 2], [node.stderr for node in nodes]
    return [node.stderr for node in nodes]


def test_nor_if_another_of_the_jobs_inputs_is_written_again_meanwhile(jobs):
    write(jobs, 'ones("a.nc"), ones("b.zarr")\nprint(held("hold", ["a.nc", bw.open("b.zarr", "ones")]))')
    kill_in_last_job(jobs, start_nodes(jobs))
    about = (chunk := next(one for one in jobs.folder.glob("b.zarr/ones/**/*0") if one.is_file())).stat()
    chunk.write_bytes(chunk.read_bytes()[:-1] + b"?")
    os.utime(chunk, ns=(about.st_atime_ns, about.st_mtime_ns))
    for refusal in refusals_on_nodes(jobs):
        assert "another program, plan, arguments, input" in refusal


@pytest.mark.parametrize("reader, change", [
    ("path", "cell"), ("path", "scale"), ("zarr", "cell"), ("zarr", "scale"), ("not-rereadable", "cell"),
    ("joined", "cell"), ("result", "cell")])
def test_the_users_word_does_not_cover_its_cells_or_what_decodes_them(jobs, reader, change):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    advice = stop(jobs, start(jobs))
    (jobs.folder / change).touch()
    assert "another program, plan, arguments, input" in refusal_of(jobs, [*advice, "--unchanged"])


@pytest.mark.parametrize("reader", ["xarray", "zarr"])
def test_on_separate_machines_too_other_attributes_take_the_users_word(jobs, reader):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    kill_in_last_job(jobs, start_nodes(jobs))
    for refusal in refusals_on_nodes(jobs):
        assert re.search(r"same cells, but other attributes \(history, ones:history\).*--unch", refusal)
    assert printed(jobs, *(["resume", name, "--unchanged"] for name in "ab")) == "was held\n"


@pytest.mark.parametrize("reader, change", [("path", "cell"), ("zarr", "scale")])
def test_which_there_too_does_not_cover_its_cells(jobs, reader, change):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    kill_in_last_job(jobs, start_nodes(jobs))
    (jobs.folder / change).touch()
    for refusal in refusals_on_nodes(jobs, "--unchanged"):
        assert "another program, plan, arguments, input" in refusal
