"""The store of fleets.py. It has one thread, so that thousands of connections take little from the fleet."""
import asyncio
import bisect
import contextlib
import os
import random
import re
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

from fleets_draws import Terms


class Store:
    """Serves a folder as the bucket `sea`. All replies share one link, slice by slice."""
    SLICE = 1 << 17
    MAX_KEPT_CONNECTIONS = 2000  # A fleet may open ten times as many, and would keep them all.

    def __init__(self, folder: Path, terms: Terms, rate: float) -> None:
        self.folder, self.terms, self.rate, self.dice = folder, terms, rate, random.Random(0)
        self.sizes = {str(path.relative_to(folder)): path.stat().st_size
                      for path in folder.rglob("*") if path.is_file()}
        self.keys = sorted(self.sizes)
        # For each request: its time, method, key, first byte, and the bytes that were sent.
        self.log: list[list[Any]] = []
        self.free_at, self.connections, self.busy_seconds = 0.0, 0, 0.0
        self.loop = asyncio.new_event_loop()
        self.server = self.loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1", 0, backlog=4096))
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        self.thread = threading.Thread(target=self.loop.run_forever)
        self.thread.start()

    def close(self) -> None:
        async def hang_up() -> None:
            self.busy_seconds = time.thread_time()
            self.server.close()
            others = asyncio.all_tasks() - {asyncio.current_task()}
            for task in others:
                task.cancel()
            await asyncio.gather(*others, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(hang_up(), self.loop).result()
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.connections += 1
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            is_kept = True
            while is_kept:
                request = (await reader.readuntil(b"\r\n\r\n")).decode()
                is_kept = self.connections <= self.MAX_KEPT_CONNECTIONS
                await self.answer(request, reader, writer, ["Connection: close"] * (not is_kept))
        self.connections -= 1

    def listing(self, query: dict[str, str]) -> str:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        at = max(bisect.bisect_left(self.keys, prefix), bisect.bisect_right(self.keys, after))
        entries: list[str] = []
        while (has_more := at < len(self.keys) and self.keys[at].startswith(prefix)) \
                and len(entries) < int(query.get("max-keys", 1000)):
            after, size = self.keys[at], self.sizes[self.keys[at]]
            if "delimiter" in query and (slash := after.find("/", len(prefix))) >= 0:
                entries.append(f"<CommonPrefixes><Prefix>{after[:slash + 1]}</Prefix></CommonPrefixes>")
                after = after[:slash] + "/~"
            else:
                entries.append(f'<Contents><Key>{after}</Key><Size>{size}</Size><ETag>"{size}"</ETag></Contents>')
            at = bisect.bisect_right(self.keys, after)
        token = f"<NextContinuationToken>{after}</NextContinuationToken>" * has_more
        return (f"<ListBucketResult><IsTruncated>{str(has_more).lower()}</IsTruncated>{token}{''.join(entries)}"
                "</ListBucketResult>")

    async def answer(self, request: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                     closing: list[str]) -> None:
        method, target = request.split()[:2]
        url, terms = urlsplit(target), self.terms
        key = unquote(url.path).removeprefix("/sea/")
        entry: list[Any] = [time.monotonic(), method, key, 0, 0]
        self.log.append(entry)

        def reply(status: int, *headers: str, text: str = "", length: int | None = None) -> None:
            lines = f"HTTP/1.1 {status} -", f"Content-Length: {len(text) if length is None else length}", *headers
            writer.write(("\r\n".join([*lines, *closing]) + "\r\n\r\n" + text * (method == "GET")).encode())

        await asyncio.sleep(terms.latency * (20 if self.dice.random() < terms.slow_share else 1))
        if self.dice.random() < terms.refused_share:
            return reply(503, text="<Error><Code>SlowDown</Code></Error>")
        if "list-type" in url.query:
            return reply(200, text=self.listing(dict(parse_qsl(url.query))))
        if key not in self.sizes:
            return reply(404, text="<Error><Code>NoSuchKey</Code></Error>")
        size, asked = self.sizes[key], re.search(r"(?i)\nrange: bytes=(\d+)-(\d+)", request)
        first, end = (int(asked[1]), min(int(asked[2]) + 1, size)) if asked else (0, size)
        if first >= size:
            return reply(416)
        part = [f"Content-Range: bytes {first}-{end - 1}/{size}"] if asked else []
        reply(206 if asked else 200, f'ETag: "{size}"', *part, length=end - first)
        entry[3] = first
        for at in range(first, end if method == "GET" else 0, self.SLICE):
            if reader.at_eof():  # A request that was called off takes no more of the link.
                raise ConnectionResetError
            count, now = min(self.SLICE, end - at), time.monotonic()
            self.free_at = max(self.free_at, now - 0.01) + count / self.rate
            entry[4] += count
            await asyncio.sleep(max(self.free_at - now, count / terms.stream_rate - 0.001))
            with open(self.folder / key, "rb", buffering=0) as file:
                writer.write(os.pread(file.fileno(), count, at))
            await writer.drain()
