"""A proxy before the S3 server that lets a test refuse, hold or repeat chosen requests."""

import contextlib
import http.client
import http.server
import threading


class Request:
    def __init__(self, handler, server):
        self._server, self.headers = server, handler.headers
        self.method, self.target = handler.command, handler.path
        self._body = handler.rfile.read(int(handler.headers.get("content-length", 0)))

    def send(self):
        """Has the server carry it out, now or long after its sender has given up. Returns the reply."""
        with contextlib.closing(http.client.HTTPConnection(self._server)) as connection:
            headers = {name: value for name, value in self.headers.items() if name.lower() != "expect"}
            connection.putrequest(self.method, self.target, skip_host=True, skip_accept_encoding=True)
            for header in headers.items():
                connection.putheader(*header)
            connection.endheaders(self._body)
            reply = connection.getresponse()
            return reply.status, dict(reply.getheaders()), reply.read()


def refusal(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


@contextlib.contextmanager
def hooked(s3, monkeypatch, hook):
    """Meanwhile, the reply to each request is `hook(request)`."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def serve(self):
            status, headers, body = hook(Request(self, s3.server.removeprefix("http://")))
            headers = {name.lower(): value for name, value in headers.items() if name.lower() != "transfer-encoding"}
            if self.command != "HEAD" or not headers:
                headers["content-length"] = len(body)
            head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            self.wfile.write(f"HTTP/1.1 {status} -\r\n{head}\r\n".encode() + (b"" if self.command == "HEAD" else body))

        do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = serve

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

    with Server(("127.0.0.1", 0), Handler) as proxy, monkeypatch.context() as patch:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_address[1]}")
        try:
            yield
        finally:
            proxy.shutdown()
