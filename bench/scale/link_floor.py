import select
import time

import barrier

MAX_SECONDS = 4


def link_floor(hosts, size):
    """The seconds to receive so many bytes by plain TCP from these hosts at once, scaled up from a sample."""
    streams = [barrier.open_stream(host) for host in hosts]
    buffer, received, start = bytearray(1 << 20), 0, time.monotonic()
    while received < size and time.monotonic() < start + MAX_SECONDS:
        received += sum(stream.recv_into(buffer) for stream in select.select(streams, [], [], 1)[0])
    seconds = time.monotonic() - start
    for stream in streams:
        stream.close()
    return seconds * size / max(received, 1)
