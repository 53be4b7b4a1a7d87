"""Jobs whose callbacks read an undeclared file have one fingerprint. A resume that skips one confuses none."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, blockwork
from test_resuming_series import HEAD, fail_here, in_the_folder_of_the_jobs  # noqa: F401

import blockwork as bw

MODEL = """
def model(member, **options):
    pathlib.Path("namelist").write_text(str(member))
    job = bw.Job(blocks=1)
    job.load(lambda: int(pathlib.Path("namelist").read_text()), rereadable=True)
    job.each(lambda state: print(state, end="", file=open("computed", "a"), flush=True))
    read = job.merge(int, max)
    print(job.run(**options).get(read), end="")
    if member == LAST:
        fail_once()

first = 2 if os.path.exists("mended") else 1
"""
NAMED = MODEL.replace("    job.load", "    job.name(member)\n    job.load")
SCRIPTS = {
    "for": "for count, member in enumerate(range(first, 4)):\n    model(member)",
    "while": "while first < 4:\n    model(first)\n    first += 1",
    "a comprehension": "[model(one['member']) for one in [dict(member=member) for member in range(first, 4)]]",
    "map": "list(map(model, range(first, 4)))",
    "an executor": "import concurrent.futures\nfor member in range(first, 4):\n"
                   "    with concurrent.futures.ThreadPoolExecutor() as threads:\n"
                   "        threads.submit(model, member).result()",
    "indexes": "left = range(first, 4)\nfor at in range(len(left)):\n    model(left[at])",
    "rows": "import pandas\nleft = pandas.DataFrame({'member': range(first, 4), 'name': 'a'})\n"
            "for at in range(len(left)):\n    model(left.member[at])",
    "a deque": "import collections\nleft = collections.deque(range(first, 4))\nwhile left:\n    model(left.popleft())",
    "a walrus": "left = iter(range(first, 4))\nwhile member := str(next(left, '')):\n    model(int(member))",
    "while True": "left = list(range(first, 4))\nwhile True:\n    model(left.pop(0))\n    if not left:\n        break",
    "a list that holds itself": "for one in [[member] for member in range(first, 4)]:\n"
                                "    one.append(one)\n    model(one[0])",
    "no loop": "if first == 1:\n    model(1)\nmodel(2)\nmodel(3)",
    "a condition that shows no turn": "def is_left():\n    return first < 4\n"
                                      "while is_left():\n    model(first)\n    first += 1",
    **{row: "import numpy\nleft = numpy.arange(first, 4)\n" + loop for row, loop in {
        "a count": "count = len(left)\nfor at in range(count):\n    model(left[at])",
        "rows of an array": "left = left[:, None]\nfor at in range(len(left)):\n    model(left[at, 0])",
        "a length": "while len(left):\n    model(left[0])\n    left = left[1:]",
        "an index": "import pandas\nleft = pandas.DataFrame({'name': 'a'}, left)\n"
                    "for at in range(len(left)): model(left.index[at])",
        "a dict by number": "left = dict(enumerate(left))\nfor at in range(len(left)):\n    model(left[at])",
        "a class": "class Run:\n    def __init__(self, member): model(member)\nlist(map(Run, left))",
        "a key": "min(left, key=lambda member: model(member) or 0)",
        "dicts of floats": "list(map(lambda given: model(int(given['kappa'])), "
                           "[dict(kappa=float(one)) for one in left]))"}.items()},
}


def check_resume(script, last, options=("--dir", "job1"), model=NAMED):
    fail_here(model.replace("LAST", str(last)) + script, *options)
    resumed = blockwork("resume job1 --unchanged")
    assert (resumed.stdout, Path("computed").read_text()) == ("23", "123"), resumed.stderr


@pytest.mark.parametrize("row, last", [*((row, 1) for row in SCRIPTS), ("for", 2), ("for", 3), ("map", 3)])
def test_each_job_gets_its_own_result_and_is_computed_once(row, last):
    check_resume(SCRIPTS[row], last)


@pytest.mark.parametrize("row", ["for", "a condition that shows no turn"])
def test_without_names_the_resume_is_refused_and_the_first_remedy_works(row):
    fail_here(MODEL.replace("LAST", "1") + SCRIPTS[row], "--dir", "job")
    for words in "", "--unchanged", "--unchanged --any-order":
        refused = blockwork("resume job", words)
        assert (refused.returncode, refused.stdout) == (2, ""), refused.stderr
        assert re.search("no name.*--from-start.* --unchanged --same-jobs", refused.stderr)
    assert blockwork("resume job --from-start").stdout == "23"


@pytest.mark.parametrize("loop", [
    "left = dict.fromkeys(left)\nwhile left:\n    model(min(left))\n    del left[min(left)]",
    "left = list(left)\nwhile left:\n    model(left.pop(0))",
    "left = list(left)\nwhile left:\n    member = left.pop(0)\n    model(member)",
    "left = dict.fromkeys(left)\nwhile left:\n    del left[member := min(left)]\n    model(member)",
    "count, is_well = len(left), True\nwhile count > 0 and is_well:\n    model(left[-count])\n    count -= 1",
    "count = len(left)\nwhile 0 < count:\n    model(left[-count])\n    count = count - 1",
    "count = len(left)\nwhile count > 0:\n    model(left[-count])\n    count -= 1"])
def test_no_results_are_shifted_if_the_last_job_is_dropped(loop):
    fail_here(NAMED.replace("LAST", "3") + "left = range(1, 5 - first)\n" + loop, "--dir", "job")
    assert blockwork("resume job --unchanged").stdout == "12"


@pytest.mark.parametrize("body", [
    "model(left.pop(0))", "member = left.pop(0); model(member)",
    "member, *left = left; model(member)"])
def test_a_job_of_a_while_loop_is_known_although_an_earlier_one_is_skipped(body):
    check_resume(f"left = list(range(first, 4))\nwhile left:\n    {body}", 3)


@pytest.mark.parametrize("model, word", [(NAMED, ""), (MODEL, "--same-jobs")], ids=["by name", "on the word"])
@pytest.mark.parametrize("loop", [
    *(f"import pandas, time\nruns = {table}([dict(member=1), dict(member=2)])\n"
      f"for at in range(len(runs)):\n    runs{note}\n    model(int(runs{member}))" for table, note, member in [
          ("pandas.DataFrame", ".loc[at, 'began'] = pandas.Timestamp.now()", ".member[at]"),
          ("list", "[at]['began'] = time.perf_counter()", "[at]['member']"),
          ("pandas.DataFrame", ".loc[at, 'attempts'] = first", ".member[at]")]),
    "import random\ntook = []\nwhile len(took) < 2:\n    model(len(took) + 1)\n    took.append(random.random())"])
def test_what_a_loop_notes_in_each_run_makes_no_job_another(loop, model, word):
    fail_here(model.replace("LAST", "2") + loop, "--dir", "job")
    assert (blockwork("resume job --unchanged", word).stdout, Path("computed").read_text()) == ("12", "12")


def test_timings_among_the_arguments_make_no_job_another():
    check_resume("import random\ndef step(given): model(given['member'])\n"
                 "list(map(step, [dict(member=one, seconds=random.random()) for one in range(first, 4)]))", 3)


def test_a_directory_that_the_code_gives_to_each_job_is_a_name():
    check_resume("for member in range(first, 4):\n    model(member, dir=f'job{member}')", 2, options=(), model=MODEL)


def test_but_not_one_that_it_gives_to_several():
    fail_here(MODEL.replace("LAST", "2") + "import shutil\nfor member in 1, 2:\n"
              "    model(member, dir='job')\n    shutil.rmtree('job')")
    for _ in range(2):
        refused = blockwork("resume job --unchanged")
        assert (refused.returncode, refused.stdout) == (2, "") and "no name" in refused.stderr, refused.stderr


@pytest.mark.parametrize("left, printed, computed", [("[first, 3]", "23", "132"),
                                                     ("[1, 3][::3 - 2 * first]", "31", "13")])
def test_members_may_be_new_or_come_in_another_order(left, printed, computed):
    fail_here(NAMED.replace("LAST", "3") + f"left = {left}\nfor at in range(len(left)):\n    model(left.pop(0))",
              "--dir", "job")
    assert (blockwork("resume job --unchanged").stdout, Path("computed").read_text()) == (printed, computed)


@pytest.mark.parametrize("started_again, computed", [("3", "12312"), ("2", "1221")])
def test_a_new_start_covers_the_named_jobs_that_it_has_not_come_to(started_again, computed):
    fail_here(NAMED.replace("LAST", "2") + "for member in os.environ.get('MEMBERS', '12'):\n    model(int(member))",
              "--dir", "job")
    for members, word in (started_again, "--from-start"), ("12", "--unchanged"):
        assert blockwork("resume job", word, env=os.environ | {"MEMBERS": members}).stdout == members
    assert Path("computed").read_text() == computed


def test_a_name_does_not_overrule_the_fingerprint():
    fail_here(NAMED.replace("LAST", "1").replace("job.load", "job.add_to_fingerprint(str(first))\n    job.load")
              + "model(1)", "--dir", "job")
    refused = blockwork("resume job --unchanged --same-jobs --any-order")
    assert (refused.returncode, refused.stdout) == (2, "") and "another program" in refused.stderr


def run_script(body):
    Path("script.py").write_text(HEAD + body)
    return subprocess.run([sys.executable, "script.py", "--processes", "1"], capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


def test_a_repeated_name_is_refused():
    done = run_script(NAMED.replace("LAST", "0") + "model(1)\nmodel(1)")
    assert (done.returncode, done.stdout) == (2, "1") and "named '1'" in done.stderr, done.stderr


def test_but_a_job_that_has_failed_may_be_tried_again():
    done = run_script("""for divisor in 0, 2:
        job = bw.Job(blocks=1)
        job.name("halving")
        job.load(lambda: 8 // divisor)
        half = job.merge(int, max)
        with contextlib.suppress(bw.JobFailed):
            print(job.run().get(half))""")
    assert (done.returncode, done.stdout) == (0, "4\n"), done.stderr


@pytest.mark.parametrize("name", ["", None, 1.5, ["a"]])
def test_a_name_is_a_text(name):
    with pytest.raises(bw.BadInput, match="name is a text"):
        bw.Job(blocks=1).name(name)


@pytest.mark.parametrize("keyword, resumed", [("name=f'member {member}'", (0, "18\n27\n")), ("", (2, ""))])
def test_a_call_of_the_library_takes_a_name(keyword, resumed):
    fail_here(f"""
        scaled = lambda cells: cells * int(pathlib.Path("namelist").read_text())
        for member in (2, 3) if os.path.exists("mended") else (1, 2):
            pathlib.Path("namelist").write_text(str(member))
            print(int(bw.apply(scaled, sst, {keyword}).sum()))
        fail_once()
    """, "--dir", "job")
    done = blockwork("resume job --unchanged")
    assert (done.returncode, done.stdout) == resumed, done.stderr


def test_closed_calls_need_no_name_no_seed_and_no_word(monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    fail_here("""
        for gain in (2, 3) if os.path.exists("mended") else (1, 2):
            print(int(bw.reduce((sst.chunk() * gain).expand_dims([*"abcde"]), "sum", dim={"time", *"abcde"})))
        fail_once()
    """, "--dir", "job")
    assert blockwork("resume job").stdout == "18\n27\n" and not Path("job/job-4").exists()


@pytest.mark.parametrize("seed, words", [("0", "--unchanged --same-jobs"),
                                         ("random", "--unchanged --same-jobs --any-order")])
def test_one_refusal_lists_all_words_and_each_is_needed(monkeypatch, seed, words):
    def refusal(*given):
        refused = blockwork("resume job", *given)
        assert (refused.returncode, refused.stdout) == (2, ""), refused.stderr
        return refused.stderr

    monkeypatch.setenv("PYTHONHASHSEED", seed)
    fail_here(MODEL.replace("LAST", "1") + "model(1)", "--dir", "job")
    assert re.search(f"--from-start.*resume \\S+ {words}\\. ", first := refusal()), first
    for word in words.split():
        assert f"{word} is your word that" in first and f"{word} is your word that" in refusal(words.replace(word, ""))
    assert (blockwork("resume job", words).stdout, Path("computed").read_text()) == ("1", "1")


def test_a_script_that_enters_a_new_folder_in_each_run_is_resumed():
    fail_here("""
        import tempfile
        with contextlib.chdir(tempfile.mkdtemp(prefix="run", dir=".")):
            print(float(bw.apply(lambda cells: 2 * cells, sst, name="doubled").sum()))
        fail_once()
    """, "--dir", Path("job").absolute())
    assert blockwork("resume job --unchanged").stdout == "18.0\n"


def test_so_is_a_call_on_variables_in_the_order_of_a_set_under_a_seed(monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "7")
    fail_here("""
        names = set("abcdefghijklmnop")
        print(float(bw.reduce(xr.Dataset({name: sst * ord(name) for name in sorted(names)})[list(names)], "sum").d))
        fail_once()
    """, "--dir", "job")
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    assert blockwork("resume job").stdout == "900.0\n"
