"""The site builds, needs no network and can be searched, and the code on its pages runs."""

import html.parser
import os
import re
import shutil
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from urllib.parse import unquote, urlsplit

import numpy as np
import pytest
from browser import Browser
from harness import BLOCKWORK, ROOT, TIMEOUT_SECONDS

import blockwork as bw

REAL_CURRENTS = ROOT.parent / "shared/data/nrt_global_allsat_phy_l4_20190223_20190226.nc"
LIBRARIES = str(BLOCKWORK.parents[1])
ENVIRONMENT = os.environ | {
    "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "CPATH": ROOT / "include",
    "LIBRARY_PATH": LIBRARIES, "LD_LIBRARY_PATH": LIBRARIES, "PYTHONWARNINGS": "ignore",
    "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1", "OMPI_MCA_btl": "self,vader"}


def blocks_of(page):
    """The language, the title and the code of each block. A `text` or `console` block is only for reading."""
    return re.findall(r'^```(python|cpp|sh)(?: title="(.*?)")?\n(.*?)^```', (ROOT / page).read_text(), re.S | re.M)


def run(command, folder):
    done = subprocess.run(command, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert done.returncode == 0, f"{command}\n{done.stderr[-3000:]}"


def run_python(code, folder):
    (folder / "page.py").write_text(code)
    run([sys.executable, "page.py", "--processes", "2"], folder)


def follow(page, folder):
    """Does as a reader would: adds each block to the file that its title names, and runs the commands."""
    for language, title, code in blocks_of(page):
        if language == "sh":
            run(["bash", "-eo", "pipefail", "-c", code], folder)
        else:
            with open(folder / title, "a") as file:
                file.write(code)


@pytest.fixture(scope="module")
def samples(tmp_path_factory):
    folder = tmp_path_factory.mktemp("samples")
    follow("docs/sample-data.md", folder)
    return folder


@pytest.fixture
def folder(samples, tmp_path):
    return shutil.copytree(samples, tmp_path / "reader")


def test_the_quick_start(folder):
    follow("docs/quick-start.md", folder)


def test_mpi_and_blockwork_agree(tmp_path):
    """And DIY, if the variable DIY names a copy of its repository."""
    follow("docs/from-mpi.md", tmp_path)
    assert float((tmp_path / "blockwork.txt").read_text()) > 80


def test_dask_and_blockwork_agree(folder):
    """Each side runs with the blocks that have no title. What both of a pair assign must be the same."""
    blocks = blocks_of("docs/from-xarray.md")
    pairs = zip(*([code for _, title, code in blocks if title == side] for side in ("xarray and Dask", "Blockwork")))
    compared = [set.intersection(*(set(re.findall(r"^(\w+)(?:, \w+)? = ", code, re.M)) for code in pair))
                for pair in pairs]
    assert len(compared) >= 6 and all(compared)
    answers = []
    for side in "xarray and Dask", "Blockwork":
        keep = "".join(f"np.save('{name}.npy', np.asarray({name}))\n" for name in set.union(*compared))
        run_python("".join(code for _, title, code in blocks if title in ("", side)) + keep, folder)
        answers.append({name: np.load(folder / f"{name}.npy") for name in set.union(*compared)})
    for name, expected in answers[0].items():
        np.testing.assert_allclose(answers[1][name], expected, rtol=1e-5, err_msg=name, strict=False)


def test_the_analysis_in_the_readme(folder):
    (code,) = [code for language, _, code in blocks_of("README.md") if language == "python"]
    assert code.count("\n") <= 5
    shutil.copy(REAL_CURRENTS if REAL_CURRENTS.exists() else folder / "currents_0.nc", folder / REAL_CURRENTS.name)
    run_python(code, folder)


# Other tests run these pages.
RUN_ELSEWHERE = {"from-mpi.md", "from-xarray.md", "model-grids.md", "quick-start.md", "sample-data.md", "tasks.md",
                 "pool.md", "tutorial.md"}


def guides_with(text):
    return [page.name for page in sorted(ROOT.glob("docs/*.md"))
            if page.name not in RUN_ELSEWHERE and text in page.read_text()]


@pytest.mark.parametrize("page", guides_with("int main("))
def test_the_program_of_a_guide_runs(folder, page):
    (code,) = [code for _, _, code in blocks_of(f"docs/{page}") if "int main(" in code]
    (folder / "page.cpp").write_text(code)
    run("g++ -std=c++20 page.cpp -lblockwork_algorithms -lblockwork_io -lblockwork".split(), folder)
    run(["./a.out", "sst.nc", "--processes", "2"], folder)


@pytest.mark.parametrize("page", guides_with("```python"))
def test_the_python_of_a_guide_runs(folder, page):
    blocks = [code for language, _, code in blocks_of(f"docs/{page}") if language == "python"]
    run_python((folder / "preamble.py").read_text() + "\n".join(blocks), folder)


@pytest.mark.parametrize("page", guides_with("```python"))
def test_the_jobs_of_a_guide_are_the_same_in_another_process(folder, page):
    """A resume compares as much if the job has finished."""
    blocks = [code for language, _, code in blocks_of(f"docs/{page}") if language == "python"]
    (folder / "page.py").write_text((folder / "preamble.py").read_text() + "\n".join(blocks))
    run([sys.executable, "page.py", "--processes", "2", "--dir", "job"], folder)
    if (folder / "job/job.json").exists():
        run([BLOCKWORK, "resume", "job", "--unchanged", *["--exist-ok"] * (page == "compute.md")], folder)


class Page(html.parser.HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.found = defaultdict(set)
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        for name, value in attributes:
            self.found["link" if (tag, name) == ("a", "href") else "src" if name == "href" else name].add(value)


def check_links(site):
    pages = {path: Page(path).found for path in site.rglob("*.html") if path.name != "404.html"}
    for path, found in pages.items():
        assert not [address for address in found["src"] if urlsplit(address).netloc], path
        for address in map(urlsplit, found["link"] | found["src"]):
            if not address.netloc:
                target = Path(os.path.normpath(path.parent / unquote(address.path))) if address.path else path
                assert target in pages or target.is_file(), (path, address)
                assert not address.fragment or unquote(address.fragment) in pages[target]["id"], (path, address)


def check_reference(site):
    documented = set().union(*(Page(path).found["id"] for path in site.glob("docs/reference/*.html")))
    assert {f"blockwork.{name}" for name in bw.__all__ if name != "Links"} <= documented  # Links has no members
    assert {"job", "swap_ghosts", "merge", "run"} <= Page(site / "include/blockwork/job.hpp.html").found["id"]


SEARCHES = {"Jupyter": "docs/notebooks", "map_overlap": "docs/stencils", "rechunk": "docs/rechunk",
            "Slurm": "docs/cluster", "out of memory": "docs/out-of-memory", "swap_ghosts": "include/blockwork/job.hpp"}


def check_search(site, profile):
    with Browser(profile) as browser:
        for words, page in SEARCHES.items():
            browser.open(f"{(site / 'index.html').as_uri()}?q={words}")
            found = browser.wait_for("""document.querySelector(".md-search-result__link") &&
                [...document.querySelectorAll(".md-search-result__item > a:first-child")].map((a) => a.pathname)""")
            assert f"{site}/{page}.html" in found[:3], (words, found)


def test_the_site(tmp_path):
    """One test, so that the site is built once."""
    site = tmp_path / "site"
    run([sys.executable, "-m", "mkdocs", "build", "--site-dir", site], ROOT)
    check_links(site)
    check_reference(site)
    check_search(site, tmp_path / "profile")
