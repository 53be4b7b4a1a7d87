"""`blockwork report`, as a real browser draws it."""

import html
import json
import os
import re
import shutil
import signal
import subprocess

import netCDF4
import pytest

from harness import BLOCKWORK, TIMEOUT_SECONDS, blockwork, wait_until

CHROMIUM = """chromium --headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --hide-scrollbars --window-size=1200,2000""".split()
GATED_JOB = BLOCKWORK.parent / "gated_job"

# Added to the page: reads the maps back from their pixels, and points at the middle of one.
PROBE = """<script>
const colors = (id) => {
  const pixels = $(id).getContext("2d").getImageData(0, 0, $(id).width, $(id).height).data;
  return new Set(new Uint32Array(pixels.buffer).filter((pixel) => pixel)).size;
};
const box = $("by-machine").getBoundingClientRect();
// An event's coordinates are truncated to whole pixels, and the map may begin between two.
const corner = {clientX: Math.ceil(box.left), clientY: Math.ceil(box.bottom) - 1};
$("by-machine").dispatchEvent(new MouseEvent("mousemove", corner));
const cells = (row) => [...row.cells].map((cell) => cell.textContent);
add(document.body, "output", JSON.stringify({
  drawn: document.body.dataset.drawn, state: $("state").textContent, notices: $("notices").textContent,
  causes: $("causes").textContent, tip: $("tip").textContent,
  mapWidth: box.width, pageHeight: document.body.scrollHeight,
  machineColors: colors("by-machine"), costColors: colors("by-cost"),
  marks: [...$("timeline").querySelectorAll("[class]")].map((mark) => mark.getAttribute("class")),
  seconds: job.seconds,
  ...Object.fromEntries(["slowest", "merges", "machines", "steps"].map(
      (id) => [id, [...$(id).rows].slice(1).map(cells)])),
}));
</script>"""


@pytest.fixture
def look(tmp_path):
    """What the page of those directories shows."""
    if not shutil.which("chromium"):
        pytest.skip("chromium is not installed")

    def look(*dirs):
        page = tmp_path / "report.html"
        done = blockwork("report", *dirs, "-o", page, "--trace", tmp_path / "trace.json")
        assert done.returncode == 0, done.stderr
        assert not re.search(r"\b(src|href)=|@import|url\(", page.read_text())
        probed = tmp_path / "probed.html"  # the next report would not replace an edited page
        probed.write_text(page.read_text().replace("</body>", PROBE))
        command = [*CHROMIUM, f"--user-data-dir={tmp_path}/browser", "--dump-dom", probed.as_uri()]
        dom = subprocess.run(command + ["--no-sandbox"] * (os.geteuid() == 0), capture_output=True, text=True,
                             timeout=TIMEOUT_SECONDS, check=True).stdout
        seen = json.loads(html.unescape(re.search("<output>(.*)</output>", dom)[1]))
        assert seen["drawn"] == "yes"
        return seen

    return look


def test_65536_blocks_and_a_death(jobs, look):
    job = jobs.start("drill --blocks 64,32,32 --rounds 6 --state-bytes 64 --ghost-bytes 8 --commit 2",
                     "--machines 4 --processes 2 --schedule 256,256 --kill m1@5")
    outcome = job.outcome()
    seen = look(job.dir)
    assert (seen["state"], seen["notices"]) == ("done", "")
    assert seen["marks"].count("rounds") == 4
    assert seen["marks"].count("commit") >= outcome["commits"] > 0
    assert {"replay", "rollback"} & set(seen["marks"])
    assert seen["machineColors"] == 3 and seen["costColors"] > 10
    assert seen["mapWidth"] >= 2 * 8 * 32 and seen["pageHeight"] < 3000  # two pixels across a block
    assert re.match(r"block 58336 on m\d\ncells \[56:57, 31:32, 0:1\]\n\d", seen["tip"])
    assert sum(int(row[2].replace(",", "")) for row in seen["machines"]) == 65536
    assert [row[:3] for row in seen["merges"]] == [["1", "256 × 256", "the job"]]

    trace = json.loads((jobs.folder / "trace.json").read_text())["traceEvents"]
    assert [event["args"]["name"] for event in trace if event["ph"] == "M"] == ["job", "m0", "m1", "m2", "m3"]
    slices = [event for event in trace if event["ph"] == "X"]
    assert slices and all(event["dur"] >= 0 and event["ts"] >= 0 for event in slices)


def test_the_slowest_block_and_the_time_of_a_merge(jobs, look):
    job = jobs.start("slow-block --machines 2 --processes 1", program=BLOCKWORK.parent / "flawed_job")
    assert job.outcome()["merges"][0]["measured_ms"] > 0
    seen = look(job.dir)
    assert seen["slowest"][0][:2] == ["5", "[5:6]"] and seen["slowest"][0][3].endswith(" s")
    assert re.fullmatch(r"[\d.,]+ .?s", seen["merges"][0][-1])


def seconds_by_step(seen):
    names = ["all", "reading", "callbacks", "messages", "saving", "waiting", "not running"]
    return [(row[1], dict(zip(names, map(float, row[2:])))) for row in seen["steps"]]


def test_the_time_of_the_steps_adds_up_to_that_of_the_job_through_a_death(jobs, look):
    job = jobs.start("census --synthetic 24,4,600,900 -o c.csv --machines 3 --processes 2 --freeze m1@9")
    assert job.outcome()["recoveries"] >= 1
    seen = look(job.dir)
    *steps, (_, total) = seconds_by_step(seen)
    rounding = 0.01 * len(steps)
    assert total["all"] <= seen["seconds"] + rounding
    assert sum(seconds["all"] for _, seconds in steps) == pytest.approx(total["all"], abs=rounding)
    assert sum(total.values()) == pytest.approx(2 * total["all"], abs=0.04)
    assert dict(steps)["read, smooth and compute W"]["callbacks"] > 0 and total["not running"] > 0
    assert all(re.fullmatch(r"[\d.]+ MB of [\d.,]+ .B", row[3]) for row in seen["machines"])


def test_a_frozen_machine_is_not_running_even_if_the_job_ends_soon_after(jobs):
    job = jobs.start("drill --blocks 4,3,2 --rounds 6 --machines 3 --processes 2 --freeze m1@5")
    job.outcome()
    assert blockwork("report", job.dir, "-o", page := jobs.folder / "report.html").returncode == 0
    history = json.loads(re.search(r'id="history"[^>]*>(.*?)</script>', page.read_text(), re.DOTALL)[1])
    frozen_at = next(note["time"] for note in history["events"] if note["event"] == "died")
    frozen = next(machine for machine in history["machines"] if machine["name"] == "m1")
    assert frozen["activities"][0] / frozen["workers"] > 0.8 * (history["seconds"] - frozen_at)


def test_a_machine_that_is_busy_while_the_others_wait_is_named(jobs, look):
    job = jobs.start("slow-block --machines 2 --processes 1", program=BLOCKWORK.parent / "flawed_job")
    job.outcome()
    seen = look(job.dir)
    assert seen["causes"].startswith(f"{seen['slowest'][0][2]} was busy for")
    assert seconds_by_step(seen)[-1][1]["waiting"] > 0


@pytest.mark.parametrize("options, fights", [("", False), ("--blocks 1,1,16,1 --read-cache 0", True)])
def test_blocks_that_fight_the_chunks_are_named(jobs, look, options, fights):
    with netCDF4.Dataset(jobs.folder / "flow.nc", "w") as file:
        for name, length in ("y", 2000), ("x", 2000):
            file.createDimension(name, length)
            file.createVariable(name, "f8", name)[:] = range(length)
            file[name].units = "m"
        for name in "uv":
            file.createVariable(name, "f4", ("y", "x"), zlib=True, chunksizes=(2000, 2000))[:] = 1
    job = jobs.start("census flow.nc -o c.csv --processes 2", options)
    job.outcome()
    assert ("fight the chunks" in look(job.dir)["causes"]) == fights


def test_a_job_that_runs_is_stopped_and_is_resumed(jobs, look):
    gate = jobs.folder / "gate"
    job = jobs.start(gate, "--machines 2 --processes 1", program=GATED_JOB)
    job.wait_for_round(5)
    wait_until(lambda: list(job.dir.glob("logs/*.profile")), "a profile")
    seen = look(job.dir)
    assert seen["state"] == "running" and seen["marks"].count("rounds") == 2

    job.process.send_signal(signal.SIGTERM)
    job.wait()
    assert look(job.dir)["state"] == "stopped"
    gate.touch()
    jobs.resume(job).outcome()
    seen = look(job.dir)
    assert seen["marks"].count("rounds") == 4 and {"stopped", "resumed"} <= set(seen["marks"])


def test_a_failure_is_shown_as_text(jobs, look):
    job = jobs.start("throws --machines 2 --processes 1", program=BLOCKWORK.parent / "flawed_job")
    job.outcome(1)
    seen = look(job.dir)
    assert seen["state"] == "failed" and "</script><b>no</b>" in seen["notices"]


def test_a_note_that_was_cut_short_does_not_hide_the_next(jobs):
    job = jobs.start("drill --machines 2 --processes 1 --commit 5")
    commits = job.outcome()["commits"]
    for log in job.dir.glob("logs/*.jsonl"):
        log.write_text("".join(line[:30] + line for line in log.read_text().splitlines(keepends=True)))
    page = jobs.folder / "report.html"
    assert blockwork("report", job.dir, "-o", page).returncode == 0
    assert page.read_text().count('"event":"commit"') >= commits > 0


def test_logs_on_other_machines(jobs, look):
    secret, stores = jobs.folder / "secret", [jobs.folder / "a", jobs.folder / "b"]
    blockwork("secret", secret)
    nodes = [jobs.spawn([BLOCKWORK, "node", "--name", store.name, "--store", store, "--secret", secret,
                         "--ledger", jobs.folder / "ledger", *"--listen 127.0.0.1 --machines 2 --processes 1".split(),
                         "--", BLOCKWORK, "drill", "--rounds", "3"], store) for store in stores]
    assert [node.wait() for node in nodes] == [0, 0]
    alone = look(stores[0])
    assert "logs of 1 of 2 machines are not here (b)" in alone["notices"]
    assert alone["machineColors"] == 2 and alone["marks"].count("rounds") == 1
    both = look(stores[0], stores[1] / "logs")
    assert both["notices"] == "" and both["marks"].count("rounds") == 2
