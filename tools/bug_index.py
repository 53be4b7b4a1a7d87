#!/usr/bin/env python3
"""Writes journal/bugs/README.md from the pages beside it."""
import collections
import pathlib
import re
import sys

ROOT = pathlib.Path(__file__).resolve().parent.parent
PAGES = ROOT / "journal/bugs"
HEAD = re.compile(r"# (?P<title>.+)\n\nGroup: (?P<group>\w+)\. Kind: (?P<kind>[^.]+)\. "
                  r"Rank: (?P<rank>\d)\. State: (?P<state>fixed|open|no fix is possible)\b")

STATES = ["open", "no fix is possible", "fixed"]

# Each group, and the rule that its bugs lacked.
RULES = {
    "commits": "A replica counts only on evidence, and a job is done only when its own output is published",
    "input": "Missing or changed input is never taken for data",
    "output": "A file is replaced only if a job wrote it, and all outputs are published or none",
    "identity": "A job resumes only on its own commit, and what cannot be compared is not assumed equal",
    "scripts": "A program is stopped and resumed as a whole, also under Slurm",
    "security": "No other account, and no input file, runs code as the user",
    "progress": "After any fault a job goes on, pauses and says why, or fails",
    "library": "The answer is the analyst's own: states, masks, axes and random numbers",
    "base": "Others",
}

INTRODUCTION = """# The bugs

There is one page for each bug that was found in c3405da or since: who found it, how it showed, its cause, the fix or
the attempts that failed, its test, what a reviewer tried against the fix, and the cost. Rank 1 is the worst, by harm
and by how likely a user is to meet it.
The open ones are the [known issues](../../docs/known-issues.md#open-bugs).
Where no fix is possible, the page has the proof, and the bug is
one of the [limits](../../docs/known-issues.md). `tools/bug_index.py` writes this page.
"""


def read(page):
    head = HEAD.match(page.read_text())
    if not head or head["group"] not in RULES:
        sys.exit(f"{page} does not begin like the other pages")
    return dict(head.groupdict(), name=page.name)


def main():
    bugs = [read(page) for page in sorted(PAGES.glob("*.md")) if page.name != "README.md"]
    bugs.sort(key=lambda bug: (STATES.index(bug["state"]), bug["rank"]))
    states = collections.Counter(bug["state"] for bug in bugs)
    lines = [INTRODUCTION, f"Of {len(bugs)} bugs, {states['fixed']} are fixed and {states['open']} are open. "
                           f"For {states['no fix is possible']}, no fix is possible."]
    for group, rule in RULES.items():
        lines += ["", f"## {rule}", "", "| bug | kind | rank | state |", "| --- | --- | --- | --- |"]
        lines += ["| [{title}]({name}) | {kind} | {rank} | {state} |".format(**bug)
                  for bug in bugs if bug["group"] == group]
    (PAGES / "README.md").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
