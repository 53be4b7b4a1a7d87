"""Jobs whose callbacks read an undeclared file have one fingerprint. A resume that skips one confuses none."""

import textwrap
from pathlib import Path

import pytest
from harness import blockwork
from stopped_job import JOB, Stopped
from test_resuming_series import fail_here, in_the_folder_of_the_jobs  # noqa: F401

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
}
TAKEN_FOR_ANOTHER = pytest.mark.known_issue("a-resume-takes-a-job-of-some-loops-for-another")


def check_resume(script, last, options=("--dir", "job1")):
    fail_here(MODEL.replace("LAST", str(last)) + script, *options)
    resumed = blockwork("resume job1 --unchanged")
    assert (resumed.stdout, Path("computed").read_text()) == ("23", "123"), resumed.stderr


@pytest.mark.parametrize("row, last", [*((row, 1) for row in SCRIPTS), ("for", 2), ("for", 3), ("map", 3)])
def test_each_job_gets_its_own_result_and_is_computed_once(row, last):
    check_resume(SCRIPTS[row], last)


@pytest.mark.parametrize("loop", [
    "left = dict.fromkeys(left)\nwhile left:\n    model(min(left))\n    del left[min(left)]",
    "left = list(left)\nwhile left:\n    model(left.pop(0))",
    "left = list(left)\nwhile left:\n    member = left.pop(0)\n    model(member)",
    "left = dict.fromkeys(left)\nwhile left:\n    del left[member := min(left)]\n    model(member)",
    "count, is_well = len(left), True\nwhile count > 0 and is_well:\n    model(left[-count])\n    count -= 1",
    "count = len(left)\nwhile 0 < count:\n    model(left[-count])\n    count = count - 1",
    "count = len(left)\nwhile count > 0:\n    model(left[-count])\n    count -= 1"])
def test_no_results_are_shifted_if_the_last_job_is_dropped(loop):
    fail_here(MODEL.replace("LAST", "3") + "left = range(1, 5 - first)\n" + loop, "--dir", "job")
    assert blockwork("resume job --unchanged").stdout == "12"


@pytest.mark.parametrize("body", [
    "model(left.pop(0))", "member = left.pop(0); model(member)",
    pytest.param("member, *left = left; model(member)", marks=TAKEN_FOR_ANOTHER)])
def test_a_job_of_a_while_loop_is_known_although_an_earlier_one_is_skipped(body):
    check_resume(f"left = list(range(first, 4))\nwhile left:\n    {body}", 3)


@pytest.mark.parametrize("table, note, member", [
    ("pandas.DataFrame", ".loc[at, 'began'] = pandas.Timestamp.now()", ".member[at]"),
    ("list", "[at]['began'] = time.perf_counter()", "[at]['member']"),
    pytest.param("pandas.DataFrame", ".loc[at, 'attempts'] = first", ".member[at]", marks=TAKEN_FOR_ANOTHER)])
def test_a_start_that_is_noted_in_a_row_makes_no_job_another(table, note, member):
    fail_here(MODEL.replace("LAST", "2") + f"import pandas, time\nruns = {table}([dict(member=1), dict(member=2)])\n"
              f"for at in range(len(runs)):\n    runs{note}\n    model(int(runs{member}))", "--dir", "job")
    assert (blockwork("resume job --unchanged").stdout, Path("computed").read_text()) == ("12", "12")


@TAKEN_FOR_ANOTHER
def test_nor_do_timings_in_a_list_that_the_condition_names():
    fail_here(MODEL.replace("LAST", "2") + "import random\ntook = []\nwhile len(took) < 2:\n"
              "    model(len(took) + 1)\n    took.append(random.random())", "--dir", "job")
    assert (blockwork("resume job --unchanged").stdout, Path("computed").read_text()) == ("12", "12")


def test_timings_among_the_arguments_make_no_job_another():
    check_resume("import random\ndef step(given): model(given['member'])\n"
                 "list(map(step, [dict(member=one, seconds=random.random()) for one in range(first, 4)]))", 3)


def test_so_it_is_if_the_code_names_a_directory_for_each():
    check_resume("for member in range(first, 4):\n    model(member, dir=f'job{member}')", 1, options=())


@pytest.mark.known_issue("jobs-with-one-fingerprint-are-confused-if-one-is-skipped")
def test_so_does_one_whose_loop_does_not_show_its_turn():
    check_resume("def is_left():\n    return first < 4\nwhile is_left():\n    model(first)\n    first += 1", 1)


@pytest.mark.known_issue("jobs-with-one-fingerprint-are-confused-if-one-is-skipped")
@pytest.mark.parametrize("loop", [
    "count = len(left)\nfor at in range(count):\n    model(left[at])",
    "left = left[:, None]\nfor at in range(len(left)):\n    model(left[at, 0])",
    "while len(left):\n    model(left[0])\n    left = left[1:]",
    "import pandas\nleft = pandas.DataFrame({'name': 'a'}, left)\nfor at in range(len(left)): model(left.index[at])",
    "left = dict(enumerate(left))\nfor at in range(len(left)):\n    model(left[at])",
    "class Run:\n    def __init__(self, member): model(member)\nlist(map(Run, left))",
    "min(left, key=lambda member: model(member) or 0)",
    "list(map(lambda given: model(int(given['kappa'])), [dict(kappa=float(one)) for one in left]))"])
def test_so_do_those_of_other_plain_loops(loop):
    check_resume("import numpy\nleft = numpy.arange(first, 4)\n" + loop, 1)


@pytest.mark.known_issue("jobs-with-one-fingerprint-are-confused-if-one-is-skipped")
def test_so_does_a_new_member_that_a_loop_over_indexes_pops():
    fail_here(MODEL.replace("LAST", "1") + "left = [first, 3]\nfor at in range(len(left)):\n    model(left.pop(0))",
              "--dir", "job")
    assert blockwork("resume job --unchanged").stdout == "23"


def test_a_commit_from_another_line_is_used_only_on_the_word(tmp_path):
    head, last = JOB.format("value = lambda: 1").replace('dir="job", ', "").rstrip().rsplit("\n", 1)
    job = Stopped(tmp_path / "own", "", {"job.py": "import sys\nsys.argv += ['--dir', 'job']\n"
                                         f"{head}\nif setting == 1:\n    {last}\n{last}"})
    job.change({"setting.json": "2"})
    assert "the line that launches it" in job.refusal("--unchanged")
    assert job.answer("--unchanged", "--any-order") == 11


def test_a_commit_from_another_turn_of_a_loop_is_used_only_on_the_word(tmp_path):
    head, body = JOB.format("value = lambda: 1").split("job = bw.Job", 1)
    script = head + "for member in [setting]:\n" + textwrap.indent("job = bw.Job" + body, "    ")
    job = Stopped(tmp_path / "own", "", {"job.py": "import sys\nsys.argv += ['--dir', 'job']\n"
                                         + script.replace('dir="job", ', "")})
    job.change({"setting.json": "2"})
    assert "`member`" in (refusal := job.refusal("--unchanged")) and "--unchanged --any-order" in refusal
    assert job.answer("--unchanged", "--any-order") == 11


def test_a_script_that_enters_a_new_folder_in_each_run_is_resumed():
    fail_here("""
        import tempfile
        with contextlib.chdir(tempfile.mkdtemp(prefix="run", dir=".")):
            print(float(bw.apply(lambda cells: 2 * cells, sst).sum()))
        fail_once()
    """, "--dir", Path("job").absolute())
    assert blockwork("resume job --unchanged").stdout == "18.0\n"


@pytest.mark.known_issue("a-call-on-variables-in-the-order-of-a-set-is-not-resumed")
def test_so_is_a_call_on_variables_in_another_order(monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    fail_here("""
        names = set("abcdefghijklmnop")
        print(float(bw.reduce(xr.Dataset({name: sst * ord(name) for name in sorted(names)})[list(names)], "sum").d))
        fail_once()
    """, "--dir", "job")
    assert blockwork("resume job --any-order").stdout == "900.0\n"
