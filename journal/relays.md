# Heartbeats go through relays

2027-01-05

> **Replaced in part.** Relays now [fold progress](folding.md) and repair records, and heartbeats no longer grow rarer with the job.

## The problem
Among 256 machines of one core, the coordinator needed over half of its core, and among 997 all of it. [Rarer heartbeats](large-jobs.md) had already capped their number at 1,500
a second, and as many replies. But a packet costs about 110 µs on such a machine, mostly in the kernel and the tunnel, while a kilobyte more in a packet costs 30 µs.
So the cost was in the number of packets, and in opening two connections for each machine at the start and after each takeover.

We had [rejected a tree](large-jobs.md#what-was-in-the-way) because a death inside it would silence healthy machines. Since [machines watch each other](failure-detection.md), a missing heartbeat evicts nobody.

## The choice
A job of more than 32 machines has groups of √n consecutive ids, 32 groups at most. The last live member of each is its **relay**, since the first ids tend to have other roles.

- **Up.** A relay keeps only the latest heartbeat of each node, and sends them in one message, within 100 ms. A heartbeat with news goes on at once, or at the next tick if a batch has just left.
- **Down.** The coordinator replies by the way that the last heartbeat came, in one message for each relay. A relay remembers nothing about replies. Records take the same tree.
- **Around.** The coordinator already probed a member whose heartbeats were overdue. That probe now also tells the member to send directly for 9 s. So does a broken connection to its relay.
  A node does not go around for a short lack of replies, since a coordinator that stalled would then be met by a thousand handshakes. The coordinator's three successors always send directly.
- **At the start**, a machine sends through [the peer that greeted it](joining-through-peers.md), so the coordinator meets only the peers. The first placement is sent back that way too, since
  only those paths are warm. A machine turns to its relay once the relay's copy has arrived as well.
- **Decisions.** A large job decides only when there is news, or a status is due: 10 times a second, where it was 40.

A job of up to 32 machines has no relays, and decides at each heartbeat as before.

| in the simulator, with the costs of small machines ([stories](../tests/simulation/stories/relay_test.cpp)) | a star of 256 | relays, 256 | relays, 1,000 |
| --- | --- | --- | --- |
| the coordinator's share of a core, for its packets | 33.7% | **7.7%** | **5.6%** |
| the busiest other machine's | 1.4% | 3.1% | 2.0% |
| from the launch until the ledger has the first placement, with 32 peers | 0.46 s | 0.26 s | 0.36 s |
| from a silent death to the new epoch, with idle survivors: an ordinary machine; a relay | | 0.31 s; 0.24 s | 0.22 s; 0.22 s |
| the same for the coordinator; for the coordinator and a relay | | 0.45 s; 1.05 s | 0.47 s; 1.60 s |
| the same with busy survivors: an ordinary machine; the coordinator | 1.49 s; 2.22 s | 1.14 s; 1.22 s | 1.27 s; 1.45 s |

These are of one seed. The simulator charges nothing for decisions, for starting processes or for a cold path. The star here is this code with `relay_width` set to 256.

The simulator leaves out decisions, so we also measured the coordinator's real node process among local machines ([coordinator_load.py](../bench/scale/coordinator_load.py); one run each, on a busy host).
That includes decisions and a directory ledger, but only loopback. Among 256 it took **9.7% of a core as a star, and 3.1% with relays**; among 997, 6.4%. The busiest relay took under 1%.
Adding the simulator's cost of packets gives about 11% and 12% on small machines, which is an estimate. Status writes to etcd are in neither figure, and we did not make them rarer, since the election reads them.

Among 997, nearly all of that time was in decisions, spread over the dozen policies that each look at every machine. A fifth or so was in maps keyed by names, which are now hashed.
We did not get a figure after that change: with 997 busy workers on 12 cores of a shared host the coordinator stalled for seconds, and was replaced several times.

[On separate machines](full-size-on-256.md) the coordinator's whole machine was busy for 21 to 37% of a census among 256, which is well above that estimate.

## Options that were not built
- **Folding a group's progress into one.** The policies need each machine's pieces, shards, callbacks and speed, so only a few fields would fold. All the bytes of 1,500 heartbeats
  a second cost under 2% of a core, which is all that folding could save. A relay would also have to remember what it has sent, and to send it again after a loss.
- **Five heartbeats a second at any size.** A relay among 1,000 would then spend 3.4% of the core that its blocks need. And a job in which every node has gone around its relay would be
  the star that could not start. With the rarer heartbeats, the worst case is the star that ran. So the interval still grows beyond 300 machines, though no verdict waits for it.
- **The heap of width 16 that records used to take.** Each eviction shifted every later machine to another parent, and a first packet can take seconds. With groups by id, a death changes one relay at most.

## The price
The coordinator sends each record to 32 nodes among 1,000, where it was 16, and there are two levels where there were three. Progress that is not news is up to 100 ms older.
If a relay runs but cannot be reached by its group, their news waits for 0.6 to 1.8 s.

## Wrong guesses
At first a machine turned to its relay as the job began, and the few that drew a successor's rank went straight to the coordinator. In a story whose new paths lose their first 1.9 s,
no machine had begun after 1.5 s; now all have. Our first cure kept each machine with its peer for 9 s. That was a second tree: it cost the coordinator 11.3% among 256, and the outcome,
which goes down by the relays, did not reach nodes whose relay itself still sent through a peer.

When the coordinator and a relay died together, recovery first took 3.4 s among 256 and 5.7 s among 1,000, with busy survivors. The new coordinator waited for the group's heartbeats,
then probed it and sent it the record, and each node, on learning of a new epoch, went back to the dead relay. Now a node remembers who probed it, and the coordinator does not wait for a relay
that is suspected. The first figure became 1.9 s.
