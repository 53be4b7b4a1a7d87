# Stores and servers as they are

2027-01-09. An independent check compared our client with the specifications of other stores and servers, and found sound ones that we refused, or that failed a job after its work.
Two rules had to hold still: changed input is never taken for data, and of two writers only one wins. We chose by reasoning and tested on mocks. We measured no speed, and reached no real store.

## A repeated completion

| how a client knows its own object | verdict |
| --- | --- |
| the ETag, derived from those of the parts | What we had. It fails where ETags are no hashes, and takes an earlier job's equal bytes for its own |
| the output's seal | Parquet has it inside, and gathered ranges, kept copies and a Zarr store's chunks have none |
| a random mark in the metadata of each upload | Chosen. It is one rule in the client, for all uploads |

The other repeats already read back what they wrote: the ledger's records, a claim, and a copy whose ETag is not the expected hash.
One case remains. If a server carries out the first try of a *part* after the second, and gives it another ETag, the completion is refused and the job must be resumed. Listing the parts would give the new ETag, but could not show that the bytes are ours.

## Profiles

No library in C++ has configparser's rules for indentation, so we wrote the parser. The test gives each file to botocore too, and compares what is sent. The two parsers also agreed on all 34,674 of 60,000 random files that botocore could read.
We differ on purpose in three ways. A line that botocore rejects is passed over. `endpoint_url` under `s3 =`, which only a plugin reads, counts last. And a value that an indented line continues is refused, where botocore would use it: that line may hold a secret, which would go out in a header.

## A server without ETags

Apache and nginx make their ETags of a file's time and size, so taking those two ourselves is no weaker than what we already accepted. A weak ETag is added to them: it proves nothing, but another one shows a change.

- A time has whole seconds, so a file can be written twice with one. It counts only once the server's `Date` is two seconds later, or our own clock a minute later if there is no `Date`. We wait up to three seconds for that. A server that gives the present as every file's time is thus still refused.
- `If-Unmodified-Since` would let an older file pass. So we send no condition, and compare the time and size in every reply.
- A server without ranges gets no version by time. Otherwise its small metadata would open, and the job would fail at the first part of a chunk. Python reads such a store through its own library, as before.

## Parts of one size

Cutting the end of a Parquet file leaves its seal as it was. Only the ETag that confirms the seal differs, and the reader tries both.
Growth is harder, since nobody knows the length while the parts are sent, and an unfinished upload cannot be read.

| option | verdict |
| --- | --- |
| parts of 8 MB for all | It ends at 83 GB in every store |
| larger parts for all | Every small job pays in memory, and there is still an end |
| know R2 by its host's name | It misses other stores, and proxies |
| try unequal parts as the job starts | 10 MB from every job, and it does not tell the length |
| on a refusal, leave a note of the size that will do | Chosen. It costs other stores one request. In such a store a table of over 46 GB is sent twice |

## A claim without conditions

| option | verdict |
| --- | --- |
| PUT without the condition | Two writers could both take a dead job's claim |
| delete it, and PUT if absent | The delete may hit a rival's, and a death between the two loses the word that the store is half switched |
| numbered claims, by PUT if absent | It changes the stored form, and some servers lack that condition too |
| intents | Chosen |

A writer puts an intent beside the store, lists the intents, and goes on only if no live attempt of another job has one and the claim is still what it judged. That needs only the consistent listings that fencing needs already.
Two writers may see each other, and then both fail and can be resumed. A writer whose conditional PUT succeeded lists the intents too, since a server may honour `If-None-Match` and refuse `If-Match`.
The claim is then copied out of the attempt, as every other write to a store is, so that a fenced writer's request finds no source.

## A bucket whose requester pays

Repeating a refused request with the header would need no option, but would spend money unasked. So it needs a variable, and the refusal names it.

## A chmod of the input

It still ends any job but a census on one host. A `chmod` moves only the time of change. So does a write whose time of modification is put back, as by `cp -p` or `rsync -t --inplace`, and [nothing tells them apart afterwards](inspecting-late.md#a-chmod-or-a-new-hard-link).
We considered one more rule: excuse a new time of change if the mode or the count of links differs too. But `cp -p` of a corrected file with another mode writes, sets the mode and puts the time back, and two versions would be mixed with status 0.
The job keeps its commit, and `resume --unchanged` is a remedy of one step.

## NEMO's files of single processors

They could be joined by their `DOMAIN_` attributes. But they overlap by halos that differ between versions, lack the processors that are all land, and come in thousands, and we have no real set to test against.
NEMO ships `rebuild_nemo` for this, so the refusal names it. The files of one processor are a sound regional grid, and are still read. A rebuilt file may keep `DOMAIN_number_total`, so a part is known by a local size that is not the global one.
