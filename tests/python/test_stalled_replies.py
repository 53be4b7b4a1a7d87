"""A store that works may leave one request unanswered, as when a firewall drops its connection."""

import pytest
from harness import wait_until
from test_publishing import hooked


@pytest.mark.long
def test_a_completion_whose_reply_never_comes_is_repeated(jobs, s3, monkeypatch):
    completions = []

    def hold_the_first(request):
        reply = request.send()
        if request.method == "POST" and "uploadId" in request.target:
            completions.append(request)
            wait_until(lambda: len(completions) > 1 or job.process.poll() is not None, "the request to be repeated")
        return reply

    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "8")
    with hooked(s3, monkeypatch, hold_the_first):
        job = jobs.start("census --synthetic 2,1,64,96 --processes 1 -o s3://bucket/eddies.parquet")
        assert job.outcome()["eddies"] > 0 and len(completions) > 1
