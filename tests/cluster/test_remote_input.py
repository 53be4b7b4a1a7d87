"""The census of files in an object store or on a web server. Under every fault it gives the local catalog."""

import functools
import http.server
import json
import threading
import zlib

import netCDF4
import numpy as np
import pytest
from harness import BLOCKWORK, blockwork, wait_until, words
from object_store import KEY_ID, SECRET, ObjectStore
from oceans import census, check, swirls
from web_server import serving

pytestmark = pytest.mark.sanitized

SHAPE, CHUNK = (6, 2, 120, 160), (1, 1, 60, 80)
CHUNKS = 2 * 6 * 2 * 4
FORMATS = {
    "classic": dict(format="NETCDF3_64BIT_OFFSET", records=True),
    "plain": dict(),
    "deflated": dict(storage=dict(zlib=True, chunksizes=CHUNK)),
}
FAULTS = dict(slow_down=0.1, reset=0.1, lose_reply=0.05, truncate=0.1, stall=0.02, hang=0.01)


def write_zarr(ocean, path, consolidated=True, field_chunk=CHUNK, is_deflated=False):
    """Version 2, without the chunks that are all land."""
    documents = {".zgroup": dict(zarr_format=2)}
    arrays = dict(u=(ocean.u, {}), v=(ocean.v, {}), time=(np.arange(len(ocean.u)), dict(units="days since 2001-01-01")),
                  depth=(ocean.depth, dict(units="m")), y=(ocean.y, dict(units=ocean.units[1])),
                  x=(ocean.x, dict(units=ocean.units[0])))
    for name, (values, attributes) in arrays.items():
        is_field = values.ndim == 4
        chunk, dtype = (field_chunk, "<f4") if is_field else (values.shape, "<f8")
        documents[f"{name}/.zarray"] = dict(zarr_format=2, shape=values.shape, chunks=chunk, dtype=dtype, order="C",
                                            compressor=dict(id="zlib", level=1) if is_deflated else None,
                                            filters=None, fill_value="NaN")
        documents[f"{name}/.zattrs"] = dict(attributes, _ARRAY_DIMENSIONS=ocean.axes if is_field else [name])
        (path / name).mkdir(parents=True)
        for at in np.ndindex(*(length // step for length, step in zip(values.shape, chunk))):
            cells = values[tuple(slice(i * step, (i + 1) * step) for i, step in zip(at, chunk))].astype(dtype)
            if not np.isnan(cells).all():
                stored = zlib.compress(cells.tobytes(), 1) if is_deflated else cells.tobytes()
                (path / name / ".".join(map(str, at))).write_bytes(stored)
    if consolidated:
        documents[".zmetadata"] = dict(metadata=dict(documents), zarr_consolidated_format=1)
    for key, document in documents.items():
        (path / key).write_text(json.dumps(document))
    return path


def write(folder, kind, seed=0):
    ocean = swirls(SHAPE, seed, **FORMATS.get(kind, {}))
    ocean.u[:, 1, :60, :80] = np.nan
    if kind in FORMATS:
        return ocean.write(folder / "ocean.nc")
    return write_zarr(ocean, folder / "ocean.zarr", consolidated=kind == "zarr")


@pytest.fixture
def local(jobs):
    """Writes the input, and returns its path and the catalog that it must give."""
    def write_and_count(kind):
        path = write(jobs.folder, kind)
        return path, census(jobs, path, name="local.csv").read_bytes()

    return write_and_count


def requests(counts):
    return sum(counts.get(method, 0) for method in ("GET", "HEAD", "LIST"))


def refusal(jobs, *arguments, status=2):
    done = blockwork("census", *arguments, "-o c.csv --processes 2", cwd=jobs.folder)
    assert (done.returncode, done.stderr.count("\n")) == (status, 1), done.stderr
    assert not (jobs.folder / "c.csv").exists() and SECRET not in done.stderr
    return done.stderr


# The last two terms are what it costs to check a store's metadata and coordinates for changes, and to look for
# unmasked land in the first plane.
@pytest.mark.parametrize("kind, most", [("classic", 40), ("plain", 20), ("deflated", CHUNKS + 20),
                                        ("zarr", CHUNKS + 20 + 5 + 8), ("unconsolidated", CHUNKS + 35 + 8 + 8)])
def test_each_byte_is_fetched_about_once_and_in_few_requests(jobs, s3, local, kind, most):
    path, expected = local(kind)
    assert census(jobs, s3.upload(path)).read_bytes() == expected
    counts = s3.counts()
    size = sum(file.stat().st_size for file in [path, *path.rglob("*")] if file.is_file())
    assert requests(counts) <= most and counts["bytes_down"] < (4 if kind == "deflated" else 1.5) * size, counts


@pytest.mark.parametrize("scheme", ["s3", "http"])
@pytest.mark.parametrize("kind", ["classic", "deflated", "zarr"])
def test_faults_and_a_death_cost_only_time(jobs, s3, local, kind, scheme):
    path, expected = local(kind)
    url = s3.upload(path)
    url = url if scheme == "s3" else f"{s3.make_public()}/{path.name}"
    s3.faults(**FAULTS)
    job = jobs.start("census", url, "-o c.csv --blocks 2,2,2,1 --machines 3 --processes 2 --kill m1@1")
    assert job.outcome()["recoveries"] > 0 and (jobs.folder / "c.csv").read_bytes() == expected
    assert sum(s3.counts().get(fault, 0) for fault in FAULTS) > 0
    for file in jobs.folder.rglob("*"):
        assert not file.is_file() or not any(key.encode() in file.read_bytes() for key in (KEY_ID, SECRET)), file


def test_long_chunks_wait_on_the_disk_and_are_fetched_once(jobs, s3):
    """One layer of chunks has 4 MB, which is twice the cache."""
    ocean = swirls((32, 1, 256, 256), 0, storage=dict(zlib=True, complevel=1, chunksizes=(8, 1, 64, 64)))
    path = ocean.write(jobs.folder / "ocean.nc")
    expected = census(jobs, path, name="local.csv").read_bytes()
    job = jobs.start("census", s3.upload(path), "-o c.csv --processes 2 --window 2 --read-cache 2")
    assert job.outcome()["state"] == "done" and (jobs.folder / "c.csv").read_bytes() == expected
    assert s3.counts()["bytes_down"] < 1.25 * path.stat().st_size + (2 << 20)  # the start samples the first layer


@pytest.mark.parametrize("layout", ["--processes 1", "--processes 4", "--machines 2 --processes 2 --window 4"])
def test_a_cache_that_holds_little_of_what_is_asked_for_gives_the_same_catalog(jobs, s3, layout):
    """Each chunk is an object of 64 KB, so the backlog fills up. Two machines share their one window."""
    ocean = swirls((4, 3, 256, 512), 0)
    path = write_zarr(ocean, jobs.folder / "ocean.zarr", field_chunk=(1, 1, 128, 128), is_deflated=True)
    expected = census(jobs, path, "--blocks 4,1,3,3", name="local.csv").read_bytes()
    job = jobs.start("census", s3.upload(path), "-o c.csv --blocks 4,1,3,3 --read-cache 4", layout)
    assert job.outcome()["state"] == "done" and (jobs.folder / "c.csv").read_bytes() == expected


def test_machines_that_wait_for_the_store_commit_and_pass_their_work_on(jobs, s3, local, start_node):
    """Snapshot 2 does not come until the end. Every machine tries it, and no later one can be committed."""
    path, expected = local("zarr")
    command = words(BLOCKWORK, "census", s3.upload(path), "--window 1 --grace 12 --failure-timeout 10 --json -o",
                    jobs.folder / "c.csv")
    s3.faults(slow_down=1, only="GET .*/[uv]/2[.]")
    nodes = [start_node(name, command, machines=4, processes=1) for name in ("ash", "birch", "cedar", "elm")]
    nodes[0].wait_for(lambda status: status["committed_round"] == 2 and status["progress"] > 0.8)
    for node in nodes[1:]:
        node.process.terminate()
    assert [node.outcome()["state"] for node in nodes[1:]] == ["left"] * 3
    s3.faults(slow_down=0)
    assert nodes[0].outcome()["state"] == "done" and (jobs.folder / "c.csv").read_bytes() == expected
    logs = "".join(log.read_text() for log in jobs.folder.glob("*/logs/*.jsonl"))
    assert '"donation"' in logs and "computed windows are lost" not in logs


def test_a_pattern_names_files_in_several_folders(jobs, s3):
    paths = []
    for day in range(4):
        paths.append(jobs.folder / f"day{day}.nc")
        assert blockwork(f"synth 4,1,64,96 --snapshots {day}:{day + 1} -o", paths[-1]).returncode == 0
        s3.upload(paths[-1], f"s3://bucket/run+1/year{day // 2}/day{day}.nc")
    s3.put("s3://bucket/run+1/year0/notes.txt", b"")
    assert check(census(jobs, "s3://bucket/run+1/year[01]/day?.nc"), *paths)
    assert "nothing matches" in refusal(jobs, "s3://bucket/run+1/*/month*.nc")


def test_the_machines_of_a_job_list_a_store_once(jobs, s3, local, start_node):
    path, expected = local("zarr")
    command = [BLOCKWORK, *words("census", s3.upload(path), "--json -o", jobs.folder / "c.csv")]
    for node in [start_node(name, command) for name in ("ash", "birch", "cedar")]:
        node.outcome()
    assert (jobs.folder / "c.csv").read_bytes() == expected
    assert s3.counts()["LIST"] < 12  # 8 but for stragglers: u, v, x and y, at the start and at the end


@pytest.mark.parametrize("kind, key, is_read", [
    ("deflated", "ocean.nc", False), ("zarr", "ocean.zarr/v/5.0.1.1", False), ("zarr", "ocean.zarr/u/0.1.0.0", True)])
@pytest.mark.parametrize("change", ["replace", "delete"])
@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_an_object_that_changes_is_named(jobs, s3, kind, key, is_read, change, scheme):
    """The last of these is absent when the job begins, so that only the check at its end can see it."""
    path = write(jobs.folder, kind)
    s3.upload(path)
    root = "s3://bucket" if scheme == "s3" else s3.make_public()
    key = "ocean.zarr/u/0.0.0.0" if is_read and change == "delete" else key
    s3.faults(only=r"GET .*/5\.0\.1\.1" if kind == "zarr" else "GET", slow_down=kind == "zarr" and 1.0 or 0.0,
              latency_ms=100 * (kind != "zarr"), stream_mb_s=1)
    job = jobs.start("census", f"{root}/{path.name}", "-o c.csv --processes 1")
    wait_until(lambda: s3.counts().get("slow_down") if kind == "zarr" else job.status(), "the job to begin")
    url = f"s3://bucket/{key}"
    s3.put(url, (s3.get(url) or bytes(4 * 60 * 80))[::-1]) if change == "replace" else s3.request("DELETE", url)
    s3.faults(slow_down=0, latency_ms=0, stream_mb_s=0)
    assert job.wait() == 2 and f"{root}/{key}: " in job.stderr, job.stderr
    assert not (jobs.folder / "c.csv").exists()


def test_a_store_that_goes_away_leaves_the_job_resumable(jobs, s3, local, monkeypatch):
    path, expected = local("zarr")
    url = s3.upload(path)
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "2")
    s3.faults(only=r"/v/5\.", reset=1)
    job = jobs.start("census", url, "-o c.csv --machines 2 --processes 1")
    assert job.wait() == 1 and "ocean.zarr/v/5." in job.stderr and "has not answered" in job.stderr, job.stderr
    s3.faults(only="")
    assert "has not answered" in refusal(jobs, url, status=1)
    s3.faults(reset=0)
    monkeypatch.delenv("BLOCKWORK_INPUT_TIMEOUT")
    jobs.resume(job).outcome()
    assert (jobs.folder / "c.csv").read_bytes() == expected


def test_a_presigned_url_is_recorded_without_its_signature_and_a_resume_takes_a_new_one(jobs, s3, local, monkeypatch):
    path, expected = local("deflated")
    url = s3.upload(path)
    first, second = s3.presign(url), s3.presign(url, seconds=7200)
    said = refusal(jobs, first[:-4] + "0000")
    assert "signature is wrong or has expired" in said

    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "2")
    s3.faults(latency_ms=100, stream_mb_s=1)
    job = jobs.start("census", first, "-o c.csv --labels labels.zarr --processes 1")
    wait_until(job.status, "the job to begin")
    s3.faults(reset=1)
    assert job.wait() == 1 and "ocean.nc: " in job.stderr, job.stderr
    s3.faults(reset=0, latency_ms=0, stream_mb_s=0)
    monkeypatch.delenv("BLOCKWORK_INPUT_TIMEOUT")
    unsigned = jobs.resume(job)
    assert unsigned.wait() == 2 and "BLOCKWORK_SIGNED_URLS" in unsigned.stderr, unsigned.stderr
    signed = s3.folder / "signed.txt"
    signed.write_text(second)
    monkeypatch.setenv("BLOCKWORK_SIGNED_URLS", str(signed))
    resumed = jobs.resume(job)
    resumed.outcome()
    assert (jobs.folder / "c.csv").read_bytes() == expected

    assert blockwork("report", job.dir, "-o", jobs.folder / "report.html").returncode == 0
    texts = [text.encode() for text in (said, job.stderr, unsigned.stderr, resumed.stderr)]
    texts += [file.read_bytes() for file in jobs.folder.rglob("*") if file.is_file() and file != signed]
    assert not any(key.encode() in text for text in texts for key in (KEY_ID, first[-64:-4], second[-64:]))


def test_an_error_while_a_library_reads_the_header_is_passed_on(jobs, s3):
    """The header's later pages are fetched from within HDF5."""
    path = write(jobs.folder, "plain")
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("late", "f4", "x").note = "lies beyond the first page"
    url = s3.upload(path)
    assert census(jobs, url).exists()
    s3.faults(latency_ms=1000)
    job = jobs.start("census", url, "-o c.csv")
    wait_until(lambda: s3.counts().get("status_206"), "the first page")
    s3.put(url, path.read_bytes() + b"\0")
    assert job.wait() == 2 and f"{url}: changed" in job.stderr, job.stderr


@pytest.mark.parametrize("kind", ["deflated", "zarr"])
def test_wrong_keys_and_names_give_one_line(jobs, s3, monkeypatch, kind):
    url = s3.upload(write(jobs.folder, kind))
    assert "no such object" in refusal(jobs, url.replace("ocean", "sea"))
    assert "no such bucket" in refusal(jobs, url.replace("bucket", "pail"))
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "the keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are not accepted" in refusal(jobs, url)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    assert "without keys" in refusal(jobs, url)
    s3.make_public()
    assert census(jobs, url).exists()


def test_certificates_are_verified(jobs, s3, local, monkeypatch):
    path, expected = local("deflated")
    with ObjectStore(s3.folder / "secure", tls=True) as secure:
        monkeypatch.setenv("AWS_ENDPOINT_URL", secure.endpoint)
        monkeypatch.delenv("CURL_CA_BUNDLE", raising=False)
        urls = secure.upload(path), f"{secure.make_public()}/{path.name}"
        for url in urls:
            assert "cannot be trusted" in refusal(jobs, url)
        for url, variable in zip(urls[::-1], ["SSL_CERT_FILE", "AWS_CA_BUNDLE"]):
            monkeypatch.setenv(variable, str(secure.certificate))
            assert census(jobs, url).read_bytes() == expected
            monkeypatch.delenv(variable)


class Handler(http.server.SimpleHTTPRequestHandler):
    """Answers by its server's table if it can, and otherwise as Python's own, which has neither ranges nor ETags."""

    def do_GET(self):
        if self.path not in self.server.answers:
            return super().do_GET()
        status, headers, body = self.server.answers[self.path](self)
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())

    do_PUT = do_POST = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def web(jobs):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=jobs.folder)) as server:
        server.url, server.answers = f"http://127.0.0.1:{server.server_port}", {}
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


def test_a_web_server_must_have_ranges_and_etags_and_may_redirect(jobs, s3, local, web):
    path, expected = local("deflated")
    assert "cannot send parts" in refusal(jobs, f"{web.url}/ocean.nc")
    swirls((1, 1, 8, 8)).write(jobs.folder / "small.nc")
    assert "no strong ETag" in refusal(jobs, f"{web.url}/small.nc")
    s3.upload(path)
    public = s3.make_public()
    web.answers["/ocean.nc"] = lambda _: (302, {"Location": f"{public}/ocean.nc"}, "")
    assert census(jobs, f"{web.url}/oc*.nc").read_bytes() == expected


@pytest.mark.parametrize("status, name", [(206, "ocean.nc"), (200, "*.nc")])
def test_a_reply_that_never_ends_is_broken_off(jobs, web, status, name):
    sent_mb = []

    def answer(request):
        request.send_response(status)
        request.send_header("Content-Range", "bytes 0-1023/1024")
        request.end_headers()
        while len(sent_mb) < 300:
            request.wfile.write(bytes(1 << 20))
            sent_mb.append(1)
        raise ConnectionError

    web.answers = {"/ocean.nc": answer, "/": answer}
    assert "more than was asked for" in refusal(jobs, f"{web.url}/{name}") and len(sent_mb) < 300


def test_a_listing_of_keys_that_were_not_asked_for_is_refused(jobs, web, monkeypatch):
    page = ("<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>1</Size></Contents>"
            "</ListBucketResult>")

    class AnyPath(dict):
        def __contains__(self, path):
            return True

        def __missing__(self, path):
            return lambda _: (200, {}, page)

    web.answers = AnyPath()
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    assert "not asked for" in refusal(jobs, "s3://bucket/long/folder/*.nc")


@pytest.mark.parametrize("url, status, page", [
    ("s3://bucket/*.nc", 200, "<ListBucketResult><IsTruncated>true</IsTruncated>"
                              "<NextContinuationToken>same</NextContinuationToken></ListBucketResult>"),
    ("s3://bucket/a.nc", 416, "")], ids=["the same token", "no range fits"])
def test_a_server_that_leads_nowhere_is_refused(jobs, web, monkeypatch, url, status, page):
    class AnyPath(dict):
        def __contains__(self, path):
            return True

        def __missing__(self, path):
            return lambda _: (status, {}, page)

    web.answers = AnyPath()
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    assert "s3://bucket/" in refusal(jobs, url)


def test_expired_keys_are_called_so(jobs, s3, web, monkeypatch):
    web.answers["/bucket/a.nc"] = lambda request: (400, {}, (
        f"<Error><Code>ExpiredToken</Code><Token-0>{request.headers['x-amz-security-token']}</Token-0></Error>"))
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    monkeypatch.setenv("AWS_SESSION_TOKEN", SECRET)
    assert "have expired; renew them" in refusal(jobs, "s3://bucket/a.nc")


@pytest.mark.parametrize("place", ["container", "instance", "web identity"])
def test_keys_come_from_the_machines_role_and_are_renewed(jobs, s3, local, web, monkeypatch, place):
    """These services follow AWS's documents, since there are no real ones here."""
    path, expected = local("plain")
    secrets = iter(["stale"])

    def keys(is_allowed):
        found = dict(AccessKeyId=KEY_ID, SecretAccessKey=next(secrets, SECRET), Expiration="2099-01-01T00:00:00Z")
        xml = "".join(f"<{name}>{value}</{name}>" for name, value in found.items())
        return (200, {}, xml if place == "web identity" else json.dumps(found)) if is_allowed else (401, {}, "")

    roles = "/latest/meta-data/iam/security-credentials/"
    web.answers |= {
        "/container": lambda request: keys(request.headers["authorization"] == "pass"),
        "/latest/api/token": lambda request: (200, {}, "pass"),
        roles: lambda request: (200, {}, "analyst"),
        roles + "analyst": lambda request: keys(request.headers["x-aws-ec2-metadata-token"] == "pass"),
        "/sts": lambda request: keys(
            request.rfile.read(int(request.headers["content-length"])).endswith(b"Token=pass")),
    }
    (jobs.folder / "token").write_text("pass\n")
    variables = {
        "container": dict(AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{web.url}/container",
                          AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=jobs.folder / "token"),
        "instance": dict(AWS_EC2_METADATA_SERVICE_ENDPOINT=web.url, AWS_EC2_METADATA_DISABLED="false"),
        "web identity": dict(AWS_ENDPOINT_URL_STS=f"{web.url}/sts", AWS_WEB_IDENTITY_TOKEN_FILE=jobs.folder / "token"),
    }
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    for name, value in variables[place].items():
        monkeypatch.setenv(name, str(value))
    assert census(jobs, s3.upload(path)).read_bytes() == expected


def test_an_array_that_a_listing_does_not_show_is_refused(jobs, s3):
    url = s3.upload(write(jobs.folder, "zarr"), "s3://bucket/run/ocean.zarr")
    assert "ocean.zarr" in refusal(jobs, url.replace("run/", "run//"))
    for key in s3.list(f"{url}/v/"):
        s3.request("DELETE", key)
    assert "ocean.zarr/v: cannot be read" in refusal(jobs, url)


@pytest.mark.parametrize("scheme", ["file", "s3"])
def test_consolidated_metadata_from_before_an_append_is_refused(jobs, s3, scheme):
    path = write(jobs.folder, "zarr")
    copy = json.loads((path / ".zmetadata").read_text())
    for name in "u", "v", "time":
        copy["metadata"][f"{name}/.zarray"]["shape"][0] = 3
    (path / ".zmetadata").write_text(json.dumps(copy))
    assert "zarr.consolidate_metadata" in refusal(jobs, s3.upload(path) if scheme == "s3" else path)


def test_a_server_that_answers_no_head_gives_the_same_catalog(jobs, local):
    path, expected = local("zarr")
    with serving(jobs.folder, answers_head=False) as url:
        assert census(jobs, f"{url}/{path.name}").read_bytes() == expected


def write_days(jobs):
    for day in range(4):
        (folder := jobs.folder / f"year{day // 2}").mkdir(exist_ok=True)
        assert blockwork(f"synth 4,1,64,96 --snapshots {day}:{day + 1} -o", folder / f"day{day}.nc").returncode == 0
    return census(jobs, *sorted(jobs.folder.glob("year*/*.nc")), name="local.csv").read_bytes()


@pytest.mark.parametrize("path, cuts", [
    ("/year1/", [lambda reply: reply[:-40]] * 3), ("/year1/", [lambda reply: reply.partition(b"tml>")[0], bytes]),
    ("/year1/day2.nc", [lambda reply: reply[:-40], bytes]),
    ("/year1/day2.nc", [lambda reply: reply.partition(b"ETag")[0]])],
    ids=["a page", "a page in its first tag", "the first range", "the headers"])
def test_a_reply_that_its_connection_cuts_short_is_repeated(jobs, path, cuts):
    expected, left = write_days(jobs), list(cuts)
    with serving(jobs.folder, fault=lambda asked: left.pop(0) if asked == path and left else None) as url:
        assert census(jobs, f"{url}/year*/day*.nc").read_bytes() == expected and not left


@pytest.mark.parametrize("start", [b"", b"<html>"])
@pytest.mark.parametrize("end", [b"</a>", b'<a href="day3', b'<a href="day3.nc">a fi'],
                         ids=["between links", "in a tag", "in a text"])
def test_a_page_without_a_length_or_an_end_is_refused(jobs, start, end):
    def cut(reply):
        return reply.replace(b"<html>", start).partition(end)[0] + end

    write_days(jobs)
    with serving(jobs.folder, fault={"/year1/": cut}.get) as url:
        assert "neither a length nor </html>, so some may be missing; name the files" in refusal(
            jobs, f"{url}/year*/day*.nc")


@pytest.mark.parametrize("header, form", [(b"Content-Length: %d", b"%.0a%s"),
                                          (b"Transfer-Encoding: chunked%.0a", b"%x\r\n%s\r\n0\r\n\r\n")],
                         ids=["length", "chunks"])
def test_a_page_with_a_length_or_in_chunks_needs_no_end(jobs, header, form):
    def framed(reply):
        head, _, page = reply.replace(b"</html>", b"").partition(b"\r\n\r\n")
        return b"\r\n".join([head, b"Connection: close", header % len(page), b"", form % (len(page), page)])

    expected = write_days(jobs)
    with serving(jobs.folder, fault={"/year1/": framed}.get) as url:
        assert census(jobs, f"{url}/year*/day*.nc").read_bytes() == expected


@pytest.mark.parametrize("colon", [":", "%3A"])
def test_a_pattern_on_the_web_drops_no_name_for_a_colon(jobs, colon):
    expected = write_days(jobs)
    (jobs.folder / "year0/day1.nc").rename(jobs.folder / f"year0/day1{colon}00.nc")  # the server unescapes nothing
    with serving(jobs.folder) as url:
        assert census(jobs, f"{url}/year*/day[0-9][.:]*nc").read_bytes() == expected


def test_a_linked_folder_without_a_page_is_not_taken_for_empty(jobs):
    expected = write_days(jobs)
    (jobs.folder / "years.txt").touch()
    with serving(jobs.folder, fault={"/years.txt/": 404, "/year1/": 404}.get) as url:
        assert "year1/: the server links to this folder" in refusal(jobs, f"{url}/year*/day*.nc")
    with serving(jobs.folder, fault={"/years.txt/": 404}.get) as url:
        assert census(jobs, f"{url}/year*/day*.nc").read_bytes() == expected


def test_what_a_proxy_has_compressed_is_not_taken_for_cells(jobs):
    swirls((1, 1, 400, 600), format="NETCDF3_64BIT_OFFSET").write(jobs.folder / "ocean.nc")
    with serving(jobs.folder, compresses_from_bytes=300_000) as url:
        job = jobs.start(f"census {url}/ocean.nc -o c.csv --blocks 1,1,1,1 --processes 1")
        assert job.wait() == 2 and "did not send the range" in job.stderr, job.stderr


def test_a_credential_process_that_hangs_is_given_up(jobs, s3, monkeypatch):
    url = s3.upload(write(jobs.folder, "plain"))
    keys = json.dumps(dict(Version=1, AccessKeyId=KEY_ID, SecretAccessKey=SECRET))
    (jobs.folder / "keys.sh").write_text(f"test -e asked && exec sleep 1000; touch asked; echo '{keys}'")
    (jobs.folder / "config").write_text("[default]\ncredential_process = exec sh keys.sh\n")
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(jobs.folder / "config"))
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "3")
    job = jobs.start("census", url, "-o c.csv --processes 1")
    assert job.wait() == 1 and "credential_process of the profile 'default' does not answer" in job.stderr, job.stderr
