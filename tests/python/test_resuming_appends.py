"""A script that makes a catalog and extends it can be resumed, and its finished calls give what they gave before."""

import shutil
from pathlib import Path

import pytest
from harness import BLOCKWORK, blockwork, words
from scripts import printed
from test_census_append import FORMATS, Record, contents
from test_resuming_series import fail_here, in_the_folder_of_the_jobs, resumed_on_nodes  # noqa: F401
from test_rival_jobs import remove, reverse_currents


def script_for(record, first_appends=False):
    catalog, links, labels = (record.at + name for name in record.names)
    return f"""
def census(first, end, append=True):
    table = bw.census([f"day{{day:02}}.nc" for day in range(first, end)], output="{catalog}", links="{links}",
                      labels="{labels}", append=append, exist_ok=True)
    return int(table.snapshot.max())

ends = [census(0, 2, {first_appends}), census(1, 3), census(1, 3), census(0, 5)]
fail_once()
print(*ends, census(4, 6))
"""


def short_record(jobs, *formats, **more):
    return Record(jobs, *formats, shape=(6, 1, 30, 40), **more)


@pytest.mark.parametrize("table, field", FORMATS)
def test_a_script_is_resumed_although_it_has_extended_its_own_catalog(jobs, table, field):
    record = short_record(jobs, table, field)
    fail_here(script_for(record, first_appends=table == field), "--dir", "job")
    for _ in range(2):
        assert printed(jobs, ["resume", "job"]) == "1 2 2 4 5\n"
    record.assert_reaches(6)


def test_so_it_is_on_separate_machines(jobs):
    record = short_record(jobs)
    assert resumed_on_nodes(jobs, script_for(record)) == "1 2 2 4 5\n"
    record.assert_reaches(6)


@pytest.mark.parametrize("table, field", FORMATS[:2])
def test_and_in_a_bucket(jobs, s3, table, field):
    fail_here(script_for(short_record(jobs, table, field, at="s3://bucket/")), "--dir", "job")
    assert printed(jobs, ["resume", "job"]) == "1 2 2 4 5\n"


@pytest.mark.long
@pytest.mark.parametrize("is_deleted", [False, pytest.param(True, marks=pytest.mark.known_issue(
    "a-deleted-map-bars-the-resume-of-a-script-of-appends"))])
def test_and_although_each_append_draws_the_map_anew(jobs, is_deleted):
    short_record(jobs)
    failed = fail_here("""
        for end in 2, 4:
            print(len(bw.census([f"day{day:02}.nc" for day in range(end)], output="e.csv", map="map.png", append=True,
                                exist_ok=True)))
        fail_once()
    """, "--dir", "job")
    last = Path("map.png").read_bytes()
    if is_deleted:
        Path("map.png").unlink()
    assert printed(jobs, ["resume", "job"]) == failed.stdout and Path("map.png").read_bytes() == last


def test_an_idle_append_is_passed_although_another_has_replaced_its_output(jobs):
    record = short_record(jobs, "nc", "nc")
    record.run(0, 3)
    failed = fail_here(script_for(record).partition("ends =")[0] + "print(census(0, 3))\nfail_once()", "--dir", "job")
    for end in 3, 4:
        record.run(0, end, "--append --exist-ok")
        assert printed(jobs, ["resume", "job"]) == failed.stdout


@pytest.mark.long
def test_so_is_one_on_separate_machines_that_the_script_has_repeated(jobs):
    body = script_for(short_record(jobs)).partition("ends =")[0] + "ends = [census(0, 2) for _ in range(3)]\n"
    assert resumed_on_nodes(jobs, body + "fail_once()\nprint(*ends)") == "1 1 1\n"


def test_it_can_be_started_again_too(jobs):
    record = short_record(jobs)
    fail_here(script_for(record), "--dir", "job")
    assert printed(jobs, ["resume", "--from-start", "job"]) == "1 2 2 4 5\n"
    record.assert_reaches(6)


def test_if_it_began_with_an_append_that_is_refused_and_spoils_no_resume(jobs):
    fail_here(script_for(short_record(jobs), first_appends=True), "--dir", "job")
    assert blockwork("resume --from-start job").returncode == 2
    assert printed(jobs, ["resume", "job"]) == "1 2 2 4 5\n"


@pytest.mark.parametrize("call", ["bw.compute(cells.sum())", "bw.reduce(cells, 'sum')"])
@pytest.mark.parametrize("after", [2, 4])
def test_no_call_reads_an_output_that_is_still_ahead_of_the_script(jobs, call, after):
    short_record(jobs)
    failed = fail_here(f"""
        for end in 2, 4:
            bw.census([f"day{{day:02}}.nc" for day in range(end)], output="e.csv", labels="l.zarr", append=True)
            if end == {after}:
                cells = xr.open_zarr("l.zarr").eddy >= 0
                print(int({call}))
        fail_once()
    """, "--dir", "job")
    resumed = blockwork("resume job")
    assert (resumed.returncode, resumed.stdout) == (2, "") and "has this part already" in resumed.stderr, resumed.stderr
    if after == 4:  # only then is the word true
        assert printed(jobs, ["resume", "job", "--exist-ok"]) == failed.stdout


def test_another_record_with_the_same_days_is_not_taken_for_the_scripts_own(jobs):
    record = short_record(jobs)
    fail_here(script_for(record), "--dir", "job")
    record.files[0] = Path(shutil.copy(record.files[0], "other.nc"))
    record.run(0, 2, "")
    record.run(1, 5)
    confirmed = contents(jobs.folder, record.names)
    resumed = blockwork("resume job")
    assert resumed.returncode == 1 and "no longer what this call wrote" in resumed.stderr, resumed.stderr
    assert contents(jobs.folder, record.names) == confirmed


def test_nor_is_one_that_has_only_the_same_beginning(jobs):
    record = short_record(jobs)
    record.run(0, 2)
    fail_here(script_for(record).replace("census(0, 2, False), ", "").replace(", census(1, 3), census(0, 5)", ""),
              "--dir", "job")
    for name in record.names:
        remove(Path(name))
    record.files[2] = shutil.copy(record.files[2], "other.nc")
    reverse_currents(record, 2)
    for first, end in (0, 2), (1, 3), (2, 5):
        record.run(first, end)
    resumed = blockwork("resume job")
    assert resumed.returncode == 1 and "no longer what this call wrote" in resumed.stderr, resumed.stderr


def test_a_node_appends_nothing_if_nothing_is_new(jobs, start_node):
    record = short_record(jobs)
    record.run(0, 2)
    record.run(1, 3)
    node = start_node("a", [BLOCKWORK, *words(*record.words(1, 3), "--append --exist-ok")], machines=1, processes=1)
    assert node.wait() == 0 and "appending 0 " in node.stderr, node.stderr


def test_but_one_that_comes_back_to_a_published_append_has_its_plan(jobs, start_node):
    record = short_record(jobs)
    record.run(0, 2)
    for _ in range(2):
        node = start_node("a", [BLOCKWORK, *words(*record.words(1, 3), "--append")], machines=1, processes=1)
        assert node.wait() == 0 and "appending 1 " in node.stderr, node.stderr
    record.assert_reaches(3)
