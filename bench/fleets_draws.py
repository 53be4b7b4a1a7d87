"""What a seed of fleets.py draws: a record and its layout, a store, a fleet and a trace of faults."""
import math
import random
from dataclasses import dataclass

LAYOUTS = "deflated files", "classic files", "zarr", "zarr, long in time", "sharded zarr", "zarr, whole levels"
Shape = tuple[int, ...]


@dataclass(frozen=True)
class Record:
    layout: str
    shape: Shape  # time, depth, y and x
    chunk: Shape
    unit: Shape  # of one file, shard or chunk
    is_packed: bool
    unused: int  # variables
    missing_share: float  # of the dates


@dataclass(frozen=True)
class Terms:
    seconds: float  # in which the store could send the needed bytes
    stream_rate: float
    latency: float
    slow_share: float  # of the requests, which take twenty times as long
    refused_share: float
    is_s3: bool  # Otherwise it is a web server, which has no listings.


@dataclass(frozen=True)
class Fault:
    at: float  # seconds
    kind: str  # notice, kill, slow or join
    count: int = 0  # of machines; 0 is all of them
    hits_coordinator: bool = False
    grace: float = 0

    def __str__(self) -> str:
        return (f"{self.at:.1f} s {self.kind} {self.count or 'all'}" + " with the coordinator" * self.hits_coordinator
                + f" for {self.grace:.1f} s" * (self.kind == "notice"))


@dataclass(frozen=True)
class Draw:
    seed: int
    record: Record
    terms: Terms
    jobs: int
    machines: int
    processes: int
    memory_mb: int  # 0 leaves the default
    smooth: int
    faults: tuple[Fault, ...]

    def __str__(self) -> str:
        record, terms = self.record, self.terms
        return (f"{record.layout}: {record.shape} of {'int16' if record.is_packed else 'float32'} in chunks of "
                f"{record.chunk} and units of {record.unit}, {record.unused} unused; "
                f"{'S3' if terms.is_s3 else 'web'} at {terms.latency * 1e3:.0f} ms; {self.jobs} x {self.machines} "
                f"machines of {self.processes}{f' and {self.memory_mb} MB' * bool(self.memory_mb)}; "
                f"{'; '.join(map(str, self.faults)) or 'no faults'}")


def between(dice: random.Random, low: float, high: float) -> int:
    """A whole number whose logarithm is uniform."""
    return round(math.exp(dice.uniform(math.log(low), math.log(high))))


def draw_record(dice: random.Random, layout: str, stored_bytes: float) -> Record:
    is_classic = layout == "classic files"
    is_packed = is_classic or dice.random() < 0.4
    cells = stored_bytes / (4 if is_classic else 2.3 if is_packed else 4.7)  # Land and deflation save the rest.
    least, most, levels = {"classic files": (1200, 3500, (1, 3)), "zarr, long in time": (90, 260, (1, 4)),
                           "zarr, whole levels": (4, 9, (6, 14))}.get(layout, (14, 60, (5, 22)))
    times, depth = between(dice, least, most), between(dice, *levels)
    rows = round(math.sqrt(cells / times / depth / dice.uniform(1.3, 2.2)))
    columns = round(cells / times / depth / rows)

    def tile(least: float, most: float) -> Shape:
        return tuple(math.ceil(length / dice.uniform(least, most)) for length in (rows, columns))

    chunk: Shape
    unit: Shape
    if layout == "deflated files":
        plane = (between(dice, 6, 40), columns) if dice.random() < 0.4 else tile(1, 4)
        chunk = (1, between(dice, 1, min(depth, 6)) if plane[1] < columns else 1, *plane)
        unit = (dice.randint(1, 3), depth, rows, columns)
    elif layout == "sharded zarr":
        chunk = (1, 1, *tile(4, 9))
        unit = tuple(length * dice.randint(*counts) for length, counts in zip(chunk, ((1, 4), (2, 6), (2, 5), (2, 5))))
    else:
        chunk = unit = {"classic files": (1, depth, rows, columns), "zarr": (1, between(dice, 1, 3), *tile(1, 3)),
                        "zarr, long in time": (times // dice.randint(3, 8) + 1, 1, *tile(4, 10)),
                        "zarr, whole levels": (1, 1, rows, columns)}[layout]
    unused = dice.choice((0, 0, 1, 2) if is_classic else (0, 0, 1))
    missing_share = dice.choice((0, dice.uniform(0.002, 0.03))) if is_classic else 0
    return Record(layout, (times, depth, rows, columns), chunk, unit, is_packed, unused, missing_share)


def draw_faults(dice: random.Random, machines: int, seconds: float) -> tuple[Fault, ...]:
    """Up to three waves, each in its own part of the run. Most machines that go are replaced."""
    faults, alive, waves = [], machines, dice.choice((0, 1, 1, 2, 2, 3))
    for wave in range(waves):
        at = seconds * (0.1 + 0.8 * (wave + dice.uniform(0.1, 0.7)) / waves)
        kind = dice.choices(("notice", "kill", "slow"), (5, 4, 1))[0]
        is_everyone = alive == 1 or kind != "slow" and dice.random() < 0.2
        count = alive if is_everyone else dice.randint(1, alive // 2)
        grace = dice.uniform(0.4, 3) if kind == "notice" else 0
        faults.append(Fault(at, kind, 0 if is_everyone else count, not is_everyone and dice.random() < 0.3, grace))
        alive -= count * (kind != "slow")
        if alive < 2 or dice.random() < 0.7:
            newcomers = max(2 - alive, count + dice.randint(-1, 1), 1)
            faults.append(Fault(at + grace + dice.uniform(0.3, 1.5), "join", newcomers))
            alive += newcomers
        if is_everyone:  # A later wave might fall into the time without machines.
            break
    return tuple(sorted(faults, key=lambda fault: fault.at))


def draw(seed: int) -> Draw:
    """Six seeds in a row have one of each layout."""
    dice = random.Random(seed)
    jobs, machines = dice.choice((1, 1, 1, 1, 2, 3)), between(dice, 3, 14)
    record = draw_record(dice, LAYOUTS[seed % len(LAYOUTS)], dice.uniform(0.9e9, 1.5e9) / jobs)
    terms = Terms(dice.uniform(9, 12), dice.uniform(50e6, 120e6), between(dice, 4, 70) / 1e3,
                  dice.choice((0, dice.uniform(0.002, 0.02))), dice.choice((0, dice.uniform(0.001, 0.01))),
                  dice.random() < 0.6)
    machines = max(3, machines // jobs)
    return Draw(seed, record, terms, jobs, machines, dice.randint(1, 3), dice.choice((0, between(dice, 400, 1500))),
                dice.choice((0, 2, 5, 7)), draw_faults(dice, machines, terms.seconds))
