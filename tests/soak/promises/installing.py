"""Checks promise 134 on a fresh clone of HEAD. It needs root and Debian's mirrors, so it is no scene of the campaign.

Each part notes what it saw in the record, and rules.py judges that. The parts may be run at different times, with one
--record. The status is 1 if the promise was broken, 2 if a part is still to be run or a doctored record was accepted,
and otherwise 0.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

import rules

ROOT = Path(__file__).resolve().parents[3]
ANALYST = 4242  # as in tests/installing/make_root.sh


def run(*command, **options):
    """Its status, and what it printed to either stream, which is shown as well."""
    process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                               stderr=subprocess.STDOUT, text=True, errors="replace", **options)
    said = [print(line, end="", flush=True) or line for line in process.stdout]
    return process.wait(), "".join(said)


def outcomes_of(clone, *command):
    """Of the tests that the command runs. A test that was skipped has not passed."""
    report = clone / "report.xml"
    status, _ = run(*command, cwd=clone, env=os.environ | {"PYTEST_ADDOPTS": f"--junitxml={report}"})
    cases = list(ElementTree.parse(report).iter("testcase")) if report.exists() else []
    return {"status": status, "passed": sorted({one.get("name").partition("[")[0] for one in cases if not len(one)}),
            "others": [one.get("name") for one in cases if len(one)], "count": len(cases)}


def named_in(said):
    lists = re.findall(r"^(?:Installing these|INSTALL_PACKAGES is no).*\n((?:    .*\n)+)", said, re.MULTILINE)
    return sorted(set("".join(lists).split()))


def demo(clone, options):
    """As an ordinary user with sudo, on a Debian that has only apt and make."""
    subprocess.run([clone / "tests/installing/make_root.sh", clone.parent / "work", "fresh"], check=True)
    root = clone.parent / "work/roots/fresh"
    subprocess.run(["chown", "-hR", f"{ANALYST}:{ANALYST}", clone], check=True)

    def inside(*command):
        return run(ROOT / "tests/installing/enter.sh", root, clone, ANALYST, "env", "HOME=/home/analyst",
                   f"JOBS={os.environ.get('JOBS', os.cpu_count())}", *command,
                   env={"PATH": "/usr/bin:/usr/sbin:/bin:/sbin"})

    def asked_for():
        return set(inside("apt-mark", "showmanual")[1].split())

    had_compiler, before = os.path.lexists(root / "usr/bin/c++"), asked_for()
    status, said = inside("make", "demo")
    installed, catalogs = sorted(asked_for() - before), sorted(clone.glob("build/demo/*.csv"))
    # This is all that `make test` installs, and the first thing that it does.
    declined = inside("make", "INSTALL_PACKAGES=no", "test-packages")[1]
    return {"status": status, "had_compiler": had_compiler, "named": named_in(said), "installed": installed,
            "first_line": said.partition("\n")[0], "named_for_tests": named_in(declined),
            "installed_though_declined": sorted(asked_for() - before - set(installed)),
            "catalogs": len(catalogs), "versions": len({path.read_bytes() for path in catalogs}),
            "has_map": (clone / "build/demo/map.png").exists()}


def parts(clone, options):
    return outcomes_of(clone, "/usr/bin/python3", "-m", "pytest", "-q", "tests/installing/test_parts.py")


def wheel(clone, options):
    if not options.wheel:
        return outcomes_of(clone, "make", "test-wheel")
    (clone / "dist").mkdir()
    shutil.copy(options.wheel, clone / "dist")
    return outcomes_of(clone, "/usr/bin/python3", "-m", "pytest", "-q", "tests/installing/test_wheel.py", "-knewest")


def test(clone, options):
    status, said = run("make", "test", cwd=clone)
    return {"status": status, "last_line": said.strip().rpartition("\n")[2]}


PARTS = {"demo": (demo, "make demo"), "parts": (parts, "builds that lack a part"), "wheel": (wheel, "the wheel"),
         "test": (test, "make test")}


def judge(events):
    """The verdict, and why."""
    breaches = [text for number, text in rules.check(events) if number == 134]
    absent = [name for name, (_, rule) in PARTS.items() if rule not in {event["rule"] for event in events}]
    if breaches:
        return "broken", "\n".join(breaches)
    return ("not checked", f"these parts have not run: {' '.join(absent)}") if absent else ("kept", "all parts ran")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=list(PARTS), help=f"of {', '.join(PARTS)}; all by default")
    parser.add_argument("--record", type=Path, required=True, help="a file, to which a line is added for each part")
    parser.add_argument("--wheel", type=Path, help="one that was built from HEAD, to try on Debian 13 alone")
    options = parser.parse_args()
    commit = subprocess.check_output(["git", "-C", ROOT, "rev-parse", "HEAD"], text=True).strip()
    for function, rule in [PARTS[name] for name in options.parts]:
        with tempfile.TemporaryDirectory(prefix="blockwork-installing-") as folder:
            os.chmod(folder, 0o755)
            subprocess.run(["git", "clone", "-q", "--no-hardlinks", ROOT, clone := Path(folder, "clone")], check=True)
            subprocess.run(["git", "-C", clone, "checkout", "-q", commit], check=True)
            event = {"kind": "saw", "rule": rule, "commit": commit, "facts": function(clone, options)}
        with options.record.open("a") as record:
            print(json.dumps(event), file=record)
    events = list(map(json.loads, options.record.read_text().splitlines()))
    (verdict, why), doctored = judge(events), rules.try_doctored(events)
    print(f"promise 134 at {', '.join(sorted({event['commit'][:8] for event in events}))}: {verdict}; {why}")
    print(f"{sum(doctored.values())} of {len(doctored)} kinds of doctored record were rejected")
    return 1 if verdict == "broken" else 0 if verdict == "kept" and all(doctored.values()) else 2


if __name__ == "__main__":
    sys.exit(main())
