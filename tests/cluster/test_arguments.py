"""A number on a command line means what it seems to, or is refused."""

import subprocess

import pytest
from harness import BLOCKWORK, blockwork
from oceans import checked_census, swirls

pytestmark = pytest.mark.sanitized

CENSUS = "census --synthetic 1,1,9,9 -o c.csv"


@pytest.mark.parametrize("options", ["--smooth 010", "--min-cells 010", "--smooth 08"])
def test_leading_zeros_do_not_make_a_number_octal(jobs, options):
    assert checked_census(jobs, swirls((2, 1, 60, 90)), options)


@pytest.mark.parametrize("command, value", [
    *((f"{CENSUS} {option}", "")  # as from a variable that a script left unset
      for option in ["--smooth", "--sigma", "--threshold", "--min-cells", "--seed"]),
    (f"{CENSUS} --min-cells", "99999999999999999999"),
    ("synth 1,1,9,9 -o s.nc --seed", "-1"),
    ("drill --rounds", ""),
    ("plan --blocks 8 --result-bytes", "-1"),
    ("plan --blocks 8 --growth", "nan"),
])
def test_what_is_no_such_number_is_refused(tmp_path, command, value):
    done = subprocess.run([BLOCKWORK, *command.split(), value], cwd=tmp_path, capture_output=True,
                          text=True)
    assert done.returncode == 2 and f"{command.split()[-1]}: '{value}' is not" in done.stderr


@pytest.mark.parametrize("command", "census synth drill status report resume restart plan node "
                                    "slurm secret".split())
def test_every_command_has_help(command):
    done = blockwork(command, "--help")
    assert done.returncode == 0 and f"Usage: blockwork {command}" in done.stdout
    assert ("Run options:" in done.stdout) == (command in ["census", "drill"])
