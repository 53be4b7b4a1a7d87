# The transport, and the worker's loop

**The problem.** A worker runs callbacks and sockets on one thread, so that a letter never waits for a hand-over between
threads. The price: a healthy peer may read nothing for minutes. It must not be taken for a cut, yet a cut between two
workers must be found, since no heartbeat passes that way.

## Telling a cut from a busy peer
Timeouts of our own cannot tell them apart, and `TCP_USER_TIMEOUT` also ends a connection whose receiver has merely
stopped reading (a full window). The peer's kernel can: it acknowledges for a busy or stopped process. So a sender with
bytes on their way reads `TCP_INFO` four times a second, and gives up after 3 s of looks in which something was asked and
nothing answered. It counts looks and not time, so its own long callback proves nothing. On [a crowded
link](crowded-links.md) it waits longer.

- With nftables dropping one worker's port under a running job, the break was reported after 3.0 s (dropped on input) and
  3.5 s (on output; one run each). Both jobs evicted one side and finished.
- **A wrong guess:** that a live kernel answers every window probe. The unit test with a full window and a patience of
  0.5 s broke the connection. Our reading is that Linux limits such answers to two a second (`tcp_invalid_ratelimit`), so
  the second probe is ignored. Now one unanswered probe does not count, and the same test passes.
- **A known limit before Linux 6.15:** probes back off, up to two minutes apart. A cut that begins after a window has been full for long is
  found only after two of them. If it also parts the nodes, heartbeats find it at once.

## The greeting
*The greeting and the checksums below have since been replaced by [TLS](encryption.md).*

A connection opens with a greeting, in which each side proves that it knows the job's secret. A listener must drop silent
strangers, but a dialer held up by a callback is silent too. Had the dialer sent frames right behind its proof, a dropped
greeting would lose them and evict a healthy machine. So the listener speaks first and last (challenge, hello, proof) and
frames wait for its proof. A greeting that is dropped has lost nothing, and is tried again without a word to the
protocol. A wrong hello gets a blank proof, so that a stale address fails at once.

## Frames of gigabytes
A node passes on whole states, on the thread that sends its heartbeats. It used to checksum each in one piece as it came
in, hash it again, checksum it on the way out, and write for as long as the receiver kept up. On a busy shared host, the
drill with states of 3 GB had its coordinator replaced and a live machine evicted; with 4 GB it lost touch with one.

Cutting blobs up in the protocol would have needed reassembly, and a rule for lost pieces. Instead a body is checksummed in
segments of 8 MiB, each seeded with the last, and the event loop turns between segments and after writing one. The second
hash is gone: the store checks a blob as it reads it, and the frame guards it from there. In the same two runs nobody then
fell silent, for the 60 and 83 s after which we stopped them. Allocating and freeing such a buffer is still done in one piece.

## Spinning, the slice, and Unix sockets
To *spin* is to keep looking for letters rather than sleep. The *slice* is how long a worker runs blocks before it looks
at its sockets. Switches for these are in "Add switches to time spinning, the length of a slice and Unix sockets"
(a02a076). The drill on 2 machines of 2 workers, against `reference/drill_mpi.cpp` on 4 ranks over TCP. Seconds, median
(best) of 5 alternating runs, **on a busy shared host** (32 cores, load average above 40). Ours is the outcome's
`seconds`; MPI's leaves out its start.

| | latency | bandwidth | many blocks |
| --- | --- | --- | --- |
| sleep at once, slice of 400 us, Unix sockets inside a machine | 0.88 (0.69) | 1.07 (0.97) | 0.45 (0.37) |
| **spin for 100 us first** (chosen) | 0.40 (0.28) | 1.06 (0.97) | 0.46 (0.42) |
| TCP inside a machine too | 0.80 (0.77) | 1.02 (0.48) | 0.61 (0.43) |
| slice of 100 us | 0.79 (0.60) | 1.02 (0.62) | 0.60 (0.37) |
| slice of 2 ms | 0.88 (0.79) | 1.08 (0.90) | 0.65 (0.38) |
| malloc keeps 32 MB and maps only above 16 MB | 0.87 (0.85) | 1.01 (0.91) | 0.61 (0.44) |
| MPI | 0.34 (0.29) | 1.32 (1.29) | 0.17 (0.12) |

    latency      --blocks 2,2,2 --rounds 10000 --state-bytes 8 --ghost-bytes 256 --merge-every 1000
    bandwidth    --blocks 8,8,8 --rounds 30 --ghost-bytes 65536 --state-bytes 8
    many blocks  --blocks 16,16,16 --rounds 100 --ghost-bytes 256 --state-bytes 1024

Only the spin stands out from the noise. It is used only where each worker has a core. We expected Unix sockets to be
faster and could not show it; they stay because no firewall rule or lack of ports can part the workers of one machine.

With many small blocks we are well behind MPI, and none of these switches closes the gap. A profile of 65,536 blocks on
16 workers gave 14% to the kernel, 2% to checksums and 20% to the C library (mostly malloc and free); the rest was the
drill's own code and the handling of each letter. [Worker-speed](worker-speed.md) takes this further, and lengthens the spin.

## A connection that outlived its peer
A reviewer noticed in an audit's record that 62 of 109 timed-out transfers were on a machine that had lost power earlier in that job,
some over a minute before. One held the job for about 10 s. A loss of power closes nothing, so each peer kept its idle connection for copies
to that address. When the machine was back and asked for a copy, the answer went into the old connection, was reset, and was dropped. Only the
asker's timeout mended that, and on a crowded link the timeout is long.

| option | |
| --- | --- |
| hang up when the ledger shows a new node at an address | not built: the request may arrive before the record, and the protocol's interface would grow |
| send again what was queued when a connection breaks | not built: the kernel does not say what arrived, so all would have to be kept until acknowledged |
| **let the kernel probe an idle connection for copies each second** | one flag. The connection ends within 9 s of the loss, or at the first probe that the new kernel answers |

Three machines in network namespaces, one of which lost power and came back after 4.5 s: it met one timeout in each of six runs, and now none in six.
Connections between workers are not probed. There are far more of them, and they belong to one life of a machine, so none is used again.
