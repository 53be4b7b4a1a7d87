# The store: pack files without an index

**Problem.** A machine's store keeps *blobs*: saved states, each named by its hash. A commit may hold
65,536 blobs of a few bytes or one of over 2 GB, and is not saved until it is synced. The disk may come
back torn, old, full or empty, and must never yield a wrong blob.

**Choice.** Blobs are appended to a few large *pack* files, each behind a header with a checksum.

All times are from `build/bin/storage_bench`, on ext4 in a virtual machine, on a
busy shared host (load 3 to 9 on 32 cores). The "floor" is one `write` and one `fdatasync` of the same
bytes; its slowest run was up to four times its median, so small differences mean nothing.

## Packs, or a file for each blob
Medians of 3, in ms, until everything is durable.

| blobs | floor | a file each, one `syncfs` | packs | packs: reopen and check all, cached |
| --- | --- | --- | --- | --- |
| 65,536 of 64 B | 2.9 | 2,083 | **22** | 31 |
| 4,096 of 64 KiB | 144 | 266 | **136** | 68 |
| 64 of 8 MiB | 295 | 351 | **187** | 105 |
| 1 of 2.2 GB | 1,652 | **1,213** | 1,335 | 2,086 |

A file for each blob needs no compaction, but is 90 times slower where blobs are small, even with
`syncfs`, which also waits for everyone else's writes. It was built only as far as this timing: see
"Fail real syncs in tests, and time the store beside a file for each blob" (f1e7be7).

## Two things that pay
Each was switched off by a one-line change, not committed. Medians of 7, in ms.

| blobs | as built | without early writeback | without batching |
| --- | --- | --- | --- |
| 65,536 of 64 B | 25 | 23 | 167 |
| 4,096 of 64 KiB | 122 | 179 | 151 |
| 64 of 8 MiB | 169 | 283 | 210 |

*Early writeback* hands every 4 MiB to the disk with `sync_file_range`, so that it works while we copy;
that is how packs beat the floor. *Batching* lets puts that wait in the queue share one write and one
posted completion. It adds no delay, since a batch closes as soon as the thread is free.

## Decided by argument
- **No index file.** It would be a second thing to keep true through a crash. A scan reads only headers,
  and after damage searches for the next sound one. A header's checksum covers its own offset, so a pack
  stored inside a blob cannot mislead it.
- **A process appends only to packs that it made,** so a torn tail needs no repair.
- **A failed sync cuts the pack back** to what was durable. Linux may mark the failed pages clean, and a
  second sync, by us or by the next process, would then succeed over nothing. Packs of an earlier process
  are dropped from the cache instead, because that process may have confirmed them.
- **`fcntl` locks, not `flock`.** Workers are forked from the node and would inherit an `flock`. The price:
  one process can open a store twice.
- **Compaction**, which rewrites the live blobs of a pack to free the rest, **waits** until a pack's
  worth (64 MiB) is wasted in packs that are over half dead, and moves about that much at most in one
  call. Most state dies at the next commit, so whole packs usually go for free.

## How it is checked
`pack_set_test.cpp` compares random calls, damage and reopenings with a model in which only a blob whose
own bytes were hit may go. `failed_sync_test.cpp` makes the kernel fail the real syncs, by seccomp. Both
caught the bug that we planted for them (no hash check on reading; no sync before compaction deletes).
The full disk in the tests is a limit on file size; a real ENOSPC was tried once by hand, on a tmpfs.

The first test of a kill during compaction proved nothing: its kept blobs filled their pack, and so never
moved. Its own last check said so. They now lie among nine times as many dead ones.

**Known cost.** Calls take effect in order on one thread, so a `get` waits behind a slow sync.
