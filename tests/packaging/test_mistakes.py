"""A beginner's mistake in C++ is named by the first error, or when the job runs."""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BUILD = Path(os.environ.get("BLOCKWORK", ROOT / "build/bin/blockwork")).parents[1]
PROGRAM = """
#include <blockwork/blockwork.hpp>
#include <set>
struct Tile { bw::Array<double> heat; std::vector<int> list; };
struct Layer { std::vector<float> cells; int level = 0; void serialize(auto& archive) { archive(cells, level); } };
int main(int argc, char** argv) {
  bw::Job<Tile> job(argc, argv, {.cells = {8, 8}, .blocks = {2, 1}, .ghost = 1});
  const auto links = bw::Links::adjacent(job.decomposition(), bw::Neighbors::all);
  job.load([](const bw::Block& block) { return Tile{bw::Array<double>(block.ghost_bounds())}; });
  %s;
  job.run();
}
"""


def run(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, timeout=600, **options)


def compile_with(steps, *flags):
    return run("g++", "-std=c++20", f"-I{ROOT}/include", "-xc++", "-", *flags, input=PROGRAM % steps)


def first_error(compiled):
    return next(line for line in compiled.stderr.splitlines() if "error: " in line)


@pytest.mark.parametrize("steps, remedy", [
    ("job.each([](Tile tile) { tile.list.clear(); })", "by reference"),
    ("job.exchange<int>(links, [](Tile&, auto&) {}, [](Tile, auto&, const bw::Block&) {})", "by reference"),
    ("job.merge([](Tile&) { return 1; }, [](int a, int b) { a += b; })", "must return the result"),
    ("job.merge([](Tile&) { return 1; }, [](auto a, const auto& b) { a += b; })", "must return the result"),
    ("job.merge([](Tile& tile) { return tile.list; }, std::plus())", "two of the merged values"),
    ("job.merge([](Tile&) {}, std::plus())", "must return the value"),
    ("job.each([](const bw::Block&, Tile&) {})", "takes State&, then"),
    ("job.exchange_until_quiet<int>(links, [](Tile& t, auto&) { return t.list.size(); }, [](Tile&, auto&) {})",
     "whether it is still busy"),
    ("job.swap_ghosts(&Tile::list)", "bw::Array"),
    ("job.each([](const Tile& tile) { return Tile{tile.heat}; })", "in place"),
    ("job.merge([](Tile&) { return 1; }, [](int& a, int b) { return (a += b) > 0; })", "returns the merged type"),
    ("struct Base { virtual ~Base() = default; }; bw::to_bytes(std::unique_ptr<Base>())", "derived part"),
    ("struct Counted : bw::Array<float> { long count; }; bw::to_bytes(Counted())", "only the base class"),
    ("struct Counted : std::vector<float> { long count; }; bw::to_bytes(Counted())", "only the base class"),
    ("struct Counted : Layer { int count; }; bw::to_bytes(Counted())", "only the base class"),
    ("bw::to_bytes(std::set<int, bool (*)(int, int)>())", "comparator"),
    ("bw::to_bytes(std::shared_ptr<int>())", "std::shared_ptr<const T>"),
    ("class Image { int rows = 0; std::vector<int> all; public: auto begin() const { return all.begin(); } "
     "auto end() const { return all.end(); } auto data() const { return all.data(); } "
     "auto size() const { return all.size(); } }; bw::to_bytes(Image())", "serialize(archive)"),
    ("job.merge([](Tile& tile) { return tile.list.empty(); }, std::plus())", "same type of number"),
    ("job.merge([](Tile&) { return 0.5; }, std::plus<int>())", "same type of number"),
    ("job.merge_arrays<int>(4, [](Tile& tile, auto) { return tile.list; }, std::plus())", "writes into its span"),
])
def test_the_first_error_names_the_remedy(steps, remedy):
    error = first_error(compile_with(steps, "-fsyntax-only"))
    assert "static assertion failed" in error and remedy in error


def test_an_older_standard_is_named():
    assert "needs -std=c++20" in first_error(compile_with("", "-fsyntax-only", "-std=c++17"))


def test_every_sound_form_of_callback_compiles():
    compiled = compile_with("""
        job.each([](const Tile&) {});
        job.each([](auto& tile, const auto&) { tile.list.clear(); });
        job.each([](auto&& tile) { tile.list.clear(); });
        job.each(+[](Tile&) {});
        job.merge([](Tile) { return 1; }, [](int& a, int b) { a += b; });
        job.merge([](Tile&) { return 1; }, [](auto& a, const auto& b) { a += b; })""", "-fsyntax-only")
    assert compiled.returncode == 0, compiled.stderr


@pytest.fixture(scope="module")
def stray_job(tmp_path_factory):
    """Indexes its array as if each block began at 0, or with too few axes."""
    path = tmp_path_factory.mktemp("stray") / "job"
    steps = "job.each([&](Tile& t) { (job.options().arguments.empty() ? t.heat(0, 0) : t.heat(4)) = 1; })"
    compiled = compile_with(steps, "-DBLOCKWORK_CHECK_BOUNDS", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lblockwork",
                            "-o", path)
    assert compiled.returncode == 0, compiled.stderr
    return path


@pytest.mark.parametrize("words, status, said", [
    ("", 1, "index 0 on axis 0 is outside an Array from 3 to 8"),
    ("flat", 1, "an Array of 2 axes was indexed with 1"),
    ("--machine 3", 1, "did you mean --machines?"),
    ("--kill m1@5", 2, "give --machines 2 or more"),
    ("--help", 0, "Run options:"),
])
def test_what_a_job_says(stray_job, tmp_path, words, status, said):
    done = run(stray_job, "--processes", "1", *words.split(), cwd=tmp_path)
    assert done.returncode == status and said in done.stdout + done.stderr, done.stderr


def test_a_gather_reads_the_last_merge_and_belongs_to_its_job(tmp_path):
    steps = """
        const auto count = job.merge([](Tile&) { return 1; }, std::plus());
        const auto counts = job.gather([=](Tile&, const bw::Block& block) { return std::vector{block.get(count)}; });
        const auto others = bw::Job<int>(job.options(), {.blocks = 1}).gather([](int) { return std::vector{0}; });
        const bw::Result result = job.run();
        if (result.get(counts) != std::vector{2, 2}) return 3;
        try { result.get(others); } catch (const std::logic_error&) { return 0; }
        return 4"""
    compiled = compile_with(steps, f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lblockwork", "-o", tmp_path / "job")
    assert compiled.returncode == 0, compiled.stderr
    done = run(tmp_path / "job", "--processes", "1", cwd=tmp_path)
    assert done.returncode == 0, done.stderr


def test_a_loop_carries_a_merged_value_by_update_through_a_death(tmp_path):
    steps = """
        const auto count = [](Tile& tile) { return tile.list.size() + 1; };
        const auto first = job.merge(count, std::plus());
        auto& sum = job.carry(first);
        auto& old = job.carry(sum);
        job.repeat(8, [&] {
          job.each([&sum](Tile& tile, const bw::Block& block) { tile.list.resize(block.get(sum)); });
          job.update(old, sum);
          job.update(sum, job.merge(count, std::plus()));
        });
        const bw::Result result = job.run();
        return result.get(first) == 2 && result.get(old) == 510 && result.get(sum) == 1022 ? 0 : 3"""
    compiled = compile_with(steps, f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lblockwork", "-o", tmp_path / "job")
    assert compiled.returncode == 0, compiled.stderr
    done = run(tmp_path / "job", *"--machines 3 --processes 1 --commit 3 --kill m1@8".split(), cwd=tmp_path)
    assert done.returncode == 0, done.stderr


@pytest.mark.known_issue("a-merge-that-is-carried-at-the-end-of-a-list-is-stale")
def test_a_merge_at_the_end_of_a_vector_is_carried_or_refused(tmp_path):
    steps = """
        const auto count = [](Tile& tile) { return tile.list.size() + 1; };
        std::vector sums{job.merge(count, std::plus())};
        job.repeat(8, [&] {
          job.each([sum = sums.back()](Tile& tile, const bw::Block& block) { tile.list.resize(block.get(sum)); });
          sums.push_back(job.merge(count, std::plus()));
        });
        return job.run().get(sums.back()) == 1022 ? 0 : 3"""
    compile_with(steps, f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lblockwork", "-o", tmp_path / "job").check_returncode()
    assert run(tmp_path / "job", "--processes", "1", cwd=tmp_path).returncode != 3
