"""Lets all machines begin a run together. A caller names the run and the count, and waits to be hung up on."""
import asyncio
import collections
import contextlib
import socket
import time

PORT = 2381
TIMEOUT_SECONDS = 60  # then the run goes ahead without those that are missing


def wait(host, run, count):
    while True:
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection((host, PORT)) as connection:
            connection.sendall(f"{run} {count}\n".encode())
            connection.recv(1)
            return
        time.sleep(0.5)


async def serve():
    arrived = collections.Counter()
    complete = collections.defaultdict(asyncio.Event)

    async def hold(reader, writer):
        run, count = (await reader.readline()).split()
        arrived[run] += 1
        if arrived[run] < int(count):
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(complete[run].wait(), TIMEOUT_SECONDS)
        complete[run].set()
        writer.close()

    await (await asyncio.start_server(hold, "0.0.0.0", PORT, backlog=4096)).serve_forever()


if __name__ == "__main__":
    asyncio.run(serve())
