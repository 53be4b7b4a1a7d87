"""A real S3 server behind fault_proxy.py, and a client that shares no code with Blockwork's.

As a program it serves the folder that it is given, prints the AWS_ variables, and ends when it has read a line.
"""

import contextlib
import functools
import hashlib
import hmac
import http.client
import json
import os
import socket
import ssl
import subprocess
import sys
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

SERVER = Path(__file__).resolve().parents[2] / "tools/s3_server.sh"
PROXY = Path(__file__).with_name("fault_proxy.py")
KEY_ID, SECRET = "blockwork-test-id", "blockwork-test-secret"
DIES_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]


@functools.cache
def why_no_server():
    """Builds it if need be. Only the lack of Go is an excuse."""
    done = subprocess.run([SERVER, "--build"], capture_output=True, text=True)
    assert done.returncode in (0, 3), done.stderr
    return done.stderr.strip() if done.returncode else None


def make_certificate(folder, host):
    certificate, key = folder / "certificate.pem", folder / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                    "-subj", "/CN=test", "-addext", f"subjectAltName=IP:{host}", "-out", certificate, "-keyout", key],
                   check=True, capture_output=True)
    return certificate, key


def is_listening(pid, port):
    """Whether that very process is. A connection could also reach another test's, which has taken the port."""
    with contextlib.suppress(OSError):
        own = {os.readlink(fd) for fd in Path(f"/proc/{pid}/fd").iterdir()}
        sockets = [line.split() for table in Path(f"/proc/{pid}/net").glob("tcp*")
                   for line in table.read_text().splitlines()[1:]]
        return any(one[1].endswith(f":{port:04X}") and one[3] == "0A" and f"socket:[{one[9]}]" in own
                   for one in sockets)
    return False


def timestamp():
    return time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())


def query_of(**parameters):
    return urllib.parse.urlencode(sorted((name.replace("_", "-"), value) for name, value in parameters.items()),
                                  quote_via=urllib.parse.quote)


class StoreClient:
    """Speaks to a server that is running, perhaps on another host."""

    def __init__(self, host, port, region="us-east-1", certificate=None):
        self.host, self._port, self.region, self.certificate = host, port, region, certificate
        self.endpoint = self.server = f"{'https' if certificate else 'http'}://{host}:{port}"

    @property
    def environment(self):
        return dict(AWS_ENDPOINT_URL=self.endpoint, AWS_ACCESS_KEY_ID=KEY_ID, AWS_SECRET_ACCESS_KEY=SECRET,
                    AWS_REGION=self.region, AWS_EC2_METADATA_DISABLED="true")

    def _scope(self, now):
        return f"{now[:8]}/{self.region}/s3/aws4_request"

    def _signature(self, now, method, path, query, headers):
        canonical = "\n".join([method, path, query, *map(":".join, headers.items()), "", ";".join(headers),
                               "UNSIGNED-PAYLOAD"])
        key = f"AWS4{SECRET}".encode()
        digest = hashlib.sha256(canonical.encode()).hexdigest()
        for text in *self._scope(now).split("/"), f"AWS4-HMAC-SHA256\n{now}\n{self._scope(now)}\n{digest}":
            key = hmac.digest(key, text.encode(), "sha256")
        return key.hex()

    def presign(self, url, seconds=3600):
        """For a GET from `endpoint`. The signature comes last."""
        path, now = urllib.parse.quote(url.removeprefix("s3:/")), timestamp()
        query = query_of(X_Amz_Algorithm="AWS4-HMAC-SHA256", X_Amz_Credential=f"{KEY_ID}/{self._scope(now)}",
                         X_Amz_Date=now, X_Amz_Expires=seconds, X_Amz_SignedHeaders="host")
        signature = self._signature(now, "GET", path, query, {"host": self.endpoint.partition("//")[2]})
        return f"{self.endpoint}{path}?{query}&X-Amz-Signature={signature}"

    def request(self, method, url, body=b"", metadata=(), **query):
        """Returns the reply's body, or None for status 404."""
        host, path = f"{self.host}:{self._port}", urllib.parse.quote(url.removeprefix("s3:/"))
        query, now = query_of(**query), timestamp()
        headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        headers |= {f"x-amz-meta-{name}": value for name, value in sorted(dict(metadata).items())}
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={KEY_ID}/{self._scope(now)}, "
                                    f"SignedHeaders={';'.join(headers)}, "
                                    f"Signature={self._signature(now, method, path, query, headers)}")
        connection = http.client.HTTPConnection(host) if not self.certificate else http.client.HTTPSConnection(
            host, context=ssl.create_default_context(cafile=self.certificate))
        connection.request(method, f"{path}?{query}" if query else path, body, headers)
        reply = connection.getresponse()
        data = reply.read()
        connection.close()
        assert reply.status < 300 or reply.status == 404, data
        return None if reply.status == 404 else data

    def get(self, url):
        return self.request("GET", url)

    def put(self, url, data):
        assert self.request("PUT", url, data) is not None

    def upload(self, path, url=None):
        """A file, or a folder with all that is in it. Returns its URL, which by default has its name."""
        path, url = Path(path), url or f"s3://bucket/{Path(path).name}"
        files = {f"{url}/{one.relative_to(path)}": one for one in path.rglob("*") if one.is_file()}
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda item: self.put(item[0], item[1].read_bytes()), (files or {url: path}).items()))
        return url

    def objects(self, prefix="s3://bucket/"):
        """The URL, the ETag and the size of each."""
        bucket, _, start = prefix.removeprefix("s3://").partition("/")
        found = []
        while page := ElementTree.fromstring(self.request(
                "GET", f"s3://{bucket}", list_type=2, prefix=start, start_after=found[-1][0] if found else "")
        ).findall("{*}Contents"):
            found += [(one.findtext("{*}Key"), one.findtext("{*}ETag"), int(one.findtext("{*}Size"))) for one in page]
        return [(f"s3://{bucket}/{key}", etag, size) for key, etag, size in found]

    def list(self, prefix="s3://bucket/"):
        return [url for url, _, _ in self.objects(prefix)]

    def download(self, url, path):
        """An object, or all those beneath a prefix. Returns the path."""
        for one in self.list(f"{url}/") or [url]:
            target = Path(f"{path}{one.removeprefix(url)}")
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(self.get(one))
        return path

    def open_uploads(self, bucket="s3://bucket"):
        """The keys of the multipart uploads that were neither completed nor aborted."""
        reply = ElementTree.fromstring(self.request("GET", bucket, uploads=""))
        return [key.text for key in reply.findall("{*}Upload/{*}Key")]

    def make_public(self, bucket="bucket"):
        """Lets anyone read it, and returns the URL under which a browser would."""
        statement = dict(Effect="Allow", Principal="*", Action=["s3:GetObject", "s3:ListBucket"],
                         Resource=[f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"])
        self.request("PUT", f"s3://{bucket}", json.dumps(dict(Statement=[statement])).encode(), policy="")
        return f"{self.endpoint}/{bucket}"


class ObjectStore(StoreClient):
    """Jobs use `endpoint`, which is the proxy's. The methods here go straight to the server, and are not counted.

    With `tls` or a `port` there is no proxy. Further options are the server's own.
    """

    def __init__(self, folder, *options, host="127.0.0.1", port=0, tls=False, region="us-east-1"):
        self.folder, self.host, certificate = Path(folder), host, None
        self._options, self._processes = ["--region", region, *options], []
        self.folder.mkdir(parents=True, exist_ok=True)
        if tls:
            certificate, key = make_certificate(self.folder, host)
            self._options += ["--cert", certificate, "--key", key]
        while not self._start_server(port):  # Another test may have taken the port.
            assert len(self._processes) < 5, "the S3 server does not start"
        super().__init__(host, self._port, region, certificate)
        if not tls and not port:
            proxy = self._start(sys.executable, PROXY, f"{host}:0", f"{host}:{self._port}", stdout=subprocess.PIPE)
            self.endpoint = f"http://{host}:{int(proxy.stdout.readline())}"
        if not (self.folder / "buckets/bucket").exists():
            self.request("PUT", "s3://bucket")

    @property
    def environment(self):
        return super().environment | dict(AWS_CONFIG_FILE=str(self.folder / "config"),
                                          AWS_SHARED_CREDENTIALS_FILE=str(self.folder / "credentials"))

    def _start(self, *command, **popen):
        self._processes.append(subprocess.Popen([*DIES_WITH_PARENT, *command], stdin=subprocess.DEVNULL, **popen))
        return self._processes[-1]

    def _start_server(self, port):
        with socket.create_server((self.host, port)) as probe:
            self._port = probe.getsockname()[1]
        server = self._start(SERVER, self.folder / "buckets", f"{self.host}:{self._port}", *self._options,
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while server.poll() is None:
            if is_listening(server.pid, self._port):
                return True
            time.sleep(0.01)
        return False

    def __enter__(self):
        return self

    def __exit__(self, *error):
        for process in self._processes:
            process.kill()
            process.communicate()

    def _control(self, method, query=""):
        connection = http.client.HTTPConnection(self.endpoint.partition("//")[2])
        connection.request(method, f"/_proxy?{query}")
        return json.load(connection.getresponse())

    def faults(self, **settings):
        """Changes the proxy's settings, as in faults(reset=0.1, latency_ms=30). Returns its counts, and clears them."""
        return self._control("POST", urllib.parse.urlencode(settings))

    def counts(self):
        """By method, with LIST apart from GET; by fault; and connections, most_in_flight, bytes_down and bytes_up."""
        return self._control("GET")


if __name__ == "__main__" and not why_no_server():
    with ObjectStore(sys.argv[1]) as store:
        print(*map("=".join, store.environment.items()), "", sep="\n", flush=True)
        sys.stdin.readline()
