"""A bucket takes its time over a request, while the job is cancelled, goes on, or ends."""

import collections
import io
import signal
import threading
import time

import pandas as pd
import pytest
from harness import wait_until
from pools import start_pool, submit, wait_until_idle
from request_hook import hooked
from test_parquet_faults import Writing

import blockwork as bw


@pytest.mark.long
def test_a_job_that_is_cancelled_between_two_outputs_publishes_both(jobs, s3, monkeypatch):
    completions, is_cancelled = [], threading.Event()

    def hold_the_second(request):
        if request.method == "POST" and ".csv?uploadId" in request.target:
            completions.append(request)
        if len(completions) > 1 and not is_cancelled.is_set():
            return 503, {}, b""
        return request.send()

    with hooked(s3, monkeypatch, hold_the_second):
        pool = start_pool(jobs, 2)
        client = submit(jobs, 1, "census --synthetic 2,1,128,256 -o s3://bucket/e.csv --links s3://bucket/links.csv")
        wait_until(lambda: len(completions) > 1, lambda: client.stderr)
        client.process.send_signal(signal.SIGTERM)
        assert client.wait() == 1
        wait_until(lambda: "cancelled" in client.stderr and len(completions) > 7, "the writer to try again")
        is_cancelled.set()
        wait_until_idle(pool)
    assert all(len(pd.read_csv(io.BytesIO(s3.get(f"s3://bucket/{name}.csv")))) for name in ("e", "links"))


@pytest.mark.long
@pytest.mark.known_issue("slow-parts-of-parquet-are-sent-several-times")
def test_a_part_that_is_merely_slow_is_sent_once(jobs, s3, monkeypatch):
    parts = collections.Counter()

    def slowly(request):
        if request.method == "PUT" and "partNumber" in request.target and "probe" not in request.target:
            parts[request.target] += 1
            time.sleep(4)
        return request.send()

    with hooked(s3, monkeypatch, slowly):
        Writing(jobs, s3).start().check()
    assert set(parts.values()) == {1}


@pytest.mark.long
@pytest.mark.known_issue("a-request-that-lands-after-the-next-job-leaves-an-object")
def test_a_piece_that_lands_after_its_output_was_replaced_is_removed(jobs, s3, monkeypatch):
    late = []

    def delay_one_piece(request):
        if late or request.method != "PUT" or "/pieces-" not in request.target:
            return request.send()
        late.append(request)
        return 504, {}, b""

    with hooked(s3, monkeypatch, delay_one_piece):
        (writing := Writing(jobs, s3)).start().check()
    bw.census(synthetic=(1, 1, 128, 256), output=writing.path, processes=1)
    late[0].send()
    bw.census(synthetic=(2, 1, 128, 256), output=writing.path, processes=1)
    assert s3.list() == [writing.path]
