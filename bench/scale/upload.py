"""upload.py SERVER BYTES INDEX MACHINES LEDGER_HOST NAME

The floor of writing one file to a store. All machines send their shares of one multipart upload, straight from memory,
and the first then completes it and prints the seconds. NAME is as for download.py.
"""
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import barrier
import buckets

PART_BYTES = 8 << 20
CONNECTIONS = 2

server, size, index, machines, ledger, name = sys.argv[1:]
store, url, noise = buckets.client(server), f"{buckets.OUTPUTS}{name}", os.urandom(PART_BYTES)
index, machines, parts = int(index), int(machines), -(-int(float(size)) // PART_BYTES)


def ask(method, target, tag, **query):
    return ElementTree.fromstring(store.request(method, target, **query)).findall(f"{{*}}{tag}")


if index == 0:
    buckets.remove_outputs(store)
    store.request("POST", url, uploads="")
begins_at = barrier.wait(ledger, name, machines)
upload, = (one.findtext("{*}UploadId") for one in ask("GET", "s3://bucket", "Upload", uploads="")
           if url.endswith("/" + one.findtext("{*}Key")))
time.sleep(max(begins_at - time.time(), 0))
with ThreadPoolExecutor(CONNECTIONS) as pool:
    list(pool.map(lambda number: store.request("PUT", url, noise, partNumber=number, uploadId=upload),
                  range(1 + index, 1 + parts, machines)))
barrier.wait(ledger, f"{name}-sent", machines)
if index == 0:
    sent_at, etags = time.time(), []
    while len(etags) < parts:
        etags += [one.findtext("{*}ETag")
                  for one in ask("GET", url, "Part", uploadId=upload, part_number_marker=len(etags))]
    listed = "".join(f"<Part><PartNumber>{i}</PartNumber><ETag>{etag}</ETag></Part>" for i, etag in enumerate(etags, 1))
    store.request("POST", url, f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode(), uploadId=upload)
    print(json.dumps(dict(name=name, seconds=round(time.time() - begins_at, 2), to_sent=round(sent_at - begins_at, 2),
                          bytes=buckets.describe_output(store, url)["bytes"])))
