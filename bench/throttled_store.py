"""A read-only S3 server that is as slow as a real store, and counts what it is asked for.

Many keys may stand for one file with a few bytes changed, so a few days can be served under thousands of dates.
Requests for other buckets can be passed on to a real server, with the same latency.
"""
import bisect
import contextlib
import http.client
import random
import socket
import socketserver
import threading
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

SLICE_BYTES = 1 << 20
LOOPBACK = ("127.0.0.1", 0)


@dataclass(frozen=True)
class Object:
    path: Path
    size: int
    patches: tuple[tuple[int, bytes], ...] = ()  # by rising offset

    @property
    def etag(self) -> str:
        return f'"{zlib.crc32(repr(self).encode()):08x}"'


class Store(socketserver.ThreadingTCPServer):
    """Serves `objects` as the bucket `bucket`. All connections share `total_rate`, in bytes a second."""
    allow_reuse_address = daemon_threads = True
    request_queue_size = 4096

    def __init__(self, objects: dict[str, Object], total_rate: float, stream_rate: float = 80e6,
                 latency_s: tuple[float, float] = (0.03, 0.1), address: tuple[str, int] = LOOPBACK) -> None:
        super().__init__(address, Connection)
        self.objects, self.keys = objects, sorted(objects)
        self.total_rate, self.stream_rate, self.latency_s = total_rate, stream_rate, latency_s
        self.endpoint = f"http://{address[0]}:{self.server_address[1]}"
        self.counts: Counter[str] = Counter()
        self.listed_at = 0.0  # when the last page of the first listing went out
        self.lock = threading.Lock()
        self.link_free_at = 0.0
        self.sent: list[tuple[float, Object, int]] | None = None  # Make it a list to get each slice's time and size.
        self.other_buckets: str | None = None  # the HOST:PORT of their server

    def take_counts(self) -> Counter[str]:
        with self.lock:
            counts, self.counts = self.counts, Counter()
        return counts

    def count(self, what: str, number: int = 1) -> None:
        with self.lock:
            self.counts[what] += number

    def book_link(self, size: int) -> float:
        """The time at which the shared link will have carried so many more bytes."""
        with self.lock:
            self.link_free_at = max(self.link_free_at, time.monotonic()) + size / self.total_rate
            return self.link_free_at

    def page(self, query: dict[str, str]) -> bytes:
        prefix, most = query.get("prefix", ""), int(query.get("max-keys", 1000))
        after = query.get("continuation-token", query.get("start-after", ""))
        at = max(bisect.bisect_left(self.keys, prefix), bisect.bisect_right(self.keys, after))
        entries: list[str] = []
        while (has_more := at < len(self.keys) and self.keys[at].startswith(prefix)) and len(entries) < most:
            after = self.keys[at]
            if "delimiter" in query and (slash := after.find("/", len(prefix))) >= 0:
                entries.append(f"<CommonPrefixes><Prefix>{after[:slash + 1]}</Prefix></CommonPrefixes>")
                after = after[:slash] + "/~"
            else:
                one = self.objects[after]
                entries.append(f"<Contents><Key>{after}</Key><Size>{one.size}</Size><ETag>{one.etag}</ETag></Contents>")
            at = bisect.bisect_right(self.keys, after)
        token = f"<NextContinuationToken>{after}</NextContinuationToken>" if has_more else ""
        return (f"<ListBucketResult><IsTruncated>{str(has_more).lower()}</IsTruncated>{token}{''.join(entries)}"
                "</ListBucketResult>").encode()


class Connection(socketserver.StreamRequestHandler):
    server: Store
    request: socket.socket
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            while line := self.rfile.readline().decode():
                method, target, _ = line.split()
                lines = (header.decode().partition(":") for header in iter(lambda: self.rfile.readline().strip(), b""))
                headers = {name.lower(): value.strip() for name, _, value in lines}
                time.sleep(random.uniform(*self.server.latency_s))
                if self.server.other_buckets and not target.startswith("/bucket"):
                    self.pass_on(self.server.other_buckets, method, target, headers)
                else:
                    self.answer(method, target, headers)

    def pass_on(self, server: str, method: str, target: str, headers: dict[str, str]) -> None:
        if headers.pop("expect", None):
            self.request.sendall(b"HTTP/1.1 100 -\r\n\r\n")
        size = int(headers.get("content-length", 0))
        if len(sent := self.rfile.read(size)) < size:
            raise ConnectionResetError
        with contextlib.closing(http.client.HTTPConnection(server)) as connection:
            connection.request(method, target, sent, headers)
            reply = connection.getresponse()
            body = reply.read()
        self.server.count("passed on")
        self.server.count("bytes passed on", size + len(body))
        kept = "".join(f"{name}: {value}\r\n" for name, value in reply.getheaders()
                       if name.lower() not in ("content-length", "transfer-encoding", "connection"))
        self.send_head(reply.status, int(reply.getheader("content-length", len(body))), kept)
        self.request.sendall(body)

    def answer(self, method: str, target: str, headers: dict[str, str]) -> None:
        url = urlsplit(target)
        if "list-type" in url.query:
            self.server.count("LIST")
            self.send_text(200, self.server.page(dict(parse_qsl(url.query))))
            if not self.server.counts["GET"]:
                self.server.listed_at = time.monotonic()
            return
        self.server.count(method)
        one = self.server.objects.get(unquote(url.path).removeprefix("/bucket/"))
        if one is None:
            return self.send_text(404, b"" if method == "HEAD" else b"<Error><Code>NoSuchKey</Code></Error>")
        if headers.get("if-match", one.etag) != one.etag:
            return self.send_text(412, b"")
        first, last = map(int, headers.get("range", f"bytes=0-{one.size}").removeprefix("bytes=").split("-"))
        end = min(last + 1, one.size)
        self.send_head(206 if "range" in headers else 200, end - first,
                       f"ETag: {one.etag}\r\nContent-Range: bytes {first}-{end - 1}/{one.size}\r\n")
        if method == "GET":
            self.send_range(one, first, end)

    def send_head(self, status: int, size: int, more: str = "") -> None:
        self.request.sendall(f"HTTP/1.1 {status} -\r\nContent-Length: {size}\r\n{more}\r\n".encode())

    def send_text(self, status: int, text: bytes) -> None:
        self.send_head(status, len(text))
        self.request.sendall(text)

    def send_range(self, one: Object, at: int, end: int) -> None:
        due = time.monotonic()
        with one.path.open("rb") as file:
            for offset, patch in (*one.patches, (end, b"")):
                while at < min(offset, end):
                    size = min(offset - at, end - at, SLICE_BYTES)
                    due = max(due + size / self.server.stream_rate, self.server.book_link(size))
                    time.sleep(max(0, due - time.monotonic()))
                    self.server.count("bytes", size)
                    if self.server.sent is not None:
                        self.server.sent.append((time.time(), one, size))
                    at += self.request.sendfile(file, at, size)
                if offset <= at and (part := patch[at - offset:end - offset]):
                    self.request.sendall(part)
                    at += len(part)


@contextlib.contextmanager
def serving(objects: dict[str, Object], total_rate: float, address: tuple[str, int] = LOOPBACK) -> Iterator[Store]:
    with Store(objects, total_rate, address=address) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        try:
            yield store
        finally:
            store.shutdown()
