#!/usr/bin/python3
"""Usage: check_portability.py BUILD_DIR [ROOT]

Fails if the code uses anything that RHEL 8, with glibc 2.28 and Linux 4.18, lacks. Functions are
found in the compiled libraries, by the version of glibc that introduced them. Constants leave no
trace there, so the likely ones are looked for in the source. `make wheel` is the slow and full check.
"""

import re
import subprocess
import sys
from pathlib import Path

from manylinux.stub_library import exported_symbols, split_version

OLDEST_GLIBC = (2, 28)
GUARDED_FILE = "linux.cpp"
REMEDY = "see src/core/linux.hpp, or define the number and handle the error that an old kernel returns"

# Today's headers turn portable code into calls of these, and older headers do not.
CHOSEN_BY_HEADERS = re.compile(
    r"[fl]?stat(at)?(64)?|mknod(at)?|__isoc23_\w+|__libc_single_threaded|pthread_\w+_clock\w+")

NEWER_CONSTANTS = re.compile(r"""\b(
    MADV_(COLD|PAGEOUT|POPULATE_\w+|DONTNEED_LOCKED|COLLAPSE|GUARD_\w+) | MAP_DROPPABLE | MREMAP_DONTUNMAP
  | MFD_(NOEXEC_SEAL|EXEC) | F_SEAL_(FUTURE_WRITE|EXEC) | CLOSE_RANGE_\w+ | CLONE_(PIDFD|CLEAR_SIGHAND) | P_PIDFD
  | SO_(BUF_LOCK|RESERVE_MEM|TXREHASH|PREFER_BUSY_POLL|BUSY_POLL_BUDGET|BINDTOIFINDEX|TXTIME|PEERPIDFD)
  | TCP_(RTO_\w+|TX_DELAY|INQ|ZEROCOPY_RECEIVE) | IP_LOCAL_PORT_RANGE | STATX_(MNT_ID|DIOALIGN) | RWF_(NOAPPEND|ATOMIC)
  | PR_(SET_VMA|SET_MDWE|SCHED_CORE|SET_MEMORY_MERGE) | IORING_\w+ | FUTEX_LOCK_PI2
  | (SYS|__NR)_(pidfd_\w+|close_range|clone3|openat2|io_uring_\w+|epoll_pwait2|futex_waitv|process_madvise|cachestat)
)\b""", re.VERBOSE)
COMMENT_OR_STRING = re.compile(r'//.*|"(\\.|[^"\\])*"')


def newer_functions():
    """The version of glibc that introduced each function that 2.28 lacks."""
    first = {}
    for name in ("libc.so.6", "libm.so.6"):
        library = subprocess.check_output(["cc", f"-print-file-name={name}"], text=True).strip()
        for symbol in exported_symbols(library):
            number = split_version(symbol.version)[1]
            first[symbol.name] = min(number, first.get(symbol.name, number))
    return {name: ".".join(map(str, number)) for name, number in first.items()
            if number[:2] > OLDEST_GLIBC and not CHOSEN_BY_HEADERS.fullmatch(name)}


def objections_to_calls(build):
    objects = [file for top in ("src", "libs", "apps") for file in (build / top).rglob("*.o")]
    if not objects:
        sys.exit(f"{build} has nothing compiled; run make first")
    newer = newer_functions()
    listing = subprocess.check_output(["nm", "--undefined-only", "--print-file-name", *objects], text=True)
    for file, name in re.findall(r"^.*/(.*)\.o: +U (\w+)$", listing, re.MULTILINE):
        if name in newer and file != GUARDED_FILE:
            yield f"{file}: calls {name}, which came with glibc {newer[name]}; {REMEDY}"


def objections_to_constants(root):
    for top in ("include", "src", "libs", "apps", "python"):
        for file in sorted((root / top).rglob("*.[ch]pp")):
            for number, line in enumerate(file.read_text().splitlines(), 1):
                used = NEWER_CONSTANTS.search(COMMENT_OR_STRING.sub("", line))
                if used and file.name != GUARDED_FILE:
                    yield f"{file.relative_to(root)}:{number}: older headers lack {used[0]}; {REMEDY}"


if __name__ == "__main__":
    root = Path(sys.argv[2]) if sys.argv[2:] else Path(__file__).parents[1]
    sys.exit("\n".join([*objections_to_calls(Path(sys.argv[1])), *objections_to_constants(root)]) or 0)
