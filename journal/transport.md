# The transport, and the worker's event loop

2027-01-04

> **Replaced in part.** The handshake and the checksums have given way to [TLS](encryption.md), and Unix sockets to [shared memory](shared-memory.md).

## The problem
A worker runs its callbacks and its sockets on one thread, so that a message never has to be handed from one thread to another.
The price is that a healthy peer may read nothing for minutes, while it is inside a callback. That must not be mistaken for a
network partition. Yet a partition between two workers must be found, and no heartbeat passes between workers to reveal it.

This page has that decision and four smaller ones about connections.

## Telling a partition from a busy peer
**The options.** A timeout of our own cannot tell the two apart. Nor can `TCP_USER_TIMEOUT`, which also ends a connection whose
receiver has merely stopped reading, so that its window is full. But the peer's kernel can, because it sends acknowledgements even
for a process that is busy or stopped.

**The choice.** A sender that has bytes in flight reads `TCP_INFO` four times a second. It gives up after 3 s' worth of readings
in which something had been sent and nothing acknowledged. It counts readings and not elapsed time, so that its own long callback
is no evidence against the peer. On [a congested link](congestion.md) it waits longer.

We made nftables drop the packets of one worker's port under a running job. The break was reported after 3.0 s when they were
dropped on input, and after 3.5 s on output (one run each). Both jobs evicted one side and finished.

**A wrong guess** was that a live kernel answers every probe of a full window. A unit test with a full window and a timeout of
0.5 s broke the connection. Our explanation is that Linux limits such answers to two a second (`tcp_invalid_ratelimit`), so that
the second probe is ignored. A single unanswered probe no longer counts, and the same test passes.

**A known limit before Linux 6.15** is that those probes back off until they are up to two minutes apart. A partition that begins
after a window has been full for a long time is found only after two probes. If it also separates the two nodes, heartbeats find
it at once.

## The handshake
*The handshake and the checksums below have since been replaced by [TLS](encryption.md).*

A connection opens with a handshake, in which each side proves that it knows the job's secret. A listener must drop strangers who
connect and say nothing, but a dialer that is held up by a callback says nothing too. If the dialer sent frames right behind its
proof, a dropped handshake would lose those frames, and a healthy machine would be evicted.

So the listener speaks first and last. It sends a challenge, the dialer sends its hello, and the listener sends its own proof, for
which the dialer's frames wait. A handshake that is dropped has then lost nothing, and is tried again without telling the
protocol. A wrong hello is answered with a blank proof, so that a stale address fails at once.

## Frames of gigabytes
**The problem.** A node passes on whole saved states, on the same thread that sends its heartbeats. It used to checksum each state
in one go as it came in, hash it again, checksum it on the way out, and write for as long as the receiver kept up. On a busy
shared host, a drill with states of 3 GB had its coordinator replaced and a live machine evicted. With 4 GB it lost touch with a
machine.

**The options and the choice.** Splitting blobs in the protocol would have needed reassembly, and a rule for lost parts. Instead a
frame's body is checksummed in segments of 8 MiB, each checksum seeded with the one before, and the event loop runs between
segments and after writing each. The second hash is gone, since the store checks a blob as it reads it, and the frame's checksum
guards it from there on. In the same two runs no node then missed its heartbeats, during the 60 and 83 s after which we stopped
them. Such a buffer is still allocated and freed in one go.

## Spinning, the time slice, and Unix sockets
To *spin* is to keep polling for messages instead of sleeping. The *slice* is how long a worker runs blocks before it looks at its
sockets. Commit a02a076 ("Add switches to time spinning, the length of a slice and Unix sockets") has a switch for each option.

We ran the drill on 2 machines of 2 workers, against `reference/drill_mpi.cpp` on 4 ranks over TCP. The figures are seconds, as
the median (and the best) of 5 alternating runs, **on a busy shared host** (32 cores, load average above 40). Ours is the
`seconds` of the job's outcome, and MPI's leaves out its start.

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

**The choice.** Only spinning stands out from the noise. It is used only where each worker has a core of its own.

**A wrong guess** was that Unix sockets would be faster than TCP inside a machine. We could not show that. They stay because no
firewall rule or shortage of ports can then separate the workers of one machine.

With many small blocks we were well behind MPI, and none of these switches closed the gap. In a profile of 65,536 blocks on 16
workers, the kernel had 14%, checksums 2% and the C library 20% (mostly malloc and free). The rest was the drill's own code and
the handling of each envelope. [Worker-speed](worker-speed.md) takes this further, and lengthens the spin.

## A connection that outlived its peer
**The problem.** A reviewer noticed in the record of an audit that 62 of 109 timed-out transfers were on a machine that had lost
power earlier in that job, in some cases over a minute before. One of them held up the job for about 10 s.

A loss of power closes no connection, so each peer kept its idle connection for replicas to that address. When the machine was
back and asked for a replica, the answer was written into the old connection, which was reset, and so the answer was lost. Only
the requester's timeout repaired that, and on a congested link the timeout is long.

| option | verdict |
| --- | --- |
| Close the connection when the ledger shows a new node at that address. | Not built. The request may arrive before the new record does, and the protocol's interface would grow. |
| When a connection breaks, resend what was queued on it. | Not built. The kernel does not say what arrived, so everything would have to be kept until it was acknowledged. |
| **Let the kernel probe each idle connection for replicas once a second.** | It takes one flag. The connection ends within 9 s of the loss of power, or at the first probe that the rebooted kernel answers. |

We tried three machines in network namespaces, one of which lost power and came back after 4.5 s. Before the change it met one
timeout in each of six runs, and afterwards none in six. Connections between workers are not probed. There are far more of them,
and each belongs to one incarnation of a machine, so none is used again after a restart.
