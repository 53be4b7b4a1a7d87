# Shared memory between the workers of one machine

2027-01-05

## The problem, and how we knew

With a small merge in every round, one machine of 16 workers took 3.2 times as long as MPI over shared memory. Half of the processor time
was the kernel's. Each frame cost a `sendmsg`, a wake-up through `epoll` and a `recvmsg` on a Unix socket, and a round is a chain of several frames.

Whatever replaced the sockets had to meet three conditions. A worker that dies in the middle of a write must harm no one. It must work
with more workers than cores, where spinning is ruinous. And a worker inside a long callback must not hold up a sender.

## The options

Only the first and the last were built.

| option | |
| --- | --- |
| Unix sockets (up to bee6a5f) | see the table below |
| One queue for each receiver, shared by all senders | A sender that dies or is descheduled between reserving and filling its slot blocks all the others. |
| Handing the receiver a view into the ring, to save one copy | One envelope that waits for a slow block would pin the whole ring. |
| A futex for sleeping | A worker must also wake for its sockets, and cannot wait for both at once. |
| **A ring for each pair of workers, and an eventfd for each worker** (bec6f65) | chosen |

## The choice

A ring has one writer and one reader, and no lock. The writer copies bytes in and then publishes them with one store, so a write that is cut
short is never seen. What does not fit waits in the sender's own queue, as it did with a full socket. A worker sets a flag before it sleeps
in `epoll`, and only then does a sender pay for a system call. With more workers than cores nobody spins, so this costs at most what the socket did.

An empty ring starts again at the beginning of its buffer. So a ring of 4 MiB that carries small frames touches only a few pages. All
the rings of a machine may take a 32nd of `--memory`, but each has at least 64 KiB of address space.

The memory has no name, and the node drops it once it has forked the workers. So the Unix sockets' secret addresses and their checks of the
peer's account are gone too.

## Measured

With too few cores, on a busy shared host, 2,000 rounds of the same drill took these seconds. They are the median and the range of three alternating runs.

| on 2 cores | sockets | rings | processor time, sockets and rings |
| --- | --- | --- | --- |
| 1 machine of 16 workers | 1.28 (1.19 to 1.53) | 1.11 (0.99 to 1.11) | 2.0, 1.5 |
| 2 machines of 4 | 1.27 (1.11 to 1.51) | 1.41 (0.86 to 1.60) | 1.6, 1.6 |
| 1 machine of 2 | 0.27 (0.20 to 0.66) | 0.30 (0.21 to 0.39) | 0.3, 0.3 |

A synthetic census in blocks of 1,1,16,16, on 2 machines of 4 workers of that host, took 1.79 s (1.73 to 1.86) with sockets and 1.54 s (1.48 to 1.87) with rings, in five runs each.

## What is left

A callback that writes through a wild pointer can now damage a message between two other workers of its machine, as it already could
damage the chunks that they share. No checksum guards the rings.
