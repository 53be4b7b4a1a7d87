# Running under Slurm

2027-01-04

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

## Wrong guesses
A first SIGTERM asks a job to commit and stop, and a second one used to mean "quit at once". But at the time limit Slurm signals the steps, and
`blockwork slurm` may signal them too, which makes two signals. Now only a second Ctrl-C ends a job without waiting.

## How it is tested
The tests run Debian's Slurm 22.05 with three `slurmd` daemons on one host, in a network namespace of their own. Slurm would not start while that
namespace had only the address 127.0.0.1, because `getaddrinfo` then concludes that there is no IPv4. Slurm checks time limits every 30 s, which is
why those tests take that long.

We have not tested nodes on separate hosts, cgroups, a network file system, or the real death of the script's node, for which the test uses
`scontrol requeue`.
