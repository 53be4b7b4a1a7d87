"""Stores that speak S3 in ways of their own, played by a hook before the tests' server."""

import functools
import re
import subprocess
import sys
import threading
import uuid

import botocore.session
import pytest
from harness import blockwork, wait_until
from request_hook import hooked, refusal
from test_publishing import CENSUS, FIELD, cells, write_store  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def ocean(s3, tmp_path):
    """The URL of a file that is smaller than the first range that is asked of it."""
    blockwork("synth 2,1,64,128 -o", tmp_path / "ocean.nc").check_returncode()
    return s3.upload(tmp_path / "ocean.nc")


@pytest.mark.parametrize("name, repeat", [("out.csv", None), ("out.nc", None), ("out.parquet", None),
                                          ("out.csv", (400, "InvalidPart"))])
def test_a_lost_reply_costs_only_time_if_etags_are_no_hashes(s3, monkeypatch, name, repeat):
    lost, salt = set(), uuid.uuid4().hex[:8]

    def serve(request):
        is_completion = request.method == "POST" and "uploadId" in request.target
        if is_completion and request.target in lost and repeat:
            return refusal(*repeat)
        status, headers, body = request.send()
        if is_completion and status == 200 and request.target not in lost:
            lost.add(request.target)
            return refusal(504, "GatewayTimeout")
        if is_completion and status == 200:  # The tests' server takes a repeat as a success, unlike many.
            return refusal(404, "NoSuchUpload")
        return status, {name: re.sub(r"\w{8}(-\d+)", rf"{salt}\1", value) if name.lower() == "etag" else value
                        for name, value in headers.items()}, body

    with hooked(s3, monkeypatch, serve):
        done = blockwork(CENSUS, f"-o s3://bucket/{name}")
    assert done.returncode == 0 and lost, done.stderr
    assert s3.list() == [f"s3://bucket/{name}"] and not s3.open_uploads()


def test_an_aborted_upload_is_not_taken_for_the_same_bytes_of_an_earlier_job(s3, monkeypatch):
    def abort(request):
        is_completion = request.method == "POST" and "/out.csv?uploadId" in request.target
        return refusal(404, "NoSuchUpload") if is_completion else request.send()

    blockwork(CENSUS, "-o s3://bucket/out.csv").check_returncode()
    with hooked(s3, monkeypatch, abort):
        assert blockwork(CENSUS, "-o s3://bucket/out.csv").returncode == 1


def test_a_bucket_may_answer_a_range_of_a_whole_object_with_status_200(s3, monkeypatch, ocean):
    def serve(request):
        status, headers, body = request.send()
        headers = {name.lower(): value for name, value in headers.items()}
        if status == 206 and headers["content-range"].endswith(f"/{len(body)}"):
            status, _ = 200, headers.pop("content-range")
        return status, headers, body

    blockwork("census --processes 1", ocean, "-o s3://bucket/right.csv").check_returncode()
    with hooked(s3, monkeypatch, serve):
        for name in 2 * ["out.csv", "out.parquet", "out.zarr"]:
            done = blockwork("census --processes 1", ocean, f"-o s3://bucket/{name}")
            assert done.returncode == 0, done.stderr
    assert s3.get("s3://bucket/out.csv") == s3.get("s3://bucket/right.csv")


def lacks(request, conditions):
    return request.method in ("PUT", "DELETE") and any(name in request.headers for name in conditions)


@pytest.mark.parametrize("answer, conditions", [((501, "NotImplemented"), ["if-match"]),
                                                ((400, "InvalidArgument"), ["if-match", "if-none-match"]),
                                                ((412, "PreconditionFailed"), ["if-match"])], ids=str)
def test_a_store_is_published_without_conditions_on_a_put(s3, monkeypatch, write_store, cells, answer,  # noqa: F811
                                                          conditions):
    with hooked(s3, monkeypatch, lambda request: refusal(*answer) if lacks(request, conditions) else request.send()):
        for blocks in 4, 3, 2:
            assert write_store(blocks, blocks) == 0 and cells() == [blocks] * 10 * blocks
    assert not [url for url in s3.list() if url.startswith("s3://bucket/.blockwork")]


@pytest.mark.parametrize("rival_has_conditions", [False, True])
@pytest.mark.parametrize("moment, winner",
                         [("PUT .*-intents/", 2), ("GET .*-intents", 1), ("PUT .*/.blockwork-claim", 1)])
def test_two_writers_do_not_both_get_the_claim(s3, monkeypatch, script, tmp_path, cells, moment, winner,  # noqa: F811
                                               rival_has_conditions):
    """The first writer is held from that moment until the second has failed, or is about to write its chunks."""
    is_held, goes_on, has_decided, writers = threading.Event(), threading.Event(), threading.Event(), set()

    def serve(job, request):
        line = f"{request.method} {request.target}"
        if lacks(request, ["if-match", "if-none-match"]) and not (job == 2 and rival_has_conditions):
            return refusal(501, "NotImplemented")
        if job == 1 and re.match(moment, line):
            is_held.set()
            goes_on.wait()
        if job == 1 and re.match("DELETE .*-intents/", line):
            has_decided.set()
        if line.startswith("PUT /bucket/out.zarr/cells/"):
            writers.add(job)
            goes_on.set()
            has_decided.wait()
        return request.send()

    def start(job):
        (tmp_path / str(job)).mkdir()
        return subprocess.Popen([sys.executable, path, "2", str(job)], cwd=tmp_path / str(job))

    path = script(FIELD)
    with hooked(s3, monkeypatch, functools.partial(serve, 1)):
        first = start(1)
        wait_until(is_held.is_set, "the first writer's request")
        with hooked(s3, monkeypatch, functools.partial(serve, 2)):
            second = start(2)
            wait_until(lambda: second.poll() is not None or goes_on.is_set(), "the second writer")
            goes_on.set()
            statuses = [first.wait(), second.wait()]
    assert writers == {winner} and statuses == [int(job != winner) for job in (1, 2)]
    assert cells() == [winner] * 20


def test_a_bucket_whose_requester_pays_is_used_only_with_consent(s3, monkeypatch, script, ocean):
    def charge(request):
        is_signed = "x-amz-request-payer" in request.headers.get("authorization", "")
        agrees = request.headers["x-amz-request-payer"] == "requester" and is_signed
        return request.send() if agrees else refusal(403, "AccessDenied")

    job = script(f"""
        import s3fs, xarray as xr, blockwork as bw
        from blockwork._reading import _urls
        file = s3fs.S3FileSystem(requester_pays=True).open("{ocean}")
        u = bw.open(_urls.url_of_file(file, "h5netcdf"), "u")
        assert bw.reduce(u, "max", processes=1) == xr.open_dataset(file).u.max()
    """)
    census = f"census {ocean} --processes 1 -o s3://bucket/out.csv"
    with hooked(s3, monkeypatch, charge):
        done = blockwork(census)
        assert done.returncode == 2 and "AWS_REQUEST_PAYER=requester" in done.stderr
        subprocess.run([sys.executable, job], cwd=job.parent, check=True)
        monkeypatch.setenv("AWS_REQUEST_PAYER", "requester")
        blockwork(census).check_returncode()


KEYS = "aws_access_key_id = ID\naws_secret_access_key = secret\n"
PROCESS = """credential_process = echo\n  '{"Version": 1, "AccessKeyId": "PROCESS", "SecretAccessKey": "s"}'\n"""
PROFILES = {  # its name, ~/.aws/config and ~/.aws/credentials
    "capitals": ("default", "[default]\nREGION=eu-west-1", "[default]\nAWS_ACCESS_KEY_ID=ID\nAws_Secret_Access_Key=s"),
    "colons": ("default", "", "[default]\naws_access_key_id: ID\naws_secret_access_key : s\naws_session_token: a=b:c="),
    "quotes": ("my name", f'[profile "my name"]\n{KEYS}', ""),
    "blanks": ("a", f"[profile \t a ] ; mine\n{KEYS}", ""),
    "escapes": ("a b]", f"[profile a\\ 'b]']\n{KEYS}", ""),
    "indented": ("default", "", "[default]\n  region =\n  aws_access_key_id = ID\n  aws_secret_access_key = s\n"),
    "nested": ("default", f"[default]\ns3 =\n  # no\n\n  region = us-west-2\nregion = eu-west-1\n{KEYS}", ""),
    "inherited": ("a", "[DEFAULT]\nregion = eu-west-1\n[profile a]", f"[a]\n[DEFAULT]\n{KEYS}"),
    "line ends": ("default", "[default]\rregion = eu-west-1\u00a0\r", f"[default]\n{KEYS}".replace("\n", "\r\n")),
    "the later default": ("default", f"[profile default]\nregion = eu-west-1\n[default]\n{KEYS}", ""),
    "an old token": ("default", "", f"[default]\n{KEYS}aws_security_token = old"),
    "a token of other keys": ("default", "[default]\naws_session_token = other", f"[default]\n{KEYS}"),
    "a process before config": ("default", f"[default]\n{KEYS}{PROCESS}", ""),
    "a process after credentials": ("default", f"[default]\n{PROCESS}", f"[default]\n{KEYS}"),
}


@pytest.fixture
def sent_with(s3, monkeypatch, tmp_path):
    """Gives the headers of the census's first request with these files, and what it printed."""
    def sent_with(name, config, credentials):
        sent = []
        with hooked(s3, monkeypatch, lambda request: sent.append(request.headers) or refusal(404, "NoSuchBucket")):
            for variable in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_DEFAULT_REGION":
                monkeypatch.delenv(variable, raising=False)
            monkeypatch.setenv("AWS_PROFILE", name)
            for variable, text in ("AWS_CONFIG_FILE", config), ("AWS_SHARED_CREDENTIALS_FILE", credentials):
                (tmp_path / variable).write_bytes(text.encode())
                monkeypatch.setenv(variable, str(tmp_path / variable))
            done = blockwork("census s3://bucket/ocean.nc -o", tmp_path / "out.csv")
        return sent[0] if sent else None, done.stderr

    return sent_with


@pytest.mark.parametrize("case", PROFILES)
def test_a_profile_means_what_it_does_to_botocore(sent_with, case):
    headers, _ = sent_with(*PROFILES[case])
    session = botocore.session.Session()
    keys, region = session.get_credentials(), session.get_config_variable("region") or "us-east-1"
    assert re.search(rf"Credential={keys.access_key}/\d+/{region}/", headers["authorization"])
    assert headers["x-amz-security-token"] == keys.token


def test_a_secret_that_is_indented_into_another_value_is_neither_sent_nor_shown(sent_with):
    headers, printed = sent_with("default", "", f"[default]\n{KEYS}region = eu-west-1\n aws_session_token = hidden")
    assert headers is None and "indent them alike" in printed and "hidden" not in printed
