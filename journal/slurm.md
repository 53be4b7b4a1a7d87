# Running under Slurm

2027-01-04

> **Replaced in part.** The machine that goes on between two jobs now holds [a lease](one-lease.md), and a saved result counts only once its job is [published](publishing.md).

## The problem
Analysts reach their cluster through Slurm, and a job should need only one `sbatch`. Two things that Slurm does work against us. `srun` can abort
a step that spans several nodes when one of them dies. And a job that reaches its time limit is continued on other nodes, or on the same nodes
with their disks wiped.

## The options and the choices
These were decided by argument, and not measured.

**Each node gets a Slurm step of its own,** where the usual way is one step for all. `blockwork slurm` starts `blockwork node` in a separate step
on each node, and takes no part in the protocol itself. It reads the ledger to learn which machine wrote the output, and exits when that machine's
step does, because the step of a dead node may never return.

**Stores are on the shared file system by default,** and not on local disks. When a job is resumed after its time limit, two replicas on local disks
would both be gone. For the same reason machines are named by number and not by host, so that any node can take up any store. The price is that both
replicas depend on one file system, and commits go at its speed.

**The batch script asks to be requeued.** The node that runs the script is a single point of failure for Slurm, although it is not one for us. The
job's directory is named after the Slurm job id, so after a requeue the same command continues from the last commit.

## Several jobs in one program
2027-01-05. A census should be able to feed a second analysis. But every machine runs the program, and only one is given a job's result, so the others
used to exit. Nobody knows whether another job will follow until the program reaches it. These options were decided by argument too.

| option | why not |
| --- | --- |
| Give the result to every machine, and let all go on | What follows the last job, such as writing a plot, would run on hundreds of machines at once. |
| Run the program once, and send later plans to waiting nodes | Callbacks are closures in a forked interpreter, and a node takes no code over the network. |
| One machine goes on, and saves the result only if it reaches another job | This was built first. If that machine died between two jobs, the others waited for ever. |
| **One machine saves the result at once and goes on, and the others wait** | Chosen. A program with one job pays for one more copy of its result. |

The result is saved before the ledger records its delivery, so no death falls between the two. The machine that goes on writes heartbeats to the shared
directory, and after 10 s without one another takes over. That happens at most twice, since it may be the script itself that kills its machine. A resume takes
the saved results and does not deliver those jobs again: writing their outputs anew would change the input of the later jobs, which would then be refused.

One gap remains. `bw.census` runs as a command, and its catalog is saved only once Python has read it. A death in that moment needs a resume.

## Wrong guesses
A first SIGTERM asks a job to commit and stop, and a second one used to mean "quit at once". But at the time limit Slurm signals the steps, and
`blockwork slurm` may signal them too, which makes two signals. Now only a second Ctrl-C ends a job without waiting.

## How it is tested
The tests run Debian's Slurm 22.05 with three `slurmd` daemons on one host, in a network namespace of their own. Slurm would not start while that
namespace had only the address 127.0.0.1, because `getaddrinfo` then concludes that there is no IPv4. Slurm checks time limits every 30 s, which is
why those tests take that long.

We have not tested nodes on separate hosts, cgroups, a network file system, or the real death of the script's node, for which the test uses
`scontrol requeue`.
