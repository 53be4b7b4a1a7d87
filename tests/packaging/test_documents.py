"""What the documents say of the tree is so. tests/python/test_examples.py runs the tutorial."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = ["bench", "docs", "journal", "src", "tests"]
PAGES = [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md"))]


def prose_of(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links_of(page):
    """The file and the anchor, which may be empty, of each link into the tree."""
    text = re.sub(r"`[^`\n]*`", "", prose_of(page))
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", text):
        yield (page.parent / path).resolve() if path else page, anchor


def test_the_first_job_is_the_example():
    (shown,) = re.findall(r"```cpp\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    assert shown == (ROOT / "examples/first_job.cpp").read_text()
    assert shown.count("\n") <= 25


def test_every_link_leads_somewhere():
    links = [(page, file, anchor) for page in PAGES for file, anchor in links_of(page)]
    assert links
    assert not [f"{page}: {file}#{anchor}" for page, file, anchor in links
                if not file.exists() or (anchor and anchor not in anchors_of(file))]


def test_the_journal_lists_each_of_its_pages():
    index = ROOT / "journal/README.md"
    assert not set(index.parent.glob("*.md")) - {index} - {file for file, _ in links_of(index)}


def test_the_known_issues_are_the_open_bugs_and_name_their_tests():
    section = (ROOT / "docs/known-issues.md").read_text().partition("\n## Open bugs\n")[2].partition("\n## ")[0]
    listed = dict(re.findall(r"\]\(\.\./journal/bugs/([\w-]+\.md)\).*`(?:\w+\.)?(\w+)` \|$", section, re.MULTILINE))
    pages = (ROOT / "journal/bugs").glob("*.md")
    assert set(listed) == {page.name for page in pages if re.search(r"Rank: \d\. State: open", page.read_text())}
    sources = [*(ROOT / "tests").rglob("test_*.py"), *(ROOT / "tests").rglob("*_test.cpp")]
    words = {word for file in sources if "known_issue" in (text := file.read_text())
             for word in re.findall(r"\w+", text)}
    assert not set(listed.values()) - words


def test_each_bug_that_has_no_fix_is_one_of_the_limits_and_keeps_its_proof_and_its_test():
    pages = {page for page in (ROOT / "journal/bugs").glob("*.md")
             if re.search(r"Rank: \d\. State: no fix is possible", page.read_text())}
    assert pages
    assert not [page.name for page in pages if "**Why no fix is possible.**" not in page.read_text()]
    sources = [*(ROOT / "tests").rglob("test_*.py"), *(ROOT / "tests").rglob("*_test.cpp")]
    marked = {name for file in sources for name in re.findall(r'known_issue\(\s*"([\w-]+)"', file.read_text())}
    assert not {page.stem for page in pages} - marked
    linked = [file for file, _ in links_of(ROOT / "docs/known-issues.md")]
    assert not [page.name for page in pages if linked.count(page) != 1]
