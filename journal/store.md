# The store: pack files without an index

2027-01-04

## The problem
A machine's store keeps *blobs*, which are saved states named by their hashes. One checkpoint may hold 65,536 blobs of a few bytes each, or a
single blob of over 2 GB, and it does not count as saved until it has been synced. After a crash the disk may come back with a torn write, with old
contents, full or empty, and the store must never return a wrong blob.

## The options
We compared a file for each blob with appending blobs to a few large *pack* files.

All times are from `build/bin/storage_bench`, on ext4 in a virtual machine, on a busy shared host (load 3 to 9 on 32 cores). The *floor* is one
`write` and one `fdatasync` of the same bytes. Its slowest run took up to four times its median, so small differences mean nothing. These are medians
of 3 runs, in ms, until everything is durable.

| blobs | floor | a file each, one `syncfs` | packs | packs: reopen and check all, cached |
| --- | --- | --- | --- | --- |
| 65,536 of 64 B | 2.9 | 2,083 | **22** | 31 |
| 4,096 of 64 KiB | 144 | 266 | **136** | 68 |
| 64 of 8 MiB | 295 | 351 | **187** | 105 |
| 1 of 2.2 GB | 1,652 | **1,213** | 1,335 | 2,086 |

A file for each blob needs no compaction, but it is 90 times slower when blobs are small. That is so even with a single `syncfs`, which also waits
for every other process's writes. We built it only as far as this timing needed, in f1e7be7 ("Fail real syncs in tests, and time the store beside a
file for each blob").

Two techniques make packs faster. We switched each off with a one-line change, which was not committed. These are medians of 7 runs, in ms.

| blobs | as built | without early writeback | without batching |
| --- | --- | --- | --- |
| 65,536 of 64 B | 25 | 23 | 167 |
| 4,096 of 64 KiB | 122 | 179 | 151 |
| 64 of 8 MiB | 169 | 283 | 210 |

*Early writeback* hands every 4 MiB to the disk with `sync_file_range`, so that the disk works while we are still copying. That is how packs can beat
the floor. *Batching* lets all the writes that are waiting in the queue share one system call and one notice of completion. It adds no delay, because
a batch is closed as soon as the store's thread is free.

## The choice
Blobs are appended to pack files, each behind a header with a checksum. The following details were decided by argument.

- **There is no index file.** It would be a second thing to keep correct through a crash. On opening, the store scans only the headers, and after
  damage it searches for the next valid one. A header's checksum covers its own offset in the file, so a pack that is stored inside a blob cannot
  mislead that search.
- **A process appends only to packs that it created,** so the torn end of an older pack needs no repair.
- **After a failed sync, the pack is truncated** to the part that was already durable. Linux may mark the failed pages as clean, and a second sync, by
  this process or the next, would then succeed without writing them. A pack of an earlier process is not truncated, because that process may have
  confirmed its blobs as saved. It is dropped from the page cache instead.
- **The store is locked with `fcntl`, not `flock`.** Workers are forked from the node, and would inherit an `flock`. The price is that one process can
  open a store twice.
- **Compaction is delayed.** Compaction rewrites the live blobs of a pack in order to free the rest. It waits until a whole pack's worth of space
  (64 MiB) is wasted in packs that are more than half dead, and it moves at most about that much in one call. Most saved states become garbage at the next
  commit, so whole packs can usually be deleted without it.

One cost is known. Calls take effect in order on one thread, so a `get` waits behind a slow sync.

## How it is tested
`pack_set_test.cpp` applies random calls, damage and reopenings, and compares the store with a model in which a blob may be lost
only if its own bytes were damaged. `failed_sync_test.cpp` uses seccomp to make the kernel fail real syncs. Each caught the bug
that we planted for it: no check of the hash on reading, and no sync before compaction deletes a pack. The tests imitate a full
disk with a limit on file size. A real ENOSPC was tried once by hand, on a tmpfs.

## Wrong guesses
Our first test of a kill during compaction proved nothing, as its own final check showed. The blobs that it kept filled their pack, so compaction never
had to move them. They now lie among nine times as many dead ones.
