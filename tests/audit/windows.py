"""Windows, merges along axes and the table, from the histories of `audit_job ... windows`. See lineage.py."""

import collections
import re

import lineage

SHAPE = (3, 5)  # of the blocks in one row of a window
CELLS_IN_A_BLOCK = 2
MAX_TABLE_ROWS = 8
AXES_OF = {"take-row": {1, 2}, "take-plane": {0, 2}, "take-column": {0}}
WINDOW = "work bounds emit talk hear give-row take-row give-plane take-plane give-column %semit "


def position(block):
    row, rest = divmod(block, SHAPE[0] * SHAPE[1])
    return row, *divmod(rest, SHAPE[1])


def window_count(record):
    return int(record.job["arguments"][0])


def group_of(record, block, step):
    """In the declared order."""
    def key(one):
        return [index for axis, index in enumerate(position(one)) if axis not in AXES_OF[step]]

    return [other for other in lineage.order_of(record) if key(other) == key(block)]


def check_complete(record, surviving):
    """Only the first block of a column is given its result."""
    for block, history in surviving.items():
        window = WINDOW % ("take-column " * (group_of(record, block, "take-column")[0] == block))
        plan = re.compile(f"load ({window}){{{window_count(record)}}}offer-last ")
        if lineage.answers(record) and not plan.fullmatch("".join(f"{entry['step']} " for entry in history)):
            yield f"the answer does not rest on block {block} having gone through every window once"


def check_bounds(record):
    """Even in work that was thrown away later. The last row of the last window has no cells."""
    rows = position(record.blocks)[0]
    for entry in (entry for entry in record.entries if entry["step"] == "bounds"):
        window, (row, y, x) = entry["iteration"] - 1, position(entry["block"])
        row += window * rows
        cells = [CELLS_IN_A_BLOCK, row * CELLS_IN_A_BLOCK, y, x] if row < window_count(record) * rows - 1 else [0]
        if entry["rows"] != [[window, *cells]]:
            yield f"a block was given the cells of another window: {entry}"


def check_group_merges(record, surviving):
    groups = {(block, step): group_of(record, block, step) for block in range(record.blocks) for step in AXES_OF}
    entries = [entry for history in surviving.values() for entry in history]
    given = {(entry["step"].replace("give", "take"), entry["iteration"], entry["block"]): entry["rows"][0]
             for entry in entries if entry["step"].startswith("give")}
    for entry in (entry for entry in entries if entry["step"] in AXES_OF):
        group = groups[entry["block"], entry["step"]]
        if entry["rows"] != [given.get((entry["step"], entry["iteration"], block)) for block in group]:
            yield f"a merge along axes did not give what its group offered in that window: {entry}"
    for entry in (entry for entry in record.entries if entry["step"] in AXES_OF):  # even work that was thrown away
        if [row[0] for row in entry["rows"]] != groups[entry["block"], entry["step"]]:
            yield f"a merge along axes did not give its group's blocks once and in order: {entry}"


def check_table(record, path):
    """It holds the rows of the histories that the answer came from, and none of any work that was thrown away."""
    surviving, steps = lineage.surviving(record), collections.defaultdict(list)
    for block in lineage.order_of(record):
        for step, entry in enumerate(entry for entry in surviving[block] if entry["step"] == "emit"):
            word = entry["rows"][0][1] >> 2
            steps[step] += [f"{block},{word + i}\n" for i in range(word % MAX_TABLE_ROWS)]
    expected = ["block,word\n", *(line for step in sorted(steps) for line in steps[step])]
    if (lines := path.read_text(errors="replace").splitlines(keepends=True)) != expected:
        yield (f"the table is not each block's rows once and in order: {path.name} has {len(lines)} lines of "
               f"{len(expected)}, and {len(set(lines) - set(expected))} that do not belong")
