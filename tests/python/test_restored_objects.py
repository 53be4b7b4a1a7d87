"""An output in a bucket that is restored from a backup has another ETag, and is still its job's own."""

import http.client

import pytest
from harness import blockwork
from test_resuming_series import fail_here, in_the_folder_of_the_jobs  # noqa: F401


def restore(s3, url, edit):
    connection = http.client.HTTPConnection(s3.make_public().split("/")[2])
    connection.request("GET", url.removeprefix("s3:/"))
    reply = connection.getresponse()
    metadata = {name.lower().removeprefix("x-amz-meta-"): value for name, value in reply.getheaders()
                if name.lower().startswith("x-amz-meta-")}
    before = s3.objects(url)
    s3.request("PUT", url, edit(reply.read()), metadata)
    connection.close()
    assert s3.objects(url) != before


@pytest.mark.parametrize("ending", ["nc", "csv", "parquet"])
def test_a_script_is_resumed_past_it_unless_its_bytes_differ(jobs, s3, ending):
    url = f"s3://bucket/eddies.{ending}"
    failed = fail_here(f"print(len(bw.census(synthetic=(2, 1, 128, 256), output={url!r})))\nfail_once()",
                       "--dir", "job")
    restore(s3, url, bytes)
    resumed = blockwork("resume job")
    assert (resumed.returncode, resumed.stdout) == (0, failed.stdout), resumed.stderr
    restore(s3, url, lambda data: data[:200] + bytes([data[200] ^ 1]) + data[201:])
    resumed = blockwork("resume job")
    assert resumed.returncode != 0 and resumed.stdout == "" and url in resumed.stderr
