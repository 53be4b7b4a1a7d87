# A commit, beside the disk's own time

2027-01-08

## The problem, and how we knew
There were two targets. A commit should take 1.15 times what the disk needs for its bytes, and half the processor time that it took at 7dd1fa42.
[Hashing once](hash-once.md) had brought the processor time to about 0.75 of that. Nobody had compared the elapsed time with the disk's.

**The roofline.** A GiB of state becomes two GiB on disk. Two files and a bare socket take 1.0 to 1.4 processor seconds for that. OpenSSL 3.0's AES-GCM does 3.8 GB/s here, which adds 0.56 s for both ends,
and SHA-256 at 1.7 GB/s added 0.64 s. So the floor with encryption and SHA-256 was about 2.4 s, and half of the release's time is 2.9 s.
A profile had the kernel at 47%, and the cipher and SHA-256 at 32%. About half of the kernel's time was the page cache.

## The hash
| option | verdict |
| --- | --- |
| A keyed GMAC or Poly1305 | Not built. The key would have to reach every reader of a store, and whoever can read it can craft a collision. |
| SHA-256 of several blobs at once | Not built. A worker saves one block at a time, and a job may have only one. |
| **BLAKE3** | Chosen. Its tree fills the lanes of a vector within one blob. The name is still 128 bits of a cryptographic hash. |

Debian 12 has no library of BLAKE3, so `src/core/blake3.cpp` implements the specification on Highway. In all four instruction sets, and under the address and undefined-behaviour sanitizers, it agreed with the authors' implementation at 279 sizes.

| GB/s on one core of a busy shared host | AVX-512 | AVX2 | SSE4 | no vectors | SHA-256, with its instructions |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 7.0 | 2.6 | 1.2 | 0.9 | |
| 16 KiB | 5.3 | 2.3 | 1.1 | 0.9 | 1.7 |

Below 16 KiB the lanes are not full, so those blobs keep SHA-256. Seals keep it at every size. We did not measure ARM, where BLAKE3 may be no quicker than the SHA instructions.

## The store
Commit 71b941f8 has each variant behind a switch, and `bench/store_trials.py`. An idle host of 32 cores ran it and 7dd1fa42 in turn, three times. The drill had 512 states of 1 MiB on 4 machines of 4 workers, with TLS, and made 11 commits.
Every answer equalled that of a run without commits, whose time is subtracted. [Sixteen idle machines](idle-machines.md) ran beside it. The host slowed steadily, so the chosen variant ran first and last, and the rows are in the order of their runs.

| for a GiB of state | seconds | processor seconds |
| --- | --- | --- |
| 7dd1fa42 | 1.23, 1.49, 1.55 | 5.64, 5.84, 5.90 |
| the disk alone; two files and a bare socket | 0.90, 1.07, 1.25 | 0.99, 1.31, 1.22 |
| **BLAKE3, and the store as it was** | 0.93, 1.16, 1.32 | 3.66, 3.80, 4.09 |
| SHA-256 in its place | 0.96, 1.25, 1.34 | 3.93, 4.21, 4.39 |
| dead packs are freed on another thread | 0.98, 1.27, 1.34 | 3.87, 4.25, 4.22 |
| one `pwritev` for a batch | 0.96, 1.27, 1.35 | 3.62, 4.09, 4.21 |
| and `fallocate` before it | 1.01, 1.33, 1.53 | 3.57, 3.96, 4.36 |
| `O_DIRECT` from huge pages, for the second replica | 1.07, 1.32, 1.56 | 3.53, 3.81, 4.38 |
| the same for both, with direct reads | 1.47, 1.75, 2.32 | 3.62, 3.77, 4.43 |
| dead packs are overwritten in place | 0.86, 0.98, 1.10 | 3.62, 3.94, 4.40 |
| **BLAKE3, and the store as it was**, again | 1.15, 1.26, 1.44 | 3.99, 3.93, 4.56 |
| the disk alone; two files and a bare socket | 1.00, 1.17, 1.41 | 1.19, 1.19, 1.38 |

The disk alone is four threads that write, sync and later delete the same bytes.

**The time is met:** 0.93 to 1.15 times the disk's, where the release took 1.25 to 1.40. **The processor time is missed:** 0.65 to 0.77 of the release's. BLAKE3 by itself gains 0.3 to 0.4 s.

## The choice
The store stays as it was. Only overwriting dead packs gains anything, which is 8 to 25% of the time, since nothing is allocated or discarded.
But we built that only for timing. A pack's length tells its readers how much is valid, so it would need a new format, and stores would stay twice as large between commits. The time had already met its target.

## What is left
By a profile on four cores, the page cache has 30% of the processor time, the cipher 16%, the sockets 12%, copies outside the kernel 7%, reading back 6% and the hash 6%.
Four of those copies are in and around OpenSSL's records, and we saw no way to avoid them but a system call for each record, or a record layer of our own.
A quicker cipher needs an OpenSSL that uses the vector AES instructions. Sending a state to its second holder while it is first written would save the reading back, and would let both replicas bypass the page cache.

## Wrong guesses
On four busy cores, direct writes saved 19% of the processor time and overwriting 17%, and a microbenchmark promised more. On the idle host neither gain shows above the drift. We did not find out why.
