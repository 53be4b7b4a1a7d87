"""Stores, web servers and etcd as they really are, by mocks of what each is known to do."""

import base64
import contextlib
import http.server
import signal
import sys
import threading

import pytest
from harness import blockwork, wait_until
from request_hook import hooked, refusal

CENSUS = "census --processes 1"


@pytest.fixture
def ocean(tmp_path):
    assert blockwork("synth 1,1,64,128 -o", tmp_path / "ocean.nc").returncode == 0
    assert blockwork(CENSUS, "ocean.nc -o expected.csv", cwd=tmp_path).returncode == 0
    return tmp_path / "ocean.nc"


def check_census_of(url, ocean):
    done = blockwork(CENSUS, url, "-o found.csv", cwd=ocean.parent)
    assert done.returncode == 0, done.stderr
    assert (ocean.parent / "found.csv").read_bytes() == (ocean.parent / "expected.csv").read_bytes()


@contextlib.contextmanager
def serving(answer):
    """Gives its URL. `answer(handler)` gives the status, the headers and the body."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("content-length", 0)))
            status, headers, body = answer(self)
            self.send_response_only(status)
            for header in (headers | {"content-length": len(body)}).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_HEAD = do_POST = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def without_part_copies(request, _):
    return "partNumber" in request.target and request.headers["x-amz-copy-source"] and refusal(400, "NotImplemented")


def with_a_conflict(request, met):
    is_completion = request.method == "POST" and "eddies.csv?uploadId" in request.target
    return is_completion and met[:1] in ([], [request.target]) and refusal(409, "ConditionalRequestConflict")


@pytest.mark.parametrize("quirk", [without_part_copies, with_a_conflict])
def test_a_catalog_is_published_in_a_store(s3, monkeypatch, ocean, quirk):
    met = []

    def hook(request):
        if reply := quirk(request, met):
            met.append(request.target)
        return reply or request.send()

    with hooked(s3, monkeypatch, hook):
        done = blockwork(CENSUS, ocean, "-o s3://bucket/eddies.csv")
    assert done.returncode == 0 and met, done.stderr
    assert s3.get("s3://bucket/eddies.csv") == (ocean.parent / "expected.csv").read_bytes() and not s3.open_uploads()


def test_a_store_may_redirect_to_another_host(s3, monkeypatch, ocean):
    url = s3.upload(ocean)
    with hooked(s3, monkeypatch, lambda request: (307, {"location": s3.server + request.target}, b"")):
        check_census_of(url, ocean)


def test_valid_keys_outlast_a_failed_renewal(s3, monkeypatch, ocean, tmp_path):
    url, script = s3.upload(ocean), tmp_path / "keys.py"
    script.write_text(f"""
import datetime as d, json, os
if os.path.exists({str(tmp_path / "fail")!r}):
    os.remove({str(tmp_path / "fail")!r})
    exit(1)
end = d.datetime.now(d.timezone(d.timedelta(hours=-7))) + d.timedelta(seconds=8)
print(json.dumps(dict(AccessKeyId={s3.environment["AWS_ACCESS_KEY_ID"]!r}, Expiration=end.isoformat(),
                      SecretAccessKey={s3.environment["AWS_SECRET_ACCESS_KEY"]!r})))""")
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {sys.executable} {script}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    first = threading.Lock()

    def busy_until_renewed(request):
        if first.acquire(blocking=False):
            (tmp_path / "fail").touch()
        return refusal(503, "SlowDown") if (tmp_path / "fail").exists() else request.send()

    with hooked(s3, monkeypatch, busy_until_renewed):
        check_census_of(url, ocean)


@pytest.mark.parametrize("sets_cookie", [True, False])
def test_a_login_by_redirect_and_cookie(monkeypatch, ocean, sets_cookie):
    def answer(request):
        if request.path == "/login":
            if request.headers["authorization"] != "Basic " + base64.b64encode(b"user:word").decode():
                return 401, {}, b""
            return 302, {"location": "/ocean.nc"} | ({"set-cookie": "session=1"} if sets_cookie else {}), b""
        if request.headers["cookie"] != "session=1":
            return 302, {"location": "/login"}, b""
        whole = ocean.read_bytes()
        first, last = map(int, request.headers.get("range", f"bytes=0-{len(whole)}")[6:].split("-"))
        part = whole[first:last + 1]
        return 206, {"etag": '"1"', "content-range": f"bytes {first}-{first + len(part) - 1}/{len(whole)}"}, part

    (ocean.parent / ".netrc").write_text("machine 127.0.0.1 login user password word\n")
    monkeypatch.setenv("HOME", str(ocean.parent))
    with serving(answer) as url:
        if sets_cookie:
            return check_census_of(url + "/ocean.nc", ocean)
        done = blockwork(CENSUS, url + "/ocean.nc", "-o found.csv", cwd=ocean.parent)
    assert done.returncode == 2 and "redirects in a circle" in done.stderr


def test_the_reason_for_a_refusal_by_etcd_is_shown(jobs):
    with serving(lambda request: (400, {}, b'{"message": "etcdserver: user name is empty"}')) as url:
        job = jobs.start("drill --processes 1 --ledger", url)
        wait_until(lambda: "user name is empty" in job.stderr, lambda: job.stderr)


@pytest.mark.parametrize("url, says", [("gs://bucket/*.nc", "AWS_ENDPOINT_URL"), ("az://bucket/a.nc", "only s3://")])
def test_a_url_of_another_kind_is_not_called_an_absent_file(tmp_path, url, says):
    done = blockwork(CENSUS, url, "-o found.csv", cwd=tmp_path)
    assert done.returncode == 2 and says in done.stderr


def test_slurms_notice_stops_a_job_as_sigterm_does(jobs):
    job = jobs.start("drill --processes 1 --rounds 1000000000")
    job.wait_for_round(1)
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait() == 1 and "blockwork resume" in job.stderr
