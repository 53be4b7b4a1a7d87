import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from harness import BLOCKWORK, ROOT, blockwork, wait_until

import blockwork as bw


def test_the_table_is_the_references_catalog(tmp_path):
    ocean, kept = tmp_path / "ocean.nc", tmp_path / "kept.csv"
    installed_command = Path(sys.executable).with_name("blockwork")
    subprocess.run([installed_command, "synth", "3,2,128,256", "-o", ocean], check=True)
    table = bw.census(ocean, blocks=(3, 1, 2, 2), min_cells=6, machines=3, processes=1, kill="m2@2")
    assert len(table) > 0 and len(table) == table.attrs["eddies"]
    assert table.attrs["recoveries"] >= 1

    table.to_csv(tmp_path / "table.csv", index=False)
    subprocess.run([sys.executable, ROOT / "reference/census.py", ocean, "--min-cells", "6",
                    "--check", tmp_path / "table.csv"], check=True)
    again = bw.census([ocean], output=kept, min_cells=6, processes=2, dir=tmp_path / "job")
    pd.testing.assert_series_equal(again["id"], pd.read_csv(kept)["id"])
    pd.testing.assert_series_equal(again["id"], table["id"])


def test_a_missing_file_is_bad_input(tmp_path):
    with pytest.raises(bw.BadInput, match="absent.nc"):
        bw.census(tmp_path / "absent.nc")


CENSUS = """
    import sys
    import blockwork as bw

    table = bw.census(synthetic=(4, 1, 256, 512), blocks=(4, 1, 2, 2), machines=1, processes=1)
    print("rows:", len(table), file=sys.stderr)
    if "again" in bw.arguments():
        job = bw.Job(blocks=1)
        job.load(lambda block: 0)
        job.run()
"""


def test_run_options_come_from_the_command_line(jobs, script):
    job = jobs.start(script(CENSUS), "own-argument --machines 3 --kill m1@1", program=sys.executable)
    outcome = job.outcome()
    assert outcome["recoveries"] >= 1 and f"rows: {outcome['eddies']}" in job.stderr


def start_nodes(jobs, tmp_path, names, *command):
    assert blockwork("secret", tmp_path / "secret").returncode == 0
    return [jobs.spawn([BLOCKWORK, "node", "--name", name, "--listen", "127.0.0.1", "--machines", str(len(names)),
                        "--store", tmp_path / name, "--secret", tmp_path / "secret", "--ledger", tmp_path / "ledger",
                        "--", sys.executable, *command], tmp_path / name) for name in names]


def test_a_machine_that_may_exit_inside_a_call_imports_nothing_meanwhile(jobs, script, tmp_path):
    watching = """
    import os, sys, threading
    sys.addaudithook(lambda event, details: event == "import" and details[0].startswith("pandas")
                     and threading.current_thread() is not threading.main_thread() and os._exit(7))
    """
    nodes = start_nodes(jobs, tmp_path, "ab", script(watching + CENSUS))
    assert [node.wait() for node in nodes] == [0, 0]


def test_under_blockwork_node_the_machines_run_one_census(jobs, script, tmp_path):
    nodes = start_nodes(jobs, tmp_path, "abc", script(CENSUS), "--json")
    outcomes = [node.outcome() for node in nodes]
    assert any("delivered_by" in outcome for outcome in outcomes)
    assert [f"rows: {outcome.get('eddies')}" in node.stderr for node, outcome in zip(nodes, outcomes)] == [
        "delivered_by" not in outcome for outcome in outcomes]
    assert any("eddies" in outcome for outcome in outcomes) and not list(tmp_path.glob("*.csv"))


def test_they_may_share_a_dataset_in_memory(jobs, script, tmp_path):
    assert blockwork("synth 4,1,128,256 -o", ocean := tmp_path / "ocean.nc").returncode == 0
    nodes = start_nodes(jobs, tmp_path, "ab", script(f"""
        import xarray as xr, blockwork as bw
        print(bw.census(xr.load_dataset("{ocean}"), processes=1).id.sum())
    """))
    assert [node.wait() for node in nodes] == [0, 0], nodes[0].stderr
    assert int(nodes[0].stdout + nodes[1].stdout) == bw.census(ocean, processes=1).id.sum() > 0


def test_a_node_refuses_a_job_after_a_census(jobs, script, tmp_path):
    (node,) = start_nodes(jobs, tmp_path, "a", script(CENSUS), "again")
    assert node.wait() == 2 and "runs one job" in node.stderr


def test_a_script_that_fails_on_one_machine_before_its_job_is_named(jobs, script, tmp_path):
    fails_on_one = script("""
        import os, time
        import blockwork as bw
        try:
            os.mkdir("first")
        except FileExistsError:
            pass
        else:
            while not os.path.exists("begun"):
                time.sleep(0.01)
            open("unmounted/ocean.nc")
        job = bw.Job(cells=4, blocks=4)
        job.load(lambda block: 0)
        job.run()
    """)
    nodes = start_nodes(jobs, tmp_path, "abc", fails_on_one)
    wait_until(lambda: any((node.status() or {}).get("coordinator") for node in nodes), "the job to begin")
    (tmp_path / "begun").touch()
    assert sorted(node.wait() for node in nodes) == [0, 0, 1]
    survivor = next(node for node in nodes if node.wait() == 0)
    assert "the program could not start there (FileNotFoundError" in survivor.stderr
