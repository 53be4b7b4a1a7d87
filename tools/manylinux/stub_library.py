"""Usage: stub_library.py LIBRARY STUB LIMIT...

Makes a shared library to link against that has only the symbols which LIBRARY had at the versions
LIMIT, such as GLIBC_2.28. A program linked against it then runs with that older library: it gets the
older version of a symbol that has several, and a call to a newer function fails to link.
"""

import collections
import re
import subprocess
import sys
import tempfile
from pathlib import Path

Symbol = collections.namedtuple("Symbol", "name version address size kind binding")
SECTIONS = {"FUNC": (".text", "function"), "IFUNC": (".text", "function"), "OBJECT": (".bss", "object"),
            "TLS": ('.section .tbss,"awT",@nobits', "tls_object")}


def split_version(version):
    """GLIBC_2.2.5 gives ("GLIBC", (2, 2, 5))."""
    family, _, number = version.rpartition("_")
    return family, tuple(map(int, re.findall(r"\d+", number)))


def exported_symbols(library):
    table = subprocess.check_output(["readelf", "--dyn-syms", "--wide", library], text=True)
    for row in map(str.split, table.splitlines()):
        if len(row) >= 8 and row[3] in SECTIONS and row[6] not in ("UND", "ABS") and "@" in row[7]:
            name, version = re.split("@+", row[7])
            yield Symbol(name, version, row[1], int(row[2], 0), row[3], row[4])


def newest_within(symbols, limits):
    chosen = {}
    for symbol in sorted(symbols, key=lambda symbol: split_version(symbol.version)):
        family, number = split_version(symbol.version)
        if number and family in limits and number <= limits[family]:
            chosen[symbol.name] = symbol
    return list(chosen.values())


def assembly(symbols):
    # Aliases must share an address. The linker copies a variable such as `environ` into the program,
    # and the library must then find that copy under its other names too.
    aliases = collections.defaultdict(list)
    for symbol in symbols:
        aliases[symbol.kind, symbol.address].append(symbol)
    for (kind, _), group in aliases.items():
        section, symbol_type = SECTIONS[kind]
        yield f"{section}\n.balign 32"
        for name, _, _, size, _, binding in group:
            yield f"{'.weak' if binding == 'WEAK' else '.globl'} {name}"
            yield f".type {name}, @{symbol_type}\n.size {name}, {size}\n{name}:"
        yield f".zero {max(1, *(symbol.size for symbol in group))}"


def version_script(symbols):
    for version in sorted({symbol.version for symbol in symbols}):
        names = "".join(f"{symbol.name};" for symbol in symbols if symbol.version == version)
        yield f"{version} {{ {names} }};"


def main(library, stub, *limits):
    symbols = newest_within(exported_symbols(library), dict(map(split_version, limits)))
    with tempfile.TemporaryDirectory() as scratch:
        source, versions = Path(scratch, "stub.s"), Path(scratch, "versions")
        source.write_text("\n".join(assembly(symbols)) + "\n")
        versions.write_text("\n".join(version_script(symbols)))
        subprocess.check_call(["gcc", "-shared", "-nostdlib", source, "-o", stub,
                               f"-Wl,-z,noexecstack,-soname,{Path(stub).name},--version-script,{versions}"])


if __name__ == "__main__":
    main(*sys.argv[1:])
