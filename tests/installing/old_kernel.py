"""Usage: old_kernel.py COMMAND...

Runs the command under a seccomp filter that refuses what Linux 4.18 lacks, with the errors that it gives:
later system calls, later advice for madvise, and later socket options. It is for x86-64.
"""

import ctypes
import errno
import os
import struct
import sys

# The numbers of the last ones that 4.18 has: rseq, MADV_KEEPONFORK and SO_ZEROCOPY.
LAST_CALL, LAST_ADVICE, LAST_SOCKET_OPTION = 334, 19, 60
MADVISE, SETSOCKOPT, SOL_SOCKET = 28, 54, 1
LOAD, IF_EQUAL, IF_GREATER, RETURN = 0x20, 0x15, 0x25, 0x06
CALL, SECOND_ARGUMENT, THIRD_ARGUMENT = 0, 24, 32  # offsets in struct seccomp_data
ALLOW, REFUSE = 0x7FFF0000, 0x00050000
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2


def refuse(error, *conditions):
    """Instructions (code, skip if true, skip if false, operand) that fall through unless all conditions hold."""
    rule = [(RETURN, 0, 0, REFUSE | error)]
    for offset, test, value in reversed(conditions):
        rule = [(LOAD, 0, 0, offset), (test, 0, len(rule), value), *rule]
    return rule


program = [
    *refuse(errno.ENOSYS, (CALL, IF_GREATER, LAST_CALL)),
    *refuse(errno.EINVAL, (CALL, IF_EQUAL, MADVISE), (THIRD_ARGUMENT, IF_GREATER, LAST_ADVICE)),
    *refuse(errno.ENOPROTOOPT, (CALL, IF_EQUAL, SETSOCKOPT), (SECOND_ARGUMENT, IF_EQUAL, SOL_SOCKET),
            (THIRD_ARGUMENT, IF_GREATER, LAST_SOCKET_OPTION)),
    (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
libc = ctypes.CDLL(None)
assert libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert libc.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(program), ctypes.addressof(code))) == 0
os.execvp(sys.argv[1], sys.argv[1:])
