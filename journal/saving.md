# Saving while callbacks run, and states that are too large

2027-01-05

> **Replaced in part.** States go through the socket again, and large buffers are freed at once: see [simplifying](simplifying.md).

## The problem
Slurm sends SIGTERM shortly before a job's time limit, and the job then has 18 s to commit. A reviewer found that with 200 MB on a machine and
callbacks of 1 s it saved nothing. A worker has one thread. It queued a block's state for its node and went on to the next callback, so the
state left one socket buffer at a time, 5 to 8 MB for each callback. Looking into it, we found three more delays:

- The message that all blocks were saved also waited for the next callback, however small the states were.
- Blocks that had been saved ran on, in front of those that had yet to reach the checkpoint.
- A worker takes a block up to 16 rounds ahead of the others, to keep it in the processor's cache. A checkpoint is at the furthest round, so
  with callbacks of 2 s it could be minutes away.

## The choice
**The worker empties its queue to the node before the next callback** (e6f4afb). The node reads its sockets whatever its disk is doing, so the
wait is short, and the window of 8 MB on unwritten states still bounds the memory. Blocks wait at the checkpoint of a job that is being
stopped. In a loop whose callbacks take over 250 ms, the lowest round goes first.

**States of 16 KiB and more go through shared memory** (56cef10). The node maps an area for each worker before it forks it. The worker
serializes into it, and the store's thread writes from it. The node looks only at extents that it has been told of, so a worker that dies in the
middle of one harms nobody. The first 16 MiB stay allocated, and the rest is freed after each use. A state that finds no room, or is over 1 GiB,
goes through the socket.

We did not build a sending thread in the worker, which would have spared no copy. Nor did we let workers write to the store themselves: a
disk that hangs would then hang the callbacks, and unchanged states would be written again.

## Measured
We sent SIGTERM to three `blockwork node` processes of one worker each, on a busy shared host, once for each cell. The raw figures
of this table and the next were not kept.

| on each machine | 19c4ca3 | e6f4afb |
| --- | --- | --- |
| one block of 250 MB, callbacks of 2 s | no commit in 18 s | stopped after 5 s, with a commit |
| four blocks of 62 MB, callbacks of 2 s | no commit in 18 s | stopped after 10 s, with a commit |
| one block of 128 MB, callbacks of 30 s, signal at 65 s | no commit | round 2 had been committed by `auto`, and the job says so |

The next table gives what saving costs, in processor seconds of the whole job for each GiB in each round. That is the time with
`--commit every` minus the time without commits. The drill ran on 2 machines of 2 workers, with TLS, three times each in turn, on
a busy shared host (load 70). The merge's two or three commits are charged to the rounds too.

| state of a block | through the socket | through shared memory |
| --- | --- | --- |
| 32 KiB | 5.4, 5.6, 5.9 | 5.0, 5.1, 5.2 |
| 1 MiB | 4.5, 4.8, 5.0 | 4.0, 4.0, 4.1 |
| 8 MiB | 4.6, 4.7, 5.0 | 3.6, 3.7, 3.7 |
| 64 MiB | 10.8, 10.9, 11.1 | 8.8, 9.3, 9.3 |

To see what the changes cost elsewhere, we switched them off in 5b845ea by four one-line edits (no shared memory, no emptying of the queue, no
turn after a save, no early answer), and ran the two builds in turn on the same busy host. These are processor seconds of the whole drill;
[`saving.txt`](../bench/figures/saving.txt) has every run.

| drill | off | on |
| --- | --- | --- |
| FINE, 200 rounds | 17.8, 17.8, 18.6 | 17.0, 18.5, 18.7 |
| the same, `--commit 50` | 22.5, 23.2, 25.5 | 22.7, 23.7, 28.5 |
| PLAIN, `--commit 10`, median of 8 | 49.1 | 48.7 |
| 512 MiB in blocks of 2 MiB, 4 commits | 10.8, 11.6, 12.9 | 9.1, 9.3, 11.6 |

PLAIN's wall time, which ranged from 6 to 13 s, was longer with the changes in seven of those eight pairs. So we ran a smaller PLAIN, which had cores to
itself more often, 24 times each: the medians were 2.18 s off and 2.21 s on, and the worst runs 3.9 and 5.5 s.

**We had expected more of shared memory.** The target is 1.5 s for each GiB, and it is **missed**. In a profile of the whole job with blocks of
1 MiB, the largest item was the kernel clearing fresh pages (19%). Both replicas are written through the page cache, and the second is also read
back, hashed twice, encrypted and sent. Writing packs with `O_DIRECT` is the next thing to try.

**What remains.** A checkpoint is one round for all blocks, so the round that has begun must end first. A worker with ten blocks of 2 s each
may need longer than Slurm's notice. The job then says which round is saved and how much work is lost.

## Why a block of 4.3 GB got live machines evicted
We suspected the disk, or a hash of the whole blob. It was neither. Sampling the node's threads showed its main thread running for up to 2.2 s
without a break, while it read the state from its worker. The socket does not block, but one `recvmsg` goes on for as long as the sender keeps up, and a reader
that is faulting in fresh pages is the slower of the two. No heartbeat left meanwhile. `sendmsg` does the same. Both are now given 4 MiB at a
time (864cbeb, c516fb6). Freeing such a buffer held the thread for another 0.5 s, so buffers of 512 MiB and more are freed on a thread of their own.

Before, the machine was evicted in two runs of three. Afterwards, in one run, the block was committed, its machine was killed, and the job
restored it elsewhere and gave the right answer, with no other eviction. A blob is still moved whole, so each node that handles it needs that much memory.

## A result that no store can hold
A machine whose store refuses a write is evicted, and its blocks go to others. Its store then passed a probe of 4 KiB, the machine came back, and the
result was computed again for ever. Now `FullStores` counts the machines that refused the result and have since passed the probe. After two of those,
or when every store is failing, the blocks stay where they are and the job pauses with the reason. Disks that fail the probe too do not count, so any number
of them can still be evicted. We did not try every machine in turn, because the blocks would pile up on the last few.

That inference can be wrong. In the simulator's seed 5125017950 three disks were full one after another, with no commit between, and the job
stayed paused beside a machine that had room. The coordinator cannot tell this from a result that is too large, so it now tests its guess: after a pause of
10 s it evicts the refusing machine once more, and it doubles that wait each time that the guess is confirmed.
