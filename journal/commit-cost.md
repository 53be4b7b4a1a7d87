# The processor time of a commit

2027-01-05

> **Continued.** [A later page](commits-beside-the-disk.md) has a quicker hash, and times the options that were not built here.

## The problem, and how we knew
A commit took 4 to 6 s of processor time for each GiB of state, and the target is 1.5 s. [Saving through shared memory](saving.md) took the socket between a worker and its
node out of the path, for states of 16 KiB and more. What is left is that a state is serialized, hashed and written; read back, hashed, encrypted and sent; and received,
decrypted, hashed and written again.

In a profile on an idle host, the kernel had 54% of the time, the cipher 16%, copies outside the kernel 12%, and hashing 5%.

## The options
**The node keeps freed memory** (78a4804), up to a 64th of the machine's and at most 256 MiB. Each blob that it read or received used to get new pages from the kernel.

**`O_DIRECT`** was the trial that the last page proposed. We padded each large blob so that its place in the file is aligned like its memory, and wrote it with no copy. The first
replica is read back at once to be sent, so we tried it for the second replica alone, and for both with direct reads too. These are single runs at 676229c, with 4 machines of 4
workers on an idle host of 32 cores. The drill has 8 rounds with 512 states of 1 MiB, and `--commit every` ([raw figures](../bench/engine/trials.csv)).

| | seconds | processor seconds |
| --- | --- | --- |
| no commits | 0.25 | 2.5 |
| **through the page cache** | 5.3 | 22.5 |
| the second replica with `O_DIRECT` | 6.1 | 21.4 |
| both with `O_DIRECT` | 9.0 | 19.5 |
| through the page cache, with no encryption | 4.4 | 18.1 |

We did not build two others. Writing over dead packs would save allocating pages and blocks, but a pack's length is what tells readers and the store's own checks how much of it is
valid. Sending the first replica from memory would save the reading back, but the second holder asks only for the blobs that it lacks, and only once the manifest is complete.

## The choice
Packs stay in the page cache. `O_DIRECT` saves at most 15% of the processor time, and makes a commit take up to 70% longer, which is what a user waits for.

## Wrong guesses
We had blamed the page cache, because clearing fresh pages led an earlier profile. Without it the kernel's time fell only from 12.9 to 8.3 s. The cost is spread over
a dozen passes through memory, and no one of them is large.
