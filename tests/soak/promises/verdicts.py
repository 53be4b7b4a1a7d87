"""Gives each promise its verdict. One is kept only if the campaign counted something that puts it to the test."""

import re

from machines import ROOT

# What must have been counted, and the promises that it tries.
TRIED_BY = {
    "trials: recording": [1, 4, 6, 8, 13, 14, 15, 16, 17, 18, 21, 27, 33, 35, 51, 53, 70, 71, 72, 73, 107, 122],
    "outputs seen": [75, 76, 77, 79, 81, 126],
    "searches of all disks": [2, 3, 10, 28, 29],
    "pauses compared": [5, 56, 57],
    "logged: replay": [12, 22],
    "logged: duplicate": [159],
    "fault: burst": [27, 57],
    "trials: several jobs": [55],
    "trials: census": [93, 127],
    "trials: library": [95, 96, 97],
    "faults beyond 32 machines": [44],
    "faults on: peer": [46],
    "faults on: writer": [78],
    "faults timed by an event": [47],
    "fault: kill": [7, 36],
    "fault: pause": [37],
    "fault: kill_worker": [38],
    "fault: old_disk": [9, 30],
    "fault: full_disk": [31, 32],
    "fault: kill_and_move_to_other_hosts": [34],
    "fault: turnover": [34],
    "fault: turnover_in_an_outage": [34],
    "fault: turnover_with_notice": [34, 60],
    "fault: split": [39],
    "fault: cut_large_packets": [40],
    "fault: cut_udp": [43],
    "fault: notice_to_several": [60],
    "fault: notice_cut_short": [60],
    "fault: sigterm_everything": [60, 61],
    "fault: cut_from_ledger": [64, 69],
    "fault: kill_own_etcd_member": [67],
    "fault: late_requests": [65, 85],
    "step: after the user edited the output": [11, 82],
    "step: after the input changed": [88],
    "step: on a used ledger": [92],
    "step: on a ledger that has gone back": [66],
    "step: after a restart": [58],
    "step: once the stores have room": [59],
    "step: after --from-start": [62],
}


def report(counts, broken):
    promises = map(int, re.findall(r"^\| (\d+) \|", (ROOT / "docs/promise-list.md").read_text(), re.MULTILINE))
    tried = {number for name, numbers in TRIED_BY.items() if counts[name] for number in numbers}
    verdicts = {"broken": [], "kept": [], "not checked": []}
    for number in promises:
        is_tried = number in tried or counts[f"direct trials of promise {number}"]
        verdicts["broken" if number in broken else "kept" if is_tried else "not checked"].append(str(number))
    return "\n".join(f"{verdict} ({len(numbers)}): {', '.join(numbers)}" for verdict, numbers in verdicts.items())
