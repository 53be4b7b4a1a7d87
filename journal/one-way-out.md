# The result leaves by the output log

2027-01-05

## The problem
Bytes left a job in three ways. Checkpoints went as shards, tables and fields went in [the output log](output.md), and the result went by
[a path of its own](gather.md). That third path had its own manifests, holders, spare, window and rule for a shared link. A job with a table needed
both of the last two at once, on the same two machines. Each new fault had to be thought through for all three, and so would any rule that keeps blocks off replicas.

## The choice
In the last round the root block emits the last plan state, and each block emits its chunk of the gathered list. Two reserved values of
`OutputPiece::output` mark them. The log's order is already that of the blocks, and its replicas already keep what they have fetched through a replay.
So an outcome is now a head and two holders, whatever the number of machines. It used to list a manifest for each.

A saved state and a piece both mean "store this blob", so they now share one message, one acknowledgement and one window (`BlobSender`).
Checkpoints stay shards, since they are replaced and not appended to.

| question | answer | why |
| --- | --- | --- |
| The old path had a spare from 5 machines on, and the log from 16. Which? | 16 | A replica of a table receives and syncs all of it, and three of five machines is too many for that. Without a spare, a holder's death in the last seconds costs one replay. That is likelier, and costs more, the more machines there are. |
| Must the first replica be among the holders? | Only if the job writes files | It has then begun to write them. Otherwise the quickest two will do, as before. |
| What does a job with no outputs pay for having a log? | Two messages to each replica at its end | It is given replicas only then, and its commits do not wait for them. With a gathered list they are chosen at the start, so that they can connect early to all members. |
| Does every block wait when the window is full? | Only one that may make a blob | Otherwise a checkpoint would stop blocks that it had already saved. |

## A long list
`bench/merges/gather.sh` times a job from its launch to a checked list in the program. The machines are local, with two workers each, and share the disk of an idle host.

| seconds: median (worst) of three | machines | before (09b4144) | through the log (352e826) |
| --- | --- | --- | --- |
| an empty list | 4 | 0.08 (0.08) | 0.08 (0.08) |
| 1 GB in 1,024 blocks | 1 | 3.32 (3.86) | 3.30 (3.66) |
| the same | 8 | 4.66 (5.27) | 4.35 (5.52) |
| the same | 16 | 4.49 (5.30) | 5.19 (5.43) |
| 256 MB in 65,536 blocks | 8 | 2.13 (2.30) | 4.12 (5.37) |

**Many small chunks took twice as long.** The node asked its store about each piece before it put it, and a replica asked again for each one that arrived, so the store could join no writes.
The store verifies a blob in `put` anyway, and a replica now refills its window only when that is half empty (dcb3195). On a busy host that cut the job's processor time from 8.2 s to 4.7 s.
Tables with small pieces take the same path. We have not timed this again on an idle host.

## What the tests showed
- **The coordinator made 89 calls to the ledger on 1,000 simulated machines, where 78 are allowed.** The new path took only 25 ms from the last block to the outcome.
  The coordinator makes 12 calls a second whatever it does, and the run's length depends on whether a connection happens to break before the failure timeout of 5 s is over.
  Our first version gave every job replicas from its start, and those few messages changed that draw. We now choose them at the end, which is better anyway, and the story is as it was.
  But its bound holds by luck: at 8436f47, seeds 1 to 5 gave 76, 91, 72, 60 and 80 calls, and two of them broke it.
- **Four stories replayed a fixed seed,** and any new message changes what a seed does. No checker objected to the new runs, but they no longer reached
  the situations that they were named for. Each is now an explicit scenario, and for three a planted bug shows that it can fail.
- In a job whose only other machine is on probation, the result gets one holder at once, with no last try. That was so before, and the job says so.
