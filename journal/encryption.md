# Encrypting the traffic between machines

2027-01-05

> **Replaced in part.** The workers of one machine now use [shared memory](shared-memory.md), and not Unix sockets.

## The problem
A connection used to prove the job's secret when it opened, and then carried frames in the clear, with checksums. A reviewer with
an ordinary account took the port of a dead node, waited for that node to come back, and passed a peer's handshake on to it. He
never saw the secret, but he now held an accepted connection, and failed the job with a forged record. He also got a healthy machine evicted:
a worker accepted no connections during a callback, so he filled its kernel's queue, and the job's own connections went unanswered.

## The options for the protocol
| option | verdict |
| --- | --- |
| **TLS 1.3 from OpenSSL, with a pre-shared key** | chosen, in 5b0cc58. We already link OpenSSL for etcd, and the job already has a secret |
| TLS with certificates | not built: every machine would need the authority's private key, which is only the secret in another form |
| OpenSSL's handshake, then records of our own or the kernel's | not built. The bare cipher shows what it could gain on large frames: a third. The record layer would no longer be a vetted one, and our test machines have no TLS in the kernel |
| `asio::ssl` | not built: it keeps buffers for each connection, and our tests hold a job back by intercepting `sendmsg`. `TlsSession` does no I/O, so that the unit tests and a fuzzer can sit between its two ends |

The pre-shared key is derived from the secret, the listener's name and the dialer's identity. A handshake that is passed to any
other listener fails, and so does one that is reflected to its sender. Passed to the right listener it succeeds, but the relay has
no keys. He can still stall that connection, as a partition would. We did not bind the two TCP addresses, which would stop that
too, because `--advertise` exists for networks that rewrite them. A dialer now begins a handshake again if it is not answered in
2 s, so someone who has taken the port has little time to wait for the real listener.

In TLS 1.3 the client finishes first, and could send frames into a connection that the listener has just dropped. So the listener sends one
byte, and frames wait for it. Opening takes two round trips after TCP's, where it took one and a half.

## Cipher, key exchange and buffers
We ran `tls_bench` at 5b0cc58, which has a switch for each option. The figures are processor time on a busy shared host (Xeon,
OpenSSL 3.0), as the median of three alternating runs. Times for frames cover both ends, without sockets.
[Raw figures](../bench/figures/encryption-tls.txt).

| | handshake, dialer + listener | memory of an idle end | a frame of 256 bytes | 1 GB in frames of 1 MiB |
| --- | --- | --- | --- | --- |
| **AES-128-GCM, `psk_dhe_ke`, buffers released** | 187 + 193 us | 14.1 kB | 1.65 us | 0.52 s |
| ChaCha20-Poly1305 | 185 + 191 us | 13.9 kB | 3.24 us | 0.86 s |
| `psk_ke` | 135 + 94 us | 13.4 kB | 1.57 us | 0.51 s |
| buffers kept | 185 + 195 us | 24.1 kB | 1.41 us | 0.51 s |
| the floor: bare AES-128-GCM; bare ChaCha20-Poly1305 | | | | 0.36 s; 0.59 s |

- AES wins on this processor, and on the hot drill below. A processor without AES instructions would prefer ChaCha20; we had none to try.
- `psk_ke` saves 150 us for each connection, which could not be seen with 4,096 workers. Without Diffie-Hellman, anyone who later
  found the secret, which lies in the job's directory for good, could read recorded traffic. (OpenSSL 3.0's client makes a key
  share even for `psk_ke`, so a newer one would save a little more.)
- Keeping the buffers saves 0.2 us for each frame, and costs 10 kB for each end of a connection, and more once a large frame has touched them.

37fce0f removed the switches.

## What it costs whole jobs
We ran 5b0cc58 alternately with the commit before it, 2c59a21, on an idle host of 32 cores (EPYC), with 4 local machines of 4
workers unless said. The figures are seconds, as the median (and the worst). Every answer and catalog was the same under both
commits. The change also drops the checksums of frames, so this is its net cost. [The jobs](../bench/transport/jobs.sh), and
[raw figures](../bench/figures/encryption-jobs.csv).

| job | runs | before | under TLS | cost |
| --- | --- | --- | --- | --- |
| census of 4.3 GB, divided along time | 8 | 0.82 (0.88) | 0.84 (0.89) | 1% |
| the same, divided so that ghosts cross machines | 4 | 2.33 (2.39) | 2.24 (2.51) | none seen |
| divided along time, with a machine killed | 4 | 1.08 (1.21) | 1.18 (1.27) | 10%, with ranges that overlap |
| the same again, on new data, since four runs did not settle it | 16 | 1.00 (1.07) | 1.04 (1.11) | 4% |
| FINE | 4 | 5.74 (5.83) | 6.03 (6.07) | 5% |
| HEAVY | 4 | 7.73 (8.02) | 8.01 (8.35) | 4% |
| hot fixed | 4 | 4.02 (4.11) | 4.39 (4.58); with ChaCha20 4.62 (5.01) | 9% |
| a small merge in every round | 7 | 3.06 (3.48) | **4.28 (4.42)** | **40%** |
| the same on one machine of 16 workers, which has no TLS | 7 | 2.09 (2.52) | 2.09 (2.23) | none |
| a trivial job | 4 | 0.065 (0.070) | 0.081 (0.085) | 16 ms |
| 4,096 workers on 64 machines start, connect and run 2 rounds | 4 | 2.62 (4.45) | 2.94 (3.43); with `psk_ke` 3.02 (3.37) | 12% |

The 4,096 workers used 8 s more of user time, which is 2 ms each. The launcher loads OpenSSL's algorithms once, in 3 ms, before it forks.

**A wrong guess:** that 1.65 us for each frame could not matter to a round of 300 us. The small merge pays 120 us in each round. We first
suspected our new way of reading sockets, but one machine uses that too, and lost nothing. In a profile, OpenSSL has 3% of all
samples while most of the rest is spinning, which is far more than the figure from a tight loop predicts. We believe that its code is cold each time that a
worker wakes, but have not shown it. Between real machines, a round trip of the network is added to both columns. That was not measured.

## Accepting while a callback runs
| option | verdict |
| --- | --- |
| a longer queue | the stranger just makes more connections |
| the node accepts, and passes sockets to its workers | not built: a TLS session cannot move between processes, so the node could not tell a stranger from a peer |
| **a thread in each process accepts and does the handshake** | one more thread. Frames still cross no threads |

A handshake has no deadline at the listener, since a dialer inside a long callback is as silent as a stranger. At most 1,024 are kept, and
those that have shown no key are dropped first. OpenSSL sees nothing until a whole hello of at most 2 kB has come, so a stranger costs little memory.

The thread brought a hazard. A node forks workers, which now use OpenSSL, while its other threads may hold OpenSSL's locks. We did not see that
deadlock, but a worker caught in it would seem alive. `ForkGuard` makes a fork wait until those threads are outside the library.

## Inside a machine, and replicas
Workers of one machine use Unix sockets without TLS. Each end asks the kernel which account the other belongs to, a full queue is waited for, and the addresses
are derived from the secret, so that nobody can take one first.

The checksum of a frame also covered a replica from the sender's store to the receiver's; TLS covers only the wire. So the receiver
now checks a replica against its hash, 8 MiB at each turn of its loop. Other messages are no longer guarded against bad memory in the moment between
being serialized and being encrypted; they never were before that moment.
