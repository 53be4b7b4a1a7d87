"""A web server with ranges and ETags, and with the bad habits of some."""

import contextlib
import gzip
import http.server
import re
import threading
import zlib


def serving(folder, answers_head=True, compresses_from_bytes=None, otherwise=None, fault=lambda path: None,
            gives_dates=False, on_head=lambda: None):
    """Gives its URL. `otherwise` is the contents of any chunk of Zarr 2 that has no file.

    `fault(path)` may give a status to answer with, or a function that gives what to send of a reply that has no
    Content-Length, and so ends with its connection.
    """
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

        def do_GET(self):
            path = folder / self.path[1:]
            body = path.read_bytes() if path.is_file() else otherwise if path.name[:1].isdigit() else None
            if path.is_dir():
                links = (f'<a href="{one.name}{"/" * one.is_dir()}">a file</a>' for one in sorted(path.iterdir()))
                body = f"<html>{''.join(links)}</html>".encode()
            self.fault = fault(self.path)
            if isinstance(self.fault, int):
                return self.reply(self.fault, {}, b"")
            if body is None or (self.command == "HEAD" and not answers_head):
                return self.reply(404, {}, b"")
            headers = {"ETag": f'"{zlib.crc32(body)}"'}
            if gives_dates and path.is_file():
                headers["Last-Modified"] = self.date_time_string(path.stat().st_mtime)
            if not (asked := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))):
                return self.reply(200, headers, body)
            first, last = int(asked[1]), min(int(asked[2]), len(body) - 1)
            headers["Content-Range"], body = f"bytes {first}-{last}/{len(body)}", body[first:last + 1]
            if compresses_from_bytes and len(body) >= compresses_from_bytes:
                headers["Content-Encoding"], body = "gzip", gzip.compress(body, 1)
            self.reply(206, headers, body)

        def do_HEAD(self):
            on_head()
            self.do_GET()

        def reply(self, status, headers, body):
            if callable(self.fault):
                self.close_connection = True
                head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                return self.wfile.write(self.fault(f"HTTP/1.1 {status} -\r\n{head}\r\n".encode() + body))
            self.send_response(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        def log_message(self, *_):
            pass

    return running(Handler)


@contextlib.contextmanager
def running(handler):
    """Gives the URL of a server on loopback."""
    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(self, *_):
            pass

    with Server(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
