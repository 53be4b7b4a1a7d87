# The client of object stores

2027-01-05

## The problem

`blockwork census s3://...` said "No such file". Reading, writing and the ledger all need the same few requests, with the same answers to faults, in
processes that fork.

## The choices

| question | choice | what lost, and why |
| --- | --- | --- |
| a library | libcurl, which the wheel has for etcd, and our own signing | AWS's SDK is larger than Blockwork, and its threads do not survive a fork. curl 7.88 signs queries and unusual keys wrongly |
| many requests at once | one thread drives up to 32 through libcurl's multi interface | A blocking handle for each would need a thousand threads on a host of 32 workers, and a blocked thread cannot compare itself with its peers |
| connections | a pool for the process, which a forked child abandons | Handles that belong to threads would die with the short-lived threads that list and inspect |
| a straggler | it is cancelled once it has taken four times as long as nine tenths of its latest 32 peers, and half a second at least. Each repeat gets twice the time, and at most one request in ten is repeated so soon | A second request beside the first would need a second buffer, and doubles the load just when the link is full |
| a broken range | the repeat asks only for the bytes that are missing, of the same ETag | Starting again wastes a slow link, and might never finish on one |
| giving up | [the deadline of all input](input-deadline.md), counted from the first failure without progress | A number of tries means seconds for a refused connection, and hours for a stall |
| chains of roles, and single sign-on | we run `aws configure export-credentials` | They need a browser or a cache that only that program keeps up |

A request that is refused is sent again if the refusal has told us something: the bucket's region, or that our clock is wrong. The keys are then looked for
afresh too, so a job outlives a session token that its owner has renewed in `~/.aws/credentials`. The instance's metadata is asked only on a machine that says it is of EC2, since elsewhere
the question costs a timeout.

## Wrong guesses

We took status 404 to mean that an object is absent. The test of wrong keys showed that versitygw gives 404 for a key id that it does not know, which would have passed for an absent
chunk or an empty ledger. Only the code `NoSuchKey` now means absence, and a HEAD, whose reply has no code, is confirmed by a GET.

At first every late request was repeated. On a busy host a test then saw 702 requests for 600 chunks: the server had paused, so all were late together, and each repeat
opened a new connection to it. Hence the limit of one in ten.

## Not tried

The tests use versitygw. Nothing has run against AWS or Google, so these follow the documents only: buckets in the host's name, redirects between regions, and Google's header for a conditional write.

## Presigned URLs

A path ends up in messages, the ledger's record of a failure, `job.json`, the report and an output's attributes, and the query of a presigned URL is a key.

| option | verdict |
| --- | --- |
| Refuse such a URL, as we do one with a password | Simple, but it is how many people are given data. |
| Hide the query wherever text is written | Each new message would be a new chance to forget it. |
| **Take the signature off when the file is opened, and put it back only on the request** | Chosen. Nothing above the client ever has it. Only the command line had to be treated apart, in `job.json` and in the job's fingerprint. |

The name does not depend on the signature, so a job can be resumed with a new one, from `BLOCKWORK_SIGNED_URLS`. A plain token may be all that says which file is meant, so a digest of it stays in the name.
