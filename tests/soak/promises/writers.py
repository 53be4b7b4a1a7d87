"""Scenes around the outputs of a census: appends that are interrupted, parts that others make, and damaged drafts."""

import contextlib
import dataclasses
import hashlib
import itertools
import mmap
import os
import signal
import time
import warnings

import numpy as np
from analyses import without_dates
from machines import BLOCKWORK, HUB, sh, wipe
from scenes import THREE, scene

BUCKET = "s3://bucket/"
EVERY_CELL = "--smooth=0 --min-cells=1 --sigma=0 --window=1".split()
numbers = itertools.count()


def place_of(it, name):
    """The bucket's server keeps each object in a file."""
    return it.folder / "server" / name[5:] if name.startswith(BUCKET) else it.home / name


def on_this_host(it, *words, program=BLOCKWORK):
    return it.launch(program, "census", *words, "--dir", it.folder / f"local/{next(numbers)}")


def undisturbed(it, *words, program=BLOCKWORK):
    run = on_this_host(it, *words, "--processes=2", program=program)
    assert run.wait(200) == 0, run.stderr()


def on_nodes(it, machines, *words):
    """A new job. The stores of the other machines are left as they are."""
    name = f"job{next(numbers)}"
    for folder in [*(machine.dir for machine in machines), it.folder / "operator/1"]:
        wipe(folder)
    it.cluster.node_options, it.cluster.program = ["--job", name], [BLOCKWORK, "census", *words, "--json"]
    if it.plan["ledger"] == "dir":
        it.cluster.ledger = it.folder / "server" / name
    for machine in machines:
        sh(["sync", "-f", machine.disk])  # or a loss of power would bring the last job back
        machine.start()


def statuses_of(machines):
    return [machine.run.wait(150) for machine in machines]


def spin(condition, runs):
    deadline = time.time() + 150
    while any(run.status is None for run in runs) and time.time() < deadline:
        with contextlib.suppress(OSError):
            if value := condition():
                return value
        time.sleep(0.001)


def read(path):
    """Each variable of an output. None if it cannot be opened."""
    import pandas
    import xarray

    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        if path.suffix in [".nc", ".zarr"]:
            data = xarray.load_dataset(path, mask_and_scale=False, decode_times=False).variables
        else:
            data = pandas.read_csv(path) if path.suffix == ".csv" else pandas.read_parquet(path)
        return {name: np.asarray(values) for name, values in data.items()}


def is_alike(found, true):
    """An append has other blocks than a whole run, so the last bits of its sums may differ."""
    return found is not None and found.keys() == true.keys() and all(
        found[name].shape == values.shape and (np.allclose(found[name], values, 1e-6, 1e-9 * (name in "xy"), True)
                                               if values.dtype.kind == "f" else np.array_equal(found[name], values))
        for name, values in true.items())


# ---- Appends

INTERRUPTIONS = ["power", "power", "kill", "sigterm", "loss", "stall", "rival", "old resume"]
MOMENTS = ["any time", "a draft", "the first output", "the first output", "the second output", "a status 0"]
DAYS_AT_A_TIME = 3


class Atlas:
    """A file for each day, and a catalog, links and labels that grow."""

    def __init__(self, it, at):
        from oceans import swirls

        self.it, self.truths = it, {}
        formats = [("csv", "nc"), ("parquet", "zarr"), ("nc", "nc"), ("zarr", "zarr"), ("parquet", "nc")]
        table, field = formats[it.plan["seed"] % len(formats)]
        self.names, self.at = [f"eddies.{table}", f"links.{table}", f"labels.{field}"], at
        self.places = [place_of(it, at + name) for name in self.names]
        ocean = swirls((DAYS_AT_A_TIME * (2 * len(INTERRUPTIONS) + 2), 1, 30, 40), it.plan["seed"])
        self.files = [dataclasses.replace(ocean, u=ocean.u[t:t + 1], v=ocean.v[t:t + 1], first_day=t).write(
            it.folder / f"day{t:02}.nc") for t in range(len(ocean.u))]

    def words(self, end, at=None):
        if at is None and end not in self.truths:
            undisturbed(self.it, *self.words(end, f"{self.it.folder}/true-"))
            self.truths[end] = [read(self.it.folder / f"true-{name}") for name in self.names]
        catalog, links, labels = ((at or self.at) + name for name in self.names)
        return [*self.files[:end], "-o", catalog, "--links", links, "--labels", labels, "--gap=1"]

    def appending(self, end):
        return [*self.words(end), "--append", "--window=1", "--commit=every"]

    def days(self):
        """For each output, the days of the whole run that it equals, or None."""
        return [max((end for end, true in self.truths.items() if is_alike(found, true[which])), default=None)
                for which, found in enumerate(map(read, self.places))]

    def signs(self):
        paths = [path / "zarr.json" if path.suffix == ".zarr" else path for path in self.places]
        return [path.exists() and (path.stat().st_ino, path.stat().st_mtime_ns) for path in paths]

    def append_until(self, moment, end):
        it, before = self.it, self.signs()
        folder, words = self.places[0].parent, self.appending(end)
        litter = set(folder.glob(".blockwork-*"))
        on_nodes(it, it.machines, *words)
        due, runs = time.time() + it.random.uniform(0, 1.5), it.runs()

        def replaced():
            return sum(old != new for old, new in zip(before, self.signs()))

        spin({"any time": lambda: time.time() > due, "a draft": lambda: set(folder.glob(".blockwork-*")) - litter,
              "the first output": replaced, "the second output": lambda: replaced() > 1,
              "a status 0": lambda: any(run.status == 0 and '"eddies"' in run.stdout() for run in runs)}[moment], runs)
        return runs


def settle(it):
    """As docs/output.md tells a user to, once the server has done all that a killed job asked of it."""
    for record in it.folder.glob("server/bucket/.blockwork-*-unsettled"):
        wipe(record)


def interrupt_appends(it, at):
    from shim import FOR_EVER, Shim

    atlas, reached, shim = Atlas(it, at), DAYS_AT_A_TIME, Shim.create(it.folder / "dials")
    shim.allow(FOR_EVER)
    shim.slow_syncs(60, "homes/shared")  # so that a fault can come between two outputs
    for machine in it.machines:
        machine.inside = [*machine.inside, *shim.prefix]
    first = it.folder / "first"
    assert it.run(BLOCKWORK, "census", *atlas.words(reached), "--processes=1", "--dir", first).status == 0
    # Such a store cannot be opened while it is replaced, and its append has to be resumed before the next.
    in_parts = [bool(at) and name.endswith(".zarr") for name in atlas.names]
    ways = [way for way in INTERRUPTIONS if not (any(in_parts) and way == "loss")]
    for way in it.random.sample(ways, len(ways)):
        end, further, moment = reached + DAYS_AT_A_TIME, reached + 2 * DAYS_AT_A_TIME, it.random.choice(MOMENTS)
        next_append = [*atlas.appending(further), "--processes=1", "--json"]
        runs = {end: atlas.append_until("any time" if way in ["rival", "old resume"] else moment, end)}
        if way in ["stall", "rival", "old resume"]:
            it.fault({"stall": "late_append", "rival": "two_appends", "old resume": "resume_beside_an_append"}[way])
            for machine in it.machines * (way == "stall"):
                it.signal(machine, signal.SIGSTOP)
            other = it.launch(BLOCKWORK, "resume", first) if way == "old resume" else on_this_host(it, *next_append)
            other.wait(150)
            runs[reached if way == "old resume" else further] = [other]
            for machine in it.machines:
                it.signal(machine, signal.SIGCONT)
            statuses_of(it.machines)
        else:
            it.stop("kill" if way == "loss" else way)
        confirmed = max([reached, *(days for days, its in runs.items() for run in its
                                    if run.status == 0 and '"eddies"' in run.stdout())])
        it.saw("an interrupted append", way=way, moment=moment, outputs=atlas.names, days=atlas.days(),
               confirmed=confirmed, begun=[reached, *runs], in_parts=in_parts,
               ended=all(run.status is not None for its in runs.values() for run in its))
        if way in ["power", "kill", "sigterm"] and (any(in_parts) or it.random.random() < 0.5):
            it.start(resume=it.random.random() < 0.5)
            last, reached = [machine.run for machine in it.machines], end
        else:
            settle(it)
            last, reached = [on_this_host(it, *next_append)], further
        statuses = [run.wait(150) for run in last]
        it.stop("power")
        it.saw("a completed append", way=way, moment=moment, outputs=atlas.names, statuses=statuses, asked=reached,
               days=atlas.days(), said=[run.stderr()[-300:] for run in last if run.status])
        if set(statuses) != {0}:
            return
        settle(it)


@scene(machines=3, disks="ext4")
def appends_in_a_folder(it):
    interrupt_appends(it, "")


@scene(machines=3, disks="ext4", ledger="s3")
def appends_in_a_bucket(it):
    interrupt_appends(it, BUCKET)


# ---- Large catalogs


def write_noise(it, days, rows=200):
    """The words of a census that finds thousands of eddies in each day."""
    from oceans import Ocean

    u, v = np.random.default_rng(it.plan["seed"]).normal(size=(2, days, 1, rows, 250))
    return [Ocean(u, v).write(it.folder / "noise.nc"), *EVERY_CELL, f"--blocks={days},1,1,1"]


def digest_of(path):
    if path.suffix == ".csv":
        return path.exists() and hashlib.md5(path.read_bytes()).hexdigest()
    columns = read(path)
    return columns and hashlib.md5(b"".join(
        (values.astype("S") if values.dtype.kind == "O" else values).tobytes() for values in columns.values())
    ).hexdigest()


def true_digest(it, words, suffix):
    """Of an undisturbed run. Its CSV is also compared with that of the build which BLOCKWORK_TRUTH names."""
    path = it.folder / f"true{suffix}"
    undisturbed(it, *words, "-o", path)
    if suffix == ".csv" and (truth := os.environ.get("BLOCKWORK_TRUTH")):
        undisturbed(it, *words, "-o", it.folder / "earlier.csv", program=truth)
        with path.open() as ours, open(it.folder / "earlier.csv") as theirs:
            it.saw("the rows of an earlier build", differing=sum(
                one != other and one.rpartition(",")[0] != without_dates(other[:-1])
                for one, other in itertools.zip_longest(ours, theirs, fillvalue="")))
    wipe(it.folder / "local")
    return digest_of(path)


def strike_the_makers_of_parts(it, suffix):
    """Four machines write a catalog. Two others then replace it, before or after the stalled ones wake."""
    fleet, others, proxy = it.machines[:4], it.machines[4:], it.cluster.proxy
    words, name = write_noise(it, 60, 200 if suffix == ".csv" else 700), f"{BUCKET}catalog{suffix}"
    later_words = [*(word for word in words if word != "--min-cells=1"), "--min-cells=2"]
    true, later_true = (true_digest(it, one, suffix) for one in [words, later_words])

    def look(when, asked, statuses):
        it.saw("a catalog in parts", when=when, way=way, found=digest_of(place_of(it, name)), asked=asked,
               statuses=statuses, said=[one.run.stderr()[-200:] for one in it.machines if one.run and one.run.status])

    for way in it.random.sample(["kill", "pause", "late_requests", "pause the writer", "kill the writer"], 5):
        began, it.plan["declared"] = time.time(), len(fleet)
        on_nodes(it, fleet, *words, "-o", name, "--commit=4")
        chosen = it.require(lambda: it.events("output-writer", since=began))[-1]["file"]
        writer = next(machine for machine in fleet if machine.name in chosen)
        makers = [machine for machine in fleet if machine is not writer]
        for machine in makers:
            proxy.hold(machine.address, 1, b"partNumber")
        held = spin(lambda: [machine for machine in makers if machine.address in proxy.senders()], it.runs())
        victim = writer if "writer" in way else (held or makers)[0]
        it.fault(f"{way.replace(' ', '_')}{'_during_an_errand' * bool(held)}")
        proxy.stop_holding()
        if "kill" in way:
            victim.kill()
        elif "pause" in way:
            it.signal(victim, signal.SIGSTOP)
        look("at its end", true, statuses_of([one for one in fleet if one is not victim or way == "late_requests"]))
        last, asked = fleet, true
        if it.random.random() < 0.6:
            last, asked, it.plan["declared"] = others, later_true, len(others)
            on_nodes(it, others, *later_words, "-o", name)
        statuses = statuses_of([one for one in last if one is not victim])
        it.note("late", requests=proxy.release())
        it.signal(victim, signal.SIGCONT)
        it.saw("a late maker ends", status=victim.run.wait(150))
        look("after the late parts", asked, statuses)
    return name, later_words


def put(it, name, content):
    (it.folder / "upload").write_bytes(content)
    sh(["curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "audit:audit-secret", "--noproxy", "*", "-H",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-T", it.folder / "upload", f"http://{HUB}:9001/{name[5:]}"])


@scene(machines=6, ledger="s3", megabytes=1500)
def parts_of_a_csv(it):
    strike_the_makers_of_parts(it, ".csv")


@scene(machines=6, ledger="s3", megabytes=1500)
def parts_of_parquet(it):
    name, words = strike_the_makers_of_parts(it, ".parquet")
    sound = place_of(it, name).read_bytes()
    seal = sound.rindex(b"bw-seal3")
    spots = [4, it.random.randrange(seal), seal - 2000, seal - 12, seal - 30, seal - 8, seal + 10, len(sound) - 30]
    statuses, kept = [], []
    for spot in spots:
        it.fault("edited_output")
        put(it, name, edited := sound[:spot] + bytes([sound[spot] ^ 1]) + sound[spot + 1:])
        statuses.append(on_this_host(it, *words, "-o", name, "--processes=2").wait(150))
        kept.append(place_of(it, name).read_bytes() == edited)
    put(it, name, sound)
    it.saw("an inner seal", edited=statuses, kept=kept,
           copied=on_this_host(it, *words, "-o", name, "--processes=2").wait(150))


DAMAGES = ["a write", "a write by a file that stays open", "a write to a map", "a write by another name", "a cut",
           "a cut that is filled again", "another file"]


def damage(draft, how, offset, held):
    """What has to stay open goes into `held`."""
    size = draft.stat().st_size
    if how.startswith("a cut"):
        os.truncate(draft, offset)
        return how == "a cut" or os.truncate(draft, size)
    other = draft.with_name("other")
    if how == "another file":
        other.write_bytes(draft.read_bytes())
        return other.rename(draft)
    if how == "a write by another name":
        os.link(draft, draft := other)
    file = held.enter_context(open(draft, "r+b", buffering=0))
    other.unlink(missing_ok=True)
    if how == "a write to a map":
        held.enter_context(mmap.mmap(file.fileno(), 0))[offset] = ord("#")
    else:
        os.pwrite(file.fileno(), b"#", offset)
    if "stays open" not in how:
        file.close()


@scene(machines=0, disks="ext4")
def damaged_drafts(it):
    words, output = write_noise(it, 64), it.home / "catalog.csv"
    true = true_digest(it, words, ".csv")
    size = (it.folder / "true.csv").stat().st_size
    for how in it.random.sample(DAMAGES, len(DAMAGES)):
        before, job, share = digest_of(output), it.folder / "job/draft", it.random.uniform(0.1, 0.95)
        # With more cores, a draft of this size is read back only at its end.
        cores = ",".join(map(str, it.random.choices([*os.sched_getaffinity(0)], k=it.random.choice([1, 1, 2]))))
        run = it.launch("taskset", "-c", cores, BLOCKWORK, "census", *words, "-o", output, *THREE,
                        "--commit=2", "--failure-timeout=20", "--dir", job)
        drafts = spin(lambda: [path for path in it.home.glob(".blockwork-*/**/*")
                               if path.is_file() and path.stat().st_size > share * size], [run])
        it.signal(run, signal.SIGSTOP)
        with contextlib.ExitStack() as held:
            if drafts and drafts[0].exists() and drafts[0].stat().st_nlink == 1 and not output.exists():
                it.fault("damaged_draft", how=how, share=drafts[0].stat().st_size / size)
                damage(drafts[0], how, int(it.random.random()**2 * share * size), held)
            it.signal(run, signal.SIGCONT)
            run.wait(200)
        found = digest_of(output)
        resumed = it.run(BLOCKWORK, "resume", job).status
        it.stop("power")
        it.saw("a damaged draft", how=how, status=run.status, before=before, found=found, asked=true, resumed=resumed,
               finally_found=digest_of(output))
        wipe(job)
        output.unlink()
