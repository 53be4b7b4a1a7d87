# Under Slurm

**Problem.** Analysts reach their cluster through Slurm, and a job should take one `sbatch`. But `srun` can abort a step that spans
nodes when one of them dies, and a job that meets its time limit comes back on other nodes, or on wiped disks.

## Choices
These were reasoned, and not measured.

**One step for each node.** `blockwork slurm` starts `blockwork node` in a step of its own on each node. It takes no part in the
protocol: it reads the ledger to learn which machine wrote the output, and ends with that step, since the step of a dead node may
never return.

**Stores are on the shared file system unless told otherwise.** A resume after the time limit gets other nodes, or the same with
their disks wiped, and two copies on local disks would both be gone. So machines are named by number rather than by host, and any node can
take up any store. The price is that both copies rest on one file system, and commits go at its speed.

**A second SIGTERM no longer means "quit at once".** The first asks a job to commit and stop. But at the time limit Slurm signals the
steps, and so may we, which makes two. Only a second Ctrl-C ends a job without waiting.

**The node that runs the script is a single point of failure**, for Slurm if not for us. The script asks to be requeued, and the
directory is named for the job id, so the same command continues from the last commit.

## The test
Debian's Slurm 22.05 with three `slurmd` on one host, in a network namespace of its own. It would not start with only 127.0.0.1 there,
since `getaddrinfo` then takes it that there is no IPv4. Slurm looks at time limits every 30 s, which is why those tests take that long.
Not tested: nodes on separate hosts, cgroups, a network file system, and the real death of the script's node (`scontrol requeue` stands in).
