# Joining through peers

2027-01-05

> **Replaced in part.** A job without `--peers` now [finds its peers in the ledger](folding.md).

## The problem
[Joining cost each member of etcd 7 ms for every machine](large-jobs.md#the-cause-of-the-slow-join). A census made two TLS handshakes and about five requests before its node
had a record, and its launcher made a third handshake to poll the ledger while the job ran. If a thousand machines came at once, all timed out and began again, so we had spread
their joins over 7 s. That was the whole time from the launch to the start of the job.

## The choice
`--peers` names a few machines. They use the [registers](inspecting-once.md) and the ledger as before. Every other machine asks one of them for a **greeting**, which has
the resources, the results of shared work and the peer's record. Its node starts with that record, and its launcher never reads the ledger.

- **The greeting has a port and keys of its own.** The job's keys depend on the fingerprint, which depends on the plan, which depends on the greeting. These keys depend on the
  secret and on where the ledger is, so a peer of another job does not answer. The transport is the job's own TLS.
- **The peer's node answers, but its launcher takes the port before anything else.** So a machine waits for a peer that is still inspecting the input, and needs no protocol for that.
- **Safety rests on nothing new.** A node could always be sent a stale record, by a coordinator that had been replaced. It deletes no replica until a record names its own process,
  and it changes the record only by compare-and-swap. The fingerprint is checked as for any record. A machine whose own copy of the record is newer than its peer's asks the ledger,
  so a ledger that has gone back is still refused. A story restarts machines with any record that the ledger ever held, under the faults of 150 seeds.
- **A machine asks one more peer every 1.25 s**, and the ledger after 4.5 s and a random backoff.

Without `--peers`, the resources, the shared work and the first reading of the record now use one connection to etcd, and only the launchers of the first 32 members poll it.

| | without `--peers` | with |
| --- | --- | --- |
| requests to a real etcd in a census of under 2 s on 64 nodes of one host, with 4 peers; one run each | 400 | **55** |
| nodes that ever call the ledger, among 1,000 simulated ones with 32 peers | all | **35 at most** |
| simulated seconds until the ledger has the first placement among 1,000, with [relays](relays.md) | about 15 | **0.36** |

The simulator charges for handshakes and messages, but not for starting a process or inspecting the input.

## Options that were not built
- **A cache of the registers on each peer.** Written registers never change, so that is safe. But each machine writes registers of its own, which would still reach etcd.
- **Asking on the node's own port.** It saves a port, but the listener would have to accept two sets of keys, and the node's port is not known in advance.
- **Handing the launcher's TLS connection to its node.** It would cross a fork in the middle of libcurl. Reading the record before the fork saves the same handshake.

## The price
The spreading of joins is gone, so **1,000 machines without `--peers` now start later**: after 15 s in the simulator, whose ledger has one core. They come at once, and
those that time out back off for 3.5 to 10.5 s. Local machines have no peers, since their one launcher asks for all of them.

## Wrong guesses
Our first backoff was a random time from 0 to 7 s. The job then took 54 simulated seconds, where it now takes 19. The machines that drew short times came back as soon as their calls had
timed out, and kept the ledger just beyond what it could answer.
