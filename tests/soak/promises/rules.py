"""Judges what scenes.py saw. It imports nothing of Blockwork's.

Each rule has its promises, what must hold of the facts, and false facts with which it must no longer hold.
"""

import zlib
from types import SimpleNamespace

import definitions
import numpy as np

P = 2**31 - 1
RULES = {}


def rule(name, promises, holds, **doctored):
    RULES[name] = promises, holds, doctored


def answer_after(count, turns):
    """Of steered_job.py."""
    def fold(h, value):
        return zlib.crc32(repr((h, value)).encode())

    h = list(range(count))
    for turn in range(turns):
        h = [fold(one, turn) for one in h]
        h = [fold(h[id], [[other, h[other], True] for other in sorted([(id - 1) % count, (id - 7) % count])])
             for id in range(count)]
        a, b = 1, 0
        for factor in (one % (P - 1) + 1 for one in h):
            a, b = a * factor % P, (b * factor + 1) % P
        h = [fold(one, [a, b]) for one in h]
    return [[turns, one] for one in h]


def is_right(it):
    return set(it.statuses) == {0} and it.answers and all(
        len(answer) in [24, 420] and answer == answer_after(len(answer), answer[0][0]) for answer in it.answers)


def names_the_absent(it):
    newest = {id: round for round, id in sorted(map(tuple, sum(it.marks.values(), []))) if round <= it.committed}
    live = {id for name, marks in it.marks.items() if name not in it.dead for round, id in marks
            if round == newest.get(id)}
    named = {id for first, last in it.named for id in range(first, last + 1)}
    return named and named == set(range(24)) - live and sorted(it.held_by) == it.dead


def says_how_it_goes(it):
    now = it.running
    return (now["running"] and now["saving"] and now["unsaved_rounds"] >= 8 and now["unsaved_seconds"] > 0
            and not it.ended["running"] and it.unheard == [["m3"], []] and 0.7 < it.rows / it.seconds < 1.05)


def is_quarantined(it):
    (entry,) = it.listed
    return (entry["name"] == it.machine and "no good" in entry["reason"] and it.alive and not it.ran
            and it.newest_replica >= it.committed - 20 and 0 <= it.lasted - entry["seconds"] + 1 < 6)


def steps_are_right(it):
    return (set(it.statuses) == {0} and it.seen == definitions.steps_after(it.turns) and it.counted == [it.turns]
            and it.first_draws == it.undisturbed_draws and it.distinct > 0.99)


def calls_are_right(it):
    def is_near(seen, wanted):
        return np.allclose(seen, wanted, rtol=1e-9, atol=1e-9, equal_nan=True)

    cells = definitions.field(it.seed)
    return (set(it.statuses) == {0} and it.visits == [1] and it.tracks == definitions.tracks(cells)
            and it.pairs == definitions.persistence(definitions.field(it.seed, levels=4))
            and is_near(it.spread, cells.std(0)) and is_near(it.ends, definitions.positions(it.seed, 60))
            and np.array_equal(it.ends, it.undisturbed_ends, equal_nan=True))


rule("the answer", [], is_right, answers=[[[1, 0]] * 24], statuses=[1])
rule("a pause", [5, 56], names_the_absent, named=[[0, 23]], held_by=[], marks={})
rule("a long pause", [57], lambda it: it.state == "paused" and len(set(it.committed)) == 1 and it.goes_on,
     state="running", committed=[5, None], goes_on=False)
rule("a healed partition", [41], lambda it: not set(it.stayed) & set(it.evicted), evicted=["m0", "m1"])
rule("a takeover", [42], lambda it: it.goes_on and len(set(it.coordinators)) == 2, goes_on=False)
rule("one name twice", [8, 37], lambda it: it.commits > 0, commits=0)
rule("a standby", [45], lambda it: len(set(it.coordinators) & set(it.reserved)) == 2 and len(it.reserved) < 8,
     reserved=[], coordinators=["m0", "m100"])
rule("nobody is evicted", [], lambda it: it.evictions == 0, evictions=1)
# One machine may go before any packet has shown the congestion.
rule("a full link", [48], lambda it: it.evictions <= 1 and it.iterations >= 2, evictions=2, iterations=0)
rule("a slow machine", [111], lambda it: it.blocks[1] < it.blocks[0] and not it.as_straggler,
     blocks=[6, 6], as_straggler=["m1"])
rule("a quarantine", [112, 121], is_quarantined, alive=False, lasted=300, newest_replica=-100, ran=[1], machine="m9")
rule("three silences", [112], lambda it: not it.quarantined, quarantined=["m1"])
rule("a replay", [113], lambda it: it.again == it.lost != [], again=list(range(24)))
rule("a replay beyond the log", [113], lambda it: it.again == list(range(24)), again=[0])
rule("a longer timeout", [114], lambda it: 10.4 < it.waited < 20, waited=1.5)
rule("fixed blocks", [115], lambda it: len(set(it.blocks)) == 1 and len(it.blocks) >= 8 and set(it.sums) == {it.wanted}
     and len(it.schedules) <= 2, blocks=["a", "b"] * 4, sums=[1], schedules=["a"] * 3)
rule("status and report", [121], says_how_it_goes, rows=0, unheard=[[], []], ended={"running": True})
rule("a wait for the ledger", [120], lambda it: (it.waiting, it.workers, it.callbacks) == (4, 0, 0)
     and None not in it.ends and 0 not in it.ends, callbacks=1, ends=[None, 1])
rule("a shared key", [119], lambda it: (it.deleted, it.folders, it.oldest) == ([], 2, ["mine", "kept"]),
     deleted=["record-1"], folders=1, oldest=[])
rule("an attacker", [103], lambda it: it.bytes > 10000 and it.repeated and it.noticed and not it.readable
     and it.stranger == 2, readable=1, stranger=0)
rule("a spoilt piece", [80], lambda it: it.output == "right" or it.output == "absent" and set(it.statuses) <= {1, 2},
     output="wrong")
rule("a requeue", [54], lambda it: it.first_iteration >= max(1, it.committed // 8) and it.outlives_a_node,
     first_iteration=0, outlives_a_node=False)
rule("Slurm's output", [116], lambda it: (it.answers, it.others, it.state, it.report) == (1, 1, "done", 0),
     answers=0, others=0, report=1)
rule("an interrupt", [63], lambda it: it.error == "KeyboardInterrupt" and it.seconds < 5 and not it.left
     and not it.has_output, left=1, has_output=True, seconds=20)
rule("calls in a notebook", [132], lambda it: it.again == 1770 and all(it.same), again=0, same=[False])
rule("inheritance", [25], lambda it: it.blocks == [[0, 10 * id, *it.before] for id in range(6)]
     and (it.own_offset, it.own_reply) == (0, 500), own_offset=1, own_reply=495, blocks=[])
rule("values", [108], lambda it: (it.got, it.nans, it.merged, it.written) == (
    [[3], [0], [1], [2]], [0, 1, 0, 0], [5], [5]) and not any(it.writable), got=[[-1]] * 4, writable=[True], written=[])
rule("mistakes", [98, 109], lambda it: {it.sizes, it.coordinates, it.dimension, it.parameters, it.pool, it.remote,
                                        it.windows, it.persisted} == {"BadInput"} and it.keyword
     and it.throws == "JobFailed" and not it.started, sizes=None, pool="JobFailed", started=True)
rule("a sum of chunks", [], lambda it: it.sum == it.wanted, sum=0)
rule("a stalled reader", [52], lambda it: it.abandoned > 0, abandoned=0)
rule("spilling", [99], lambda it: it.sums[0] == it.sums[1] and it.spilled and it.peak <= it.limit,
     sums=["a", "b"], peak=1000)
rule("a large formula", [131], lambda it: it.maxima == [393, 1593] and max(it.peaks) <= it.limit,
     maxima=[393, 0], peaks=[300, 900])
rule("a refusal of keys", [129], lambda it: (it.status, it.lines) == (2, 1), status=1, lines=5)
rule("a role's keys", [129], lambda it: it.status == 0, status=2)
rule("silent input", [90], lambda it: it.status == 1 and it.seconds < 60 and "old.nc" in it.said
     and it.resumed == [0, True], status=None, said="", resumed=[0, False])
rule("a path that is no file", [124], lambda it: set(it.statuses.values()) <= {1, 2} and all(it.kept),
     statuses={"link": 0}, kept=[False])
rule("a renamed file", [124], lambda it: len(it.sizes) == 1 and it.lasts, sizes=[0, 9], lasts=False)
rule("named directories", [133], lambda it: it.modes == {"new": [0, 0o700], "empty": [0, 0o700], "used": [0, 0o755]}
     and "http:" in it.said, modes={}, said="")
rule("a model's grid", [130], lambda it: it.velocities and it.areas, velocities=False)
rule("what the census says", [130], lambda it: "curvilinear grid" in it.model
     and "gap" in it.gap.replace("gap.", ""), model="", gap="")
rule("through_xarray", [83, 86, 89, 94], lambda it: it.values and all(it.catalogs) and it.replaced == "BadInput"
     and it.lazy, values=False, catalogs=[True, False], replaced=None, lazy=None)
rule("a resumed script", [83, 117], lambda it: it.sums == [28] and it.is_untouched and set(it.statuses) == {0},
     sums=[28, 28], is_untouched=False)
rule("one disk", [31], lambda it: not it.saving, saving=True)
rule("a return to a later job", [51, 55], lambda it: set(it.statuses) == {0} and it.sums == [it.wanted],
     statuses=[2, 2, 2], sums=[])
rule("input that cannot be read again", [29], lambda it: it.iterations <= 1, iterations=9)
rule("an unreliable server", [91], lambda it: set(it.statuses) == {0} and all(it.same), same=[False], statuses=[1])
rule("real files", [93], lambda it: it.statuses == [0, 0], statuses=[0, 1])

# Of clauses.py.
rule("other steps", [15, 17, 18, 21, 23, 107], steps_are_right, seen={}, turns=1, counted=[0, 9], first_draws=[0] * 12,
     distinct=0.5, statuses=[1])
rule("other calls", [18, 95, 97], calls_are_right, visits=[1, 2], tracks=[], pairs=[], spread=0, ends=0,
     undisturbed_ends=0, statuses=[1])
rule("stated times", [35, 36, 61, 73], lambda it: 10 <= it.start < 25 and max(it.evictions) < 4 + 2 and it.answers
     and it.status < 2 + 1 and it.waited and it.first_iteration >= max(1, it.committed // 8),
     start=2, evictions=[9], status=8, waited=False, first_iteration=0)
rule("automatic commits", [33], lambda it: max(it.gaps) < 70, gaps=[130])
rule("expired keys", [69], lambda it: it.waiting == 4 and "keys" in it.said and it.goes_on,
     waiting=3, said="the ledger does not answer", goes_on=False)
rule("a silent store at launch", [68], lambda it: it.status == 1 and 44 < it.seconds < 70, status=2, seconds=200)
rule("a damaged spill", [23, 99], lambda it: it.status == 0 and it.recoveries > 0
     and it.sum == sum(id + 6 for id in range(120)) * 3 << 18, sum=0, recoveries=0)
rule("what has an output's name", [82, 125], lambda it: (it.before, it.during) == ([2] * 5, [1] * 5) and all(it.kept),
     before=[1] * 5, during=[0] * 5, kept=[False])
rule("what an output records", [84, 125], lambda it: it.modes == [0o644, 0o640] and len(set(it.attributes)) == 1
     and it.cells == [cell / 7 for cell in range(60)] and not it.has_secret
     and all(word in it.attributes[0] for word in ["clause_job.py", "depth", "blockwork_version", "blockwork_inputs"]),
     modes=[0o600] * 2, attributes=["{}"], cells=[0.0], has_secret=True)
rule("jobs of one script", [117], lambda it: (it.status, it.overridden, it.followed) == (0, [3, 3], 0) and it.failed,
     overridden=[3, 1], followed=3)

# Of writers.py.
rule("an interrupted append", [10, 75, 136, 138], lambda it: it.ended and all(
    in_parts if days is None else days in it.begun and days >= it.confirmed
    for days, in_parts in zip(it.days, it.in_parts, strict=True)), days=[1, 1, 1], confirmed=1000, ended=False)
rule("a completed append", [75, 135, 136], lambda it: set(it.statuses) == {0} and it.days == [it.asked] * 3,
     statuses=[2], days=[None] * 3, asked=1000)
rule("the rows of an earlier build", [158], lambda it: it.differing == 0, differing=1)
rule("a catalog in parts", [76, 78, 155], lambda it: set(it.statuses) == {0} and it.found and it.found == it.asked,
     statuses=[0, 1], found="another")
rule("a late maker ends", [37, 155], lambda it: it.status in [0, 1, -9], status=None)
rule("an inner seal", [82, 156], lambda it: set(it.edited) == {2} and all(it.kept) and it.copied == 0,
     edited=[2, 0], kept=[False], copied=2)
rule("a damaged draft", [75, 80, 157], lambda it: (it.status, it.found) in [(0, it.asked), (1, it.before)]
     and (it.resumed, it.finally_found) == (0, it.asked), found="another", finally_found="another", resumed=1)

# Of crowds.py.
rule("late machines", [35], lambda it: min(it.work) > 0, work=[4, 0])
rule("the table of late machines", [35, 76], lambda it: set(it.statuses) == {0} and it.is_same, is_same=False)
rule("a large partition", [39], lambda it: it.goes_on and it.alive == it.larger and it.lineages[0] == it.lineages[1],
     goes_on=False, alive=["m0"], lineages=[0, 1])
rule("no forker is left", [72, 162], lambda it: not it.left, left=[1])

# Of named_tests.py.
rule("a named test", [], lambda it: set(it.outcomes) == {"passed"}, outcomes=["passed", "skipped"])
rule("an open bug", [], lambda it: False)

# Of installing.py.
rule("make demo", [134], lambda it: (it.status, it.catalogs, it.versions) == (0, 2, 1) and it.has_map
     and not it.had_compiler and it.first_line.startswith("Installing these") and "g++" in it.installed
     and set(it.installed) <= set(it.named) and "chromium" in it.named_for_tests and not it.installed_though_declined,
     status=2, versions=2, had_compiler=True, named=["g++"], named_for_tests=[], installed_though_declined=["strace"])
rule("builds that lack a part", [134], lambda it: it.status == 0 and not it.others
     and {"test_etcd", "test_reading", "test_writing"} <= set(it.passed), status=1, others=["test_etcd"], passed=[])
rule("the wheel", [134], lambda it: it.status == 0 and not it.others
     and {"test_the_root_has_no_compiler_and_none_of_the_libraries", "test_the_census_survives_a_killed_machine"}
     <= set(it.passed), status=1, others=["test_under_slurm"], passed=[])
rule("make test", [134], lambda it: it.status == 0 and it.last_line.endswith("All passed."), status=2, last_line="")

DOCTORS = [f"{name}, with false {key}" for name, (_, _, doctored) in RULES.items() for key in doctored]


def promises_of(event):
    return RULES[event["rule"]][0] + event["facts"].get("promises", [])


def holds(name, facts):
    try:
        return bool(RULES[name][1](SimpleNamespace(**facts)))
    except (AttributeError, TypeError, ValueError):  # a program that failed leaves facts out
        return False


def check(events):
    for event in events:
        if event["kind"] == "saw" and not holds(event["rule"], event["facts"]):
            yield from ((promise, f"{event['rule']}: {event['facts']}") for promise in promises_of(event))


def try_doctored(events):
    return {f"{event['rule']}, with false {key}": bool(list(check([event | {"facts": event["facts"] | {key: value}}])))
            for event in events if event["kind"] == "saw" and not list(check([event]))
            for key, value in RULES[event["rule"]][2].items()}
