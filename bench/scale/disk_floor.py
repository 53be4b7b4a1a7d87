import os
import time


def disk_floor(path, size):
    """The seconds to write and sync so many bytes. The disk is started on each piece at once."""
    piece = os.urandom(4 << 20)
    start = time.monotonic()
    with open(path, "wb", buffering=0) as file:
        for offset in range(0, size, len(piece)):
            file.write(piece[:size - offset])
            os.posix_fadvise(file.fileno(), offset, len(piece), os.POSIX_FADV_DONTNEED)
        os.fsync(file.fileno())
    seconds = time.monotonic() - start
    os.unlink(path)
    return seconds
