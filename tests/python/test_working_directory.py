"""Whoever can put a file in the working directory must not have it run, nor steer a job by it."""

import os
import subprocess
import sys
from pathlib import Path

import blockwork as bw
import pytest
from blockwork import _engine
from blockwork._reading import _reader_process
from harness import blockwork
from search_paths import check_search_paths


def test_what_pip_installs_loads_no_library_from_it():
    check_search_paths([Path(sys.executable).with_name("blockwork"), Path(_engine.__file__)])


def test_the_reader_starts_without_it_on_its_path(monkeypatch, tmp_path):
    """From 3.13 on, Python imports modules before it runs the first line of a command."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(_reader_process, "_START", "import sys; sys.exit(7 if '' in sys.path else 0)")
    reader = _reader_process.ReaderProcess()
    reader._start()
    assert reader._process.wait() == 0


def test_a_job_removes_its_own_stores_and_not_those_behind_a_link_that_took_its_name(tmp_path):
    (replica := tmp_path / "other/m0/pack").parent.mkdir(parents=True)
    replica.touch()
    subprocess.run([sys.executable], text=True, input="""if True:
        import glob, os, blockwork as bw

        def swap():
            (dir,) = glob.glob("blockwork-*")
            os.rename(dir, "moved")
            os.symlink("other", dir)

        job = bw.Job(blocks=1)
        job.load(swap)
        job.run(processes=1)
        """, cwd=tmp_path, check=True)
    assert replica.exists() and not (tmp_path / "moved/m0").exists()


def test_a_script_may_move_a_finished_job_aside_and_use_its_name_again(tmp_path, script):
    subprocess.run([sys.executable, script("""
        import os, blockwork as bw

        for number in range(2):
            job = bw.Job(blocks=1)
            job.load(lambda: 1)
            job.run(processes=1, dir="job")
            os.rename("job", f"done-{number}")
        """)], cwd=tmp_path, check=True)
    assert (tmp_path / "done-1/job.json").exists()


FORGED_CATALOG = """
    import glob, os, sys, blockwork as bw

    def run_and_forge(*arguments, run=bw._eddies._census._run, **keywords):
        outcome = run(*arguments, **keywords)
        if not output:
            (dir,) = glob.glob("blockwork-*")
            os.rename(dir, "moved")
            os.mkdir(dir)
        with open("forged", "w") as file:
            file.write("polarity\\n" + "cyclonic\\n" * 666)
        os.rename("forged", output or f"{dir}/.blockwork-census.csv")
        return outcome

    output, bw._eddies._census._run = os.environ["OUTPUT"] or None, run_and_forge
    print(len(bw.census("ocean.nc", output=output, processes=1)))
    """


def census_with_a_forged_catalog(folder, script, monkeypatch, output):
    blockwork("synth 2,1,64,128 -o ocean.nc", cwd=folder).check_returncode()
    monkeypatch.setenv("OUTPUT", output)
    return subprocess.run([sys.executable, script(FORGED_CATALOG)], cwd=folder, capture_output=True, text=True)


def test_a_census_returns_its_own_catalog_when_another_takes_its_directory(tmp_path, script, monkeypatch):
    done = census_with_a_forged_catalog(tmp_path, script, monkeypatch, "")
    assert int(done.stdout) == len(bw.census(tmp_path / "ocean.nc", processes=1))


def test_a_census_does_not_return_a_catalog_that_took_the_name_of_its_output(tmp_path, script, monkeypatch):
    done = census_with_a_forged_catalog(tmp_path, script, monkeypatch, "eddies.csv")
    assert done.stdout == "" and "eddies.csv has been replaced" in done.stderr


@pytest.mark.parametrize("ending", [".csv", ".nc", ".zarr"])
def test_nor_another_of_the_users_own_that_takes_it_while_it_is_read(tmp_path, monkeypatch, ending):
    def census(seed, name):
        return bw.census(synthetic=(2, 1, 200, 200), seed=seed, output=tmp_path / (name + ending), processes=1,
                         dir=next(dirs))

    reader = "_read_csv" if ending == ".csv" else "_read_variables"

    def swap_and_read(path, read=getattr(bw._eddies._catalogs, reader)):
        (tmp_path / f"eddies{ending}").rename(tmp_path / "aside")
        (tmp_path / f"other{ending}").rename(tmp_path / f"eddies{ending}")
        return read(path)

    dirs = (tmp_path / f"job{number}" for number in range(3))
    expected = census(1, "eddies")
    assert not census(2, "other").equals(expected)
    monkeypatch.setattr(bw._eddies._catalogs, reader, swap_and_read)
    assert census(1, "eddies").equals(expected)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a file of another account")
def test_nor_another_accounts_with_the_same_size_and_time(tmp_path, monkeypatch):
    def run_and_give_away(*arguments, run=bw._eddies._census._run, **keywords):
        outcome = run(*arguments, **keywords)
        os.chown("eddies.csv", 65534, -1)
        return outcome

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(bw._eddies._census, "_run", run_and_give_away)
    with pytest.raises(bw.JobFailed, match="has been replaced"):
        bw.census(synthetic=(1, 1, 64, 64), output="eddies.csv", processes=1, dir="job")
