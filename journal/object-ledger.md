# The ledger in an object store

2027-01-05. It adds a third kind to [the two ledgers](ledger.md).

## The problem
Cloud machines share no folder, and three members of etcd are more than an analyst wants to run. They do share a bucket. But a call to
a store takes 30 to 100 ms where the other ledgers take 1 or 2, each call is paid for, and a write whose reply is lost may land at any later time.

## The choice
Version N of the record is the object `record-N`, created with `If-None-Match: *`, just as the directory ledger links a file. A register is
created in the same way. A write that lands late is harmless, because it succeeds only if it is still the first, and the protocol
already treats an unanswered compare-and-swap as one that may yet win.

None of the rivals below was built, so the verdicts are arguments and not measurements.

| question | rival | choice |
| --- | --- | --- |
| How is the record changed? | One object, replaced with `If-Match`. A read would be one request. | Numbered objects. They need only the one condition that the client already has for both Amazon and Google. Google also allows only one write a second to an object, and a job may commit more often. |
| How is the newest version found? | Ask for N, N + 1 and so on, as in a directory. | One listing that starts just before the known version. It shows that this version is still there, and jumps over any number of others, where a machine that is 100 versions behind would take 100 round trips. A listing costs as much as a write, though. |
| Who won, after status 412? | Compare the stored record with ours. | Each proposal carries a random token. Two writers may propose the same bytes, and both would be told that they had won. |
| Must the version before exist? | Trust that it does, and save a round trip. | Ask, with a HEAD. If the folder is deleted under a job, two writers at different versions could otherwise both go on. |
| What keeps two jobs apart? | Refuse a prefix that is in use. | Each job has a folder beneath it, named as its key in etcd would be. A script's later jobs then need no more options. |
| What about Google's limit on the status? | Write it once a second there, and wait 4 s for it to stall. | Nothing special. The client backs off when it is turned away. A takeover also needs the coordinator to be unheard, so the limit costs only a needless takeover in a partition, while the rival would slow every election. |

We meant to share the search for the newest version with the directory ledger, and did not. Most of that ledger deals with cached lookups,
syncs and emptied files, and none of those exists here. The two share their names, their checksums and their deadlines.

## Requests
These are counts at the proxy, with 30 ms of latency and local machines, in one run each (531493b).

| | PUT | LIST | GET | HEAD |
| --- | --- | --- | --- | --- |
| a whole drill of 3 rounds, on 4 machines | 12 | 14 | 22 | 3 |
| each second of a job that does not commit, on 4 machines | 6.7 | 8.0 | 7.9 | 0 |
| the same on 16 machines | 9.7 | 8.1 | 8.1 | 0 |

Most of the reads are the launcher's, for its display. We did not thin out the writes of the status: half as many would save
18,000 requests an hour, but would leave a slow write much less room before the status counts as stalled.

## What the tests found
A test deleted a killed job's ledger and resumed it, and the job began afresh where it should have refused. `status` had shown a commit,
but the launcher's own copy of the record, against which a resume checks, did not have it yet. The gap exists with every ledger, and a slower one
widens it. A resume now also checks against the copy that `status` keeps. That fix was at first incomplete: the copy outlived
`resume --from-start`, and a later resume was refused because of it. `--from-start` now removes it.

We also planted three bugs, and a test caught each: no token, no check of the version before, and a resume that ignores that copy.

## What was not tried
Only versitygw was available, so **nothing has run on Amazon's or Google's store**. Google's limit was imitated by turning 85% of the writes of
the status away, and an election still worked. Its header for conditional writes has never met its server. Nor has this run with hundreds of machines,
each of which tries the same object at its launch, or with many thousands of versions, of which a first read lists 1,000 in each round trip.
