# Planning the requests to a store

2027-01-08

## The problem

S3 allows 5,500 requests a second for a prefix, so at 25 GB/s a range must average 5 MB. At 7dd1fa42 each worker joined only the chunks of one of its own blocks, and ranges averaged 1 to 3 MB.
Each worker also fetched every index that it needed, in pages of 256 KB. We measured with [`bench/long_records.py`](../bench/long_records.py), whose store takes 30 to 100 ms for a request.

## What we changed

The first four rows are steps in order. Their figures are the average range in MB, from single runs of differing lengths.

| change | GLORYS12 | shards |
| --- | --- | --- |
| 7dd1fa42 | 1.8 | 1.1 |
| A read takes in the neighbors that any worker of the machine has queued, a request may have 12 MB, and workers share indexes | 3.8 | 2.6 |
| The census slides, and looks ahead by one batch of each next window | 3.2 | 2.6 |
| The first block to ask for a level asks for all blocks, and a machine looks ahead by more batches and windows | 5.1 | 5.2 |

- Reading for windows that have not begun may fill only five eighths of the cache. Without that bound, running blocks found no room and fetched one chunk at a time, at 60 of 400 MB/s.
- The sample of cells that the start looks at is fetched side by side. That took the start of sharded Zarr from 2.5 s to 1 s.
- A read that a block waits for does not queue behind those that look ahead. We did not measure that by itself.
- Each 503 or 429 lowers a limit on the reads that a whole process has in flight. It settles where one request in nine is refused. Only a unit test shows that, as our store never refuses.

## The result

These are single runs on 4 cores, which also ran the store, of a host with a load of 60 to 100. [The raw figures](../bench/input/records.csv) are kept. Times and bytes are multiples of the floor, which only downloads and decodes.

| layout, and the store's MB/s | floor | time: before, now | bytes: before, now | MB in a range: before, now |
| --- | --- | --- | --- | --- |
| GLORYS12, 400 | 16.3 s | 1.43, 1.12 | 1.03, 1.00 | 1.8, 5.1 |
| HYCOM, 400 | 14.1 s | 1.07, 1.07 | 1.00, 1.00 | 2.7, 6.9 |
| eNATL60, 400 | 9.3 s | 1.33, 1.18 | 1.09, 1.02 | 1.5, 3.1 |
| shards, 400 | 11.4 s | 1.10, **1.18** | 1.00, 1.00 | 1.1, 5.2 |
| 4,000 classic files, 400 | 10.5 s | 2.86, 1.49 | 1.25, 1.02 | 0.4, 0.3 |
| chunks of 24 days with `--memory 400M`, 400 | 10.8 s | 1.71, **2.27** | 1.00, 1.02 | 2.3, 3.3 |
| GLORYS12, 1,000, with tests on the same cores | 7.3 s | 2.48, 1.95 | 1.03, 1.00 | 1.8, 3.3 |

The slowest of four jobs on one store took 1.12 times its share. The targets were 1.15 for time, 1.05 for bytes, and 1.25 for sharing.

## What is missed, and why

- **Shards and eNATL60.** The link is nearly full in the middle of a run, but idle for about a second at the start and half a second at the end.
- **Long chunks without the memory for them** became slower. A chunk takes the room for its cells while it is still being fetched, so few are in flight, and the next layer is hardly read while this one is computed. Letting that reading spill chunks gave 8.0 s for 8.6 in a short run, which is within the noise.
- **Small files** need a request for the header and then one for each variable. Fetching a small file whole was not built.
- **eNATL60's ranges** count the leaves of its index, each of which is a request of its own.
- **With a fast store** the four cores are the limit, and the floor does no analysis.

## A wrong guess

We first took the slow runs for short ranges. A log of the store's requests showed instead some thirty of them, one after another, before the job had begun.

## A second round

These figures replace those above, and [a later page](backlog.md) has newer ones. The gains of single changes come from one or two short runs each.

| cause | change | gain by itself |
| --- | --- | --- |
| The link was idle between layers of long chunks | The census looks a whole layer ahead, and those reads may spill | 7.0 to 5.0 s |
| The first requests waited for the cache's huge pages | A request for stored bytes goes out first | shards: 4.5 to 4.1 s |
| The last batch of a short window was asked for late | Such a window is asked for whole | shards: no time, but ranges of 5.2 MB for 4.5 |
| A run of reads ended at each change of variable | A small file's variables share a request | 6.2 to 5.4 s |

Here are the medians of three alternating runs on the same busy host, with the worst in brackets. [The raw figures](../bench/input/records-second-round.csv) are kept.

| layout | floor | now | times the floor | compared with |
| --- | --- | --- | --- | --- |
| long chunks | 10.8 s | 18.7 (19.1) | 1.74 | 7dd1fa42: 19.1 (19.5) |
| shards | 11.4 s | 12.8 (12.9) | 1.12 | 7dd1fa42: 12.7 (12.8) |
| classic files | 10.4 s | 14.1 (14.2) | 1.36 | before this round: 15.1 (15.3) |
| GLORYS12 at 1,000 MB/s | 7.1 s | 13.3 (14.2) | **1.88** | before this round: 12.3 (13.0) |

- Long chunks now arrive steadily, but at 300 MB/s. The likely cause is that each takes the room for its cells while it is in flight. A compiler shared the cores during those runs.
- GLORYS12 needs about 22 s of processor time for 3.2 s of the link, so four cores cannot meet the target. It also lost 8%. We then kept shared requests to small files, and short runs gave 7.4 s (8.7) against 6.8 (7.5). The later huge pages are the suspect that remains, though one earlier pair of runs had favored them.
- Looking four times as many windows ahead made the classic files slower, 7.0 s for 6.5. Runs of nine files gained 3% and opened seven times the connections. Neither was kept.
