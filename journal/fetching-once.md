# A census of a store fetches little twice

2027-01-09

## The problem
Our own benchmarks read a store in 1.1 to 1.2 times the time of its bytes, but we had tuned for their layouts. [`bench/fleets.py`](../bench/fleets.py) draws the layout, the store, the fleet and the faults from a seed.
With faults, 05d6177e took 1.64 times the floor at the median of seeds 1 to 12, and fetched 1.52 times the needed bytes. Even without faults, one draw fetched 1.89 times its bytes, and one made 52,723 requests for 1.2 GB.

This page has the causes that lie in the reading of input. The largest cause is how windows are dealt, and [that is still open](#what-is-left-the-dealer).

## The result
These are single runs with `--calm`, on four cores of a host whose load was 60 to 110. So the bytes and requests can be trusted, and the times say little. Every catalog was right, and no machine reached 500 MB.
The column without duplicates is a trial build whose dealer makes none.

| seed | layout | bytes over needed, before | after | after, without duplicates | requests before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | classic files | 1.10 | 1.07 | 1.01 | 4,210 | 4,175 |
| 2 | Zarr | 1.00 | 1.07 | 1.00 | 9,908 | 10,548 |
| 3 | Zarr, long in time | 1.89 | 1.01 | made none | 2,154 | 1,234 |
| 4 | shards | 1.19 | 1.11 | 1.00 | 8,298 | 920 |
| 5 | Zarr, whole levels | 1.10 | 1.05 | 1.01 | 1,100 | 1,088 |
| 6 | deflated files | 1.02 | 1.01 | made none | 624 | 688 |
| 7 | classic files | 1.18 | 1.11 | 1.01 | 1,541 | 1,524 |
| 8 | Zarr | 1.07 | 1.07 | 1.00 | 1,173 | 1,186 |
| 9 | Zarr, long in time | 1.01 | 1.01 | made none | 3,464 | 3,483 |
| 10 | shards | 1.08 | 1.10 | 1.00 | 52,723 | 2,847 |
| 11 | Zarr, whole levels | 1.16 | 1.01 | made none | 545 | 617 |
| 12 | deflated files | 1.03 | 1.05 | 1.01 | 1,011 | 1,081 |

**The target of 1.03 for each draw is missed by eight of twelve.** We had expected the changes below to reach it. What remains is the windows that an idle machine duplicates in the last seconds, and whether it does varies from run to run.

With their faults, seeds 3, 4 and 11 still took 2.0, 1.6 and 2.2 times their floors, and fetched 1.41, 1.35 and 1.14 times their bytes.

## What each change gains by itself
Each case but the seeds is a test in `tests/cluster/test_fetching_once.py` that only this change bears on. Bytes are multiples of those needed.

| change | case | before | after |
| --- | --- | --- | --- |
| one block checks the first plane | seed 3; seed 11 | 1.89; 1.16 | 1.01; 1.01 |
| | two levels in chunks of all snapshots | 1.50 | under 1.25, the test's limit |
| a first page ends with the header | 96 files of 240 KB on a web server | 1.99 | under 1.06 |
| | a long record of 98 KB files with an unused variable | 1.34 | under 1.1 |
| | the first pages' share of all bytes in seed 1; in seed 12 | 1.8%; 1.3% | 0.9%; 0.6% |
| the nodes of an index are read alone | a file in chunks of 8 KB | 1.18 | under 1.06 |
| | their share of all bytes in seed 12 | 1.3% | 0.1% |
| windows and batches span shards | seed 10 | 52,723 requests, 3.8 times the floor | 2,847, and 1.2 |
| versions are asked for 128 at a time | 100 files on a web server | 32 in flight | 100 |
| deletes go in batches | each 250 pieces | 250 requests | 1 |

The last two were counted, and not timed.

## The first plane
Before a job, the grid's rules look at the first plane for land that has become a number, and for a lost stagger. Each machine did so for itself, past the cache, and again in each new fleet.

| option | why not |
| --- | --- |
| drop it, since [the workers now check every cell](input-that-is-no-sea.md) | They see neither a patch in the middle of the range nor a lost stagger, and see a patch of the least value only in the last window. |
| one machine looks, and tells the others | The plane's chunks still come twice, which is an eighth of seed 3. |
| each block looks at its own part | The verdict would depend on the blocks. |
| the first block reads the plane as any other box, as a prototype did | The planner takes a box beyond a block's bounds for the margin of all blocks. Other workers may also have released the chunks by then. |
| **the first block peeks through the cache, and the others wait for it** | |

Only the last was built. A peek teaches the planner no margin and releases nothing, and it gets another machine's chunks from that machine.
The wait is a merge of nothing. All windows have the same steps, so each pays that round, but only in a job that has such checks.
The refusals and their words are the same. For a store they now come when the job has begun, and before anything is committed. Local files are checked as before.

## Pages
A classic file's cells begin right after its header and coordinates. A presumed file's first page now ends where its model's does. An inspected file gets the page that would have suited the one before it, and the first of each process gets 8 KB.
A fixed small page would have cost a second round trip for every NetCDF-4 file. A wrong length costs one request, and never the answer.

## Shards
Writers put a shard's chunks in Morton order, so those of one snapshot and level lie apart. A window now spans the shard's snapshots, and a batch its levels, if its chunks have under a million cells.
Both are halved until each machine has a window and the memory suffices. A longer window loses more at a death, which we have not measured. A selection that begins inside a shard leaves the windows across two.
So a record with fewer shards in time than machines still makes many requests. Seed 16 is one, and went only from 25,885 to 17,149. Giving each shard's window to a team, with whole shards for each member, would mend that.
The read-ahead also took an object's chunks to have consecutive numbers, which those of a shard do not.

## Deletes
Google's store has no batches, and S3 may refuse single keys within a reply of 200. So whatever the reply does not confirm is deleted singly, which also gives the usual message for a refusal. Up to 32 objects go singly at once, as before.

## What is left: the dealer
None of this is built. A prototype of it brought the median with faults to 1.23 times the floor and 1.02 times the bytes, but had no tests. We would build it in this order.

1. **A store in the simulator.** It is one link with a rate and a latency, which shares its bytes among the open requests, and a limit for each machine. A read step begins a request, and is put off through `awaits_input` until that has ended. `look_ahead` begins requests too.
   A checker counts the bytes, and stories compare them and the time with the floor, also where links or cores are the limit, and on 1,000 machines.
2. **Heartbeats say what a machine receives and awaits.** Each worker has its own two counters, which the node adds up, so a dead worker's go with it. The dealer reads each peer's latest heartbeat, since those of the snapshot are nearly absent just after a commit.
3. **No duplicate while the link is full.** A duplicate fetches through the same link, so it cannot end the job sooner. The dealer makes none of an uncomputed segment while the fleet receives at least half of its best rate over a second.
   The prototype spared any attempt that was getting bytes, which lets one machine with a slow link hold up the job. The fleet's rate falls when only such a machine is left, and if the store itself slows down, the rule merely lapses. By the table above, this step should meet the target without faults.
4. **The pace.** The dealer lets about one and a half times as many machines fetch as fill the link, and gives them the earliest windows. The best rates must decay, and a job that its links or cores limit must not start with one machine. This replaces `windows_ahead` and `share_long_windows`.
5. **Prompt commits, and a new fleet that does not wait.** They gain only once windows end in order, and the second changes promises 57 and 253.

Apart from the dealer, headers could be read while the first windows run, and the machines could share the last check of the input.

Merged with the rest, the short first page cost two more requests for each tiny file whose coordinates follow its cells, as SciPy writes them: 846 for 300 files. An inspected file that fits a usual first page is now taken whole again.
