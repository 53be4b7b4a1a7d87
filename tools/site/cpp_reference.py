"""Makes a page of Markdown from each public C++ header.

Doxygen says which declarations are public, and where they are. Their text and their comments come from the header
itself, because its comments are plain ones, and one of them often serves several declarations.
"""
import html
import re
import subprocess
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

DOXYFILE = """
INPUT = {folder}
OUTPUT_DIRECTORY = {output}
RECURSIVE = YES
EXCLUDE = {folder}/detail
STRIP_FROM_PATH = {folder}
EXTRACT_ALL = YES
GENERATE_HTML = NO
GENERATE_LATEX = NO
GENERATE_XML = YES
XML_PROGRAMLISTING = NO
QUIET = YES
WARNINGS = NO
"""
INTERNAL = re.compile(r"^(?!bw\b)|::(detail|components)\b")


@dataclass(frozen=True)
class Declaration:
    line: int  # from 0
    scope: str  # the class or the namespace; for a class, itself
    name: str
    kind: str  # Doxygen's, such as "class", "function" or "variable"


def pages(folder):
    """Maps each header under `folder` to its page."""
    return {folder / header: page_of(header, (folder / header).read_text().splitlines(), declarations)
            for header, declarations in sorted(public_declarations(folder).items())}


def public_declarations(folder):
    found = defaultdict(list)

    def add(element, scope, name):
        place = element.find("location")
        if element.get("prot") == "public" and name != "serialize":
            found[place.get("file")].append(Declaration(int(place.get("line")) - 1, scope, name, element.get("kind")))

    with tempfile.TemporaryDirectory() as output:
        subprocess.run(["doxygen", "-"], input=DOXYFILE.format(folder=folder, output=output), text=True, check=True)
        for path in sorted(Path(output).glob("xml/*.xml")):
            for compound in ElementTree.parse(path).iter("compounddef"):
                scope = compound.findtext("compoundname")
                if INTERNAL.search(scope) or compound.get("prot", "public") != "public":
                    continue
                add(compound, scope, scope)
                for member in compound.iter("memberdef"):
                    add(member, scope, member.findtext("name"))
    return found


def page_of(header, lines, declarations):
    first_code = next(number for number, line in enumerate(lines) if number and line and not is_comment(line))
    parts = [f"# {header}", f"```cpp\n#include <blockwork/{header}>\n```", prose(lines[1:first_code])]
    classes = {each.scope: each.line for each in declarations if each.kind in ("class", "struct")}
    by_line = {each.line: each for each in reversed(declarations)}
    in_order = sorted(by_line.values(), key=lambda each: (classes.get(each.scope, each.line), each.line))

    groups, end = [], None  # declarations that follow each other directly share a comment
    for each in in_order:
        first = first_line(lines, each.line)
        is_class = each.kind in ("class", "struct")
        if first != end or is_class:
            groups.append((comment_above(lines, first), [], []))
        text, end = text_from(lines, first, has_body=is_class or each.kind in ("function", "friend"))
        groups[-1][1].append(each)
        groups[-1][2].append(text)
        end = None if is_class else end

    for comment, members, texts in groups:
        in_class = members[0].scope in classes and members[0].name != members[0].scope
        names = dict.fromkeys(each.name.removeprefix("bw::") for each in members if each.kind != "variable")
        if names or not in_class:
            parts.append(f"{'###' if in_class else '##'} `{', '.join(names or [members[0].name])}`")
        parts += ["```cpp\n" + "\n".join(texts) + "\n```", prose(comment)]
    return "\n\n".join(filter(None, parts)) + "\n"


def is_comment(line):
    return line.lstrip().startswith("//")


def first_line(lines, number):
    """Doxygen gives the line of the name, but a template's parameters or a long type may come before it."""
    while (code := lines[number - 1].split("//")[0].strip()) and code[-1] not in ";{}:":
        number -= 1
    return number


def comment_above(lines, number):
    first = number
    while is_comment(lines[first - 1]):
        first -= 1
    return lines[first:number]


def text_from(lines, first, has_body):
    """A declaration without its body, and the number of the line after it."""
    indent = len(lines[first]) - len(lines[first].lstrip())
    source = "\n".join(line[indent:] for line in lines[first:])
    depth, body = 0, None
    for token in re.finditer(r"//.*|\"(?:\\.|[^\"\n])*\"|\s+: (?=[\w:]+[({])|[(){};]", source):
        if has_body and body is None and depth == 0 and token[0].strip() in ("{", ":"):
            body = token.start()
        depth += (token[0] in "({") - (token[0] in ")}")
        rest = source[token.end():].partition("\n")[0]
        if depth == 0 and (token[0] == ";" or token[0] == "}" and has_body and not rest.split("//")[0].strip()):
            text = source[:token.end()] if body is None else source[:body].rstrip() + ";"
            remark = re.search(r"// (?!NOLINT).*", rest)
            return text + (f"  {remark[0]}" if remark else ""), first + source.count("\n", 0, token.end()) + 1
    raise ValueError(f"this declaration has no end: {lines[first]}")


def prose(comment):
    """Indented paragraphs are examples. In the others, only `code` has a meaning."""
    text = "\n".join(line.strip()[3:] for line in comment).strip("\n")
    paragraphs = []
    for paragraph in filter(None, text.split("\n\n")):
        if paragraph.startswith("  "):
            paragraphs.append("```cpp\n" + re.sub(r"(?m)^  ", "", paragraph) + "\n```")
        else:
            paragraphs.append(re.sub(r"`[^`]*`|[<&*]", lambda found: found[0] if found[0][0] == "`" else
                                     html.escape(found[0]).replace("*", r"\*"), paragraph))
    return "\n\n".join(paragraphs)
