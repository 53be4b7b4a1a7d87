"""MkDocs's hooks, which make a site of pages that are also read in the repository.

The site has the repository's layout, with README.md as its first page. It takes in whatever its pages link to, such as
the examples and the journal, so that no link needs a network.
"""
import json
import os
import re
from pathlib import Path

import cpp_reference
from mkdocs.structure.files import File, Files

ROOT = Path(__file__).resolve().parents[2]
HEADERS = ROOT / "include/blockwork"
FENCE = re.compile(r"(^ *```.*?^ *```)", re.DOTALL | re.MULTILINE)
LINK = re.compile(r"(`[^`\n]*`)|\]\((?!https?:)([^)#\s]+)")
LANGUAGES = {".py": "python", ".cpp": "cpp", ".hpp": "cpp", ".sh": "sh", ".sbatch": "sh", ".toml": "toml"}
SEARCHED = "README.md", "docs/", "examples/", "include/", "src/README.md", "src/protocol/README.md"
NOT_SEARCHED = "---\nsearch: {exclude: true}\n---\n"

# A page at a file:// address may run scripts, but may neither fetch a file nor start a worker from one. So the
# search's index and its worker are both wrapped in scripts.
INDEX_SCRIPT = "var __index = {};"
WORKER_SCRIPT = """const NativeWorker = Worker;
Worker = function () {{ return new NativeWorker(URL.createObjectURL(new Blob([{}]))); }};
"""

header_pages = {}


def on_config(config):
    header_pages.update(cpp_reference.pages(HEADERS))
    reference = next(section["Reference"] for section in config.nav if "Reference" in section)
    reference.append({"C++ headers": [{str(header.relative_to(HEADERS)): uri_of(header)}
                                      for header in sorted(header_pages, key=lambda path: (len(path.parts), path))]})


def on_files(files, config):
    site = [file for file in files if file.src_dir != config.docs_dir]  # the theme's
    waiting = [ROOT / "README.md", *header_pages,
               *(Path(file.abs_src_path) for file in files if file.src_dir == config.docs_dir)]
    seen = set()
    while waiting:
        path = waiting.pop()
        if path in seen or not path.exists():  # MkDocs then reports the link
            continue
        seen.add(path)
        uri = uri_of(path)
        if uri.endswith(".md"):
            text = with_links_of_site(markdown_of(path), (ROOT / uri).parent, waiting)
            site.append(File.generated(config, uri, content=text if uri.startswith(SEARCHED) else NOT_SEARCHED + text))
        else:
            site.append(File.generated(config, uri, abs_src_path=str(path)))
    return Files(site)


def uri_of(path):
    name = path.relative_to(ROOT).as_posix()
    if path.is_dir():
        return f"{name}/README.md"
    return name if path.suffix in (".md", ".png", ".css", ".csv", ".json", ".jsonl") else f"{name}.md"


def markdown_of(path):
    name = path.relative_to(ROOT)
    if path in header_pages:
        return header_pages[path]
    if path.is_dir():
        return f"# {name}/\n\nThis folder is in Blockwork's repository. It holds:\n\n" + "".join(
            f"- `{entry.name}`\n" for entry in sorted(path.iterdir()) if entry.name != "__pycache__")
    if path.suffix == ".md":
        return path.read_text()
    return f"# {name}\n\n````{LANGUAGES.get(path.suffix, 'text')}\n{path.read_text()}````\n"


def with_links_of_site(markdown, folder, targets):
    """Makes each link lead to its target's page, and appends the target to `targets`."""
    def replace(link):
        if link[1]:
            return link[0]
        target = (folder / link[2]).resolve()
        targets.append(target / "README.md" if (target / "README.md").is_file() else target)
        return "](" + os.path.relpath(ROOT / uri_of(target), folder)

    parts = FENCE.split(markdown)
    parts[::2] = [LINK.sub(replace, part) for part in parts[::2]]
    return "".join(parts)


def on_post_build(config):
    site = Path(config.site_dir)
    (worker,) = site.glob("assets/javascripts/workers/search.*.min.js")
    (site / "search/worker.js").write_text(WORKER_SCRIPT.format(json.dumps(worker.read_text())))
    (site / "search/search_index.js").write_text(INDEX_SCRIPT.format((site / "search/search_index.json").read_text()))
