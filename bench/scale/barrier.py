"""A server on each of the ledger's hosts, which lets all machines begin a run together, and helps to time a link."""
import asyncio
import collections
import contextlib
import os
import socket
import time

PORT = 2381
TIMEOUT_SECONDS = 60  # from when nine in ten have come; then the run goes ahead without the rest


def wait(host, run, count):
    """Returns the time of day at which the run is to begin. It is a little ahead, so that all have heard it by then."""
    while True:
        with contextlib.suppress(OSError, ValueError), socket.create_connection((host, PORT)) as connection:
            connection.sendall(f"wait {run} {count}\n".encode())
            return float(connection.makefile().readline())
        time.sleep(0.5)


def open_stream(host):
    """A socket on which bytes arrive as fast as the link allows."""
    connection = socket.create_connection((host, PORT))
    connection.sendall(b"stream\n")
    return connection


async def serve():
    arrived = collections.Counter()
    complete = collections.defaultdict(asyncio.Event)
    begins_at = {}
    noise = os.urandom(1 << 20)

    async def hold(writer, run, count):
        arrived[run] += 1
        if arrived[run] < 0.9 * count:  # such as a machine that died early in the run before
            await complete[run].wait()
        elif arrived[run] < count:
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(complete[run].wait(), TIMEOUT_SECONDS)
        complete[run].set()
        writer.write(f"{begins_at.setdefault(run, time.time() + 0.5 + count / 1000)}\n".encode())

    async def answer(reader, writer):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            match (await reader.readline()).split():
                case [b"wait", run, count]:
                    await hold(writer, run, int(count))
                case [b"stream"]:
                    while True:
                        writer.write(noise)
                        await writer.drain()

    await (await asyncio.start_server(answer, "0.0.0.0", PORT, backlog=4096)).serve_forever()


if __name__ == "__main__":
    asyncio.run(serve())
