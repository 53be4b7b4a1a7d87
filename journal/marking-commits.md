# Marking commits on each machine's disk

2027-01-08

## The problem
A ledger that is restored from a backup lacks commits, and only the machines can know that. They knew it from a copy of the record that the launcher synced.
But it is the node that logs a commit and deletes the replicas before it, and a launcher can be stopped or late. A test stopped the launchers while their nodes made
commits, killed everything and restored the ledger. [The job went on from the backup](bugs/restored-ledger-hides-a-commit-that-no-launcher-saw.md) without a word.

## The choice
A mark is the run, the record's version, the number of the save and the coordinator that made it. The last two place it in the run's `Lineage`, so a restored ledger
is refused even after other machines have made more commits on it.

- **It is the name of an empty file in the store.** A new mark is one rename and one sync of the directory.
- **The node gives it to the store before it acts on the record.** The store deletes no blob before that mark is durable, and the coordinator logs the commit only then.
- **It has a thread of its own**, so the next checkpoint's blobs do not queue behind it. At most one sync is under way, and it covers all marks so far.
- **A node refuses a ledger that is behind its mark.** It only ignores such a record from a peer, which may be stale. The launcher makes the same check, since it starts no node for a job that has ended.
- **A launcher that reads a commit before its node does adds the same mark** before it shows that commit. Its own synced copy, `epoch-record`, is gone.

## The options that were not built
| option | why not |
| --- | --- |
| The node syncs the whole record | That needs room. A full disk could then not be marked, so it could delete nothing, and would stay full. |
| Queue the mark with the store's other calls | It puts one more sync before each checkpoint's own, and with `--commit 1` rounds wait for those. |
| The protocol skips a collection of garbage while a mark is unsynced | With commits as frequent as syncs, it might never collect. |
| Mark a commit before it is proposed | Every job that died during a commit would be refused. |

## What it costs
`blockwork drill --blocks 1,2,4 --state-bytes 4096 --machines 3 --processes 1`, with all stores and the ledger on one ext4 disk, on four cores of a host that was busy with
builds. The two versions ran alternately, five times each, and gave the same answer. Times are in seconds.

| options | commits | before | after | medians |
| --- | --- | --- | --- | --- |
| `--rounds 600 --commit 1` | 719 | 5.28, 5.33, 7.03, 7.42, 6.46 | 6.16, 5.48, 7.56, 7.08, 6.97 | 6.46 and 6.97 |
| `--rounds 20000 --commit 100` | 239 | 5.93, 6.61, 5.05, 3.64, 3.63 | 5.84, 4.85, 4.73, 3.13, 3.44 | 5.05 and 4.73 |

With a commit in every round it seems to cost about 8%, or 0.7 ms for each commit, though the runs differ by more than that. No round waits for a mark, but the three machines'
syncs share the disk with the checkpoints'. With fewer commits no cost could be seen.

## The checks
The simulator's checker `marks.cpp` fails a run in which a machine logs a commit, or discards what that replaced, before its disk has the mark. It catches two planted bugs.
Every restart in the simulator now checks the ledger against the disk's mark, and any refusal fails the run, so the campaigns also show that no sound ledger is refused.
