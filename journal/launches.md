# Saved work belongs to one launch

8 January 2027.

## The problem, and how we knew

A resume runs the analyst's program again, and so does a machine that returns. If the program then reads an edited setting, the answer mixes old and new, with status 0.
We had tried to see every such change: by logging the files that callbacks open, by noting what they looked up, by running sampled steps of C++ jobs again in a trial, and by having machines report changes to each other.
The open wrong answers rose from 8 to 19 while 259 bugs were fixed, many of them in those fixes. No check of arbitrary code can both miss no change and refuse no sound job.

## The choice

A job is closed if its fingerprint covers all that decides its answer. In any other job, work is used only by the launch that made it, or on the analyst's word. [The guide](../docs/resuming.md) has the rules. There are three parts.

- **A ticket** for each process, which names its launch. `blockwork node` and `resume` draw it with one read of the ledger, before the program can read anything. Local machines and the steps of one `blockwork slurm` share a random one.
- **The launch in the record.** The epoch that first places blocks gives the work to the launch with the most members. Blocks are placed only on that launch and on trusted processes, and the launch changes only in an epoch that has no commit and loads everything again. These are invariants 24 and 25.
- **The gate** in the launcher refuses a commit or a result of another launch when nothing is running, and a saved result of an earlier job under `--jobs-dir`.

## What a launch is

The hard question was the machine that starts a little late. No machine may trust another's clock, so "together" has to be said in terms of the record.

| option | what speaks against it |
| --- | --- |
| The members of the first epoch | A machine whose imports take 10 s longer than the others' would idle for the whole job. A script that was held up through a `--from-start` would pass for new. A program's second job would take a machine that had returned during the first |
| Each process's age on its own clock, against the job's | The job's age must outlive coordinators, and the record holds no times |
| An id that the operator passes to each machine | A machine that is brought back with the same command has the same id, which is the very case to catch |
| A counter: "the record's launch, plus one" | Two machines that return an hour apart get the same number |
| **What the record was when the command was given** | It costs each machine one read of the ledger |

So all processes that find no blocks placed get the same ticket, if they have found [the same ledger](#evidence). A later one gets a hash of the record's launch and of its members' instances. Two such processes share a ticket only if no machine was admitted between their starts, as when a stopped job is resumed everywhere.
That matters only where they may begin work of their own: in a job that has saved nothing, and in a program's next job after closed ones. There the largest group wins.

What remains unproved is that settings are not edited between the commands of one launch, before its first callback. That is the same as giving two machines different copies of a file, and no ticket can see it.

With `--peers`, a thousand machines must not all read the ledger. There a closed job draws no ticket. Any other draws it when the program reaches the job, which proves only that no work had begun by then, so the rule is stricter. The same goes for a machine whose ledger was silent at first.

## Evidence

9 January 2027. An independent check got two wrong answers from tickets: [an absent record](bugs/a-late-mount-gives-the-ticket-of-the-first-launch.md) and [a pause](bugs/machines-of-one-pause-share-a-ticket.md) each gave strangers the same one.

Every ticket now follows from a random number, which the first command writes into the register `first-launch`. A folder that only looks like the ledger has another.
A list of the commands' names, closed at the first callback, would prove a little more: it would not rest on a fresh reading of the record. But registers cannot be listed, so n machines would make n² reads, and the coordinator has no access to them.

A late ticket also follows from `under_way_at` in the coordinator's status, which changes with each status that says running or paused. To count only admissions was not enough, since a machine may wait for hours in a pause or in quarantine.
To count every status would have parted the machines of an ordinary resume, as soon as the first had become the coordinator. So a new coordinator that is not a member yet keeps its predecessor's value, until it hears a member or pauses the job.

In the simulator, one in four late machines finds an empty ledger at its command. The checker fails if two late processes share work although the job admitted a process, ran or was paused between their starts.

## The word is about one launch

At first `--unchanged` made a process trusted in any launch. [An independent check](reviews/launches-and-input.md) showed that a true word then outlives its subject: while the process stalls, a job with no commit may begin again with other settings.
So on separate machines the word now gives a process the ticket of the launch that has the work, and no more. It also covers the results that the program's earlier jobs had saved by then.
A count of the changes of launch in each record would not have done, since a program's next job has a new record. The simulator's checker had passed over every process with the word, and now goes by whose work that process found.

## `--from-start`

It had a protocol of its own: two series of registers, by which a machine that had been away learnt whether its notes were of dropped work. Now it is one compare-and-swap, which raises `fresh_starts` and clears the launch.
A ticket has the count that its process saw. One that was given the option, and finds the next count, has been beaten to it and joins. One that was not given it leaves, and so does one that has missed two. A machine whose store has an older count is late, and ignores the option.
Under `--jobs-dir` the count is the number of the start, so the ledger also knows the numbers that a restored directory has lost.

## Machines that only hold replicas

They are ordinary members that are never given blocks, so a job of two machines goes on committing after one has returned. Each rule of the form "there is another machine to try" had to count only those that may work: the blame for a failing callback, probation, full disks, and which end of a broken link is evicted.
The first replica of the result is one that may give it.

At first a job that waited for the word made no epoch, since no member could take its blocks. So it admitted nobody, and its commit could keep one replica for the whole pause (seed 95750000422).
It now admits a new node in an epoch that places no blocks. Leaving the dead members in the view, with their blocks, would not have done, since a machine that returns takes its old entry.
At first such epochs did not change the tickets, so that machines that are resumed one after another could begin the job again together. That was [wrong](#evidence).

## How it is checked

The simulator's seeds from 90,000,000,000 repeat the ordinary scenarios with a ticket drawn at each boot. Its checker goes by when each process was really started, and not by tickets. The operator answers the pause with `--unchanged`.
Five planted bugs show that it can fail. `tests/cluster/test_identity.py` has the routes on real processes.

## What it costs

A job of the analyst's own code no longer resumes unasked, and a machine that returns to it does no work, until the author adds one line. A requeued Slurm job of that kind computes everything again.

Once the first launch had a random id, it no longer won a tie of one machine against one, which had gone to the least id. `test_a_script_that_a_wrapper_starts_again_after_a_closed_job_is_of_another_launch` then failed in one of two runs, with the whole answer of the later launch. `launch_for` now prefers the first launch by name.
