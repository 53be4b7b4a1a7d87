import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def test_the_first_job_is_the_example():
    (shown,) = re.findall(r"```cpp\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    assert shown == (ROOT / "examples/first_job.cpp").read_text()
    assert shown.count("\n") <= 25
