# The journal

Why Blockwork is as it is. Each page gives the problem, the options with what was measured, the choice, and what
failed. A page tells what was so when it was written; [docs/](../docs/architecture.md) says what is so now.

Start with [results](results.md): each target, met or missed, and the gain since the first working version.

## How to read the figures
- They belong to the commit and the machine that the page names. `git show HASH` shows a commit,
  also one whose code lost and was removed. Machines differed by a factor of two or more, so compare
  within a table only.
- A *busy shared host* is a computer of 32 cores on which other work was running. Its *load* is
  Linux's load average.
- A *target* or an *allowance* is a goal that was set before the work began; [results](results.md)
  and [scale](scale.md) list them. *The design* or *the first plan* is the sketch that we started
  from. A *reviewer* is someone who had not written that code.
- In a table of options, the one in bold was chosen. Beside a target, bold marks a miss or the worst run.
- The [glossary](../docs/glossary.md) has our words, and [bench/](../bench/README.md#the-drills) the
  loads that are named HEAVY, FINE, PLAIN, hot fixed and hot moving.

## The protocol
| page | decision |
| --- | --- |
| [unit-of-failure](unit-of-failure.md) | A machine's workers live and die together, and epochs fence blocks rather than connections. |
| [quarantine](quarantine.md) | A failure is first taken for its machine's, and the ledger remembers it; a hang is judged against its peers. |
| [blocked-worker](blocked-worker.md) | A worker that is blocked outside any callback is replaced, and no thread is still starting when a node first forks. |
| [rounds](rounds.md) | One kind of round for everything, with links closed both ways instead of byte credits. |
| [conditions](conditions.md) | The root block evaluates each condition once for all, and broadcasts the answer in a round. |
| [placement](placement.md) | Each machine gets one range of blocks, dealt to its workers in as many short runs as the links allow. |
| [moving-blocks](moving-blocks.md) | Blocks move to even out the load only when the cause lasts, and as part of a commit. |
| [slow-machines](slow-machines.md) | A slow machine is found in three laps, and if it is starved, its blocks are replayed elsewhere without waiting for it. |
| [commit-auto](commit-auto.md) | `--commit auto` saves once a minute if a tenth of the run pays for it, and by Young's interval once machines keep failing. |
| [worker-speed](worker-speed.md) | A worker takes its blocks in Morton order, several rounds deep; letters are packed once and never sorted. |
| [radix-k](radix-k.md) | Only arrays of plain elements are split; scans and redistribution are rounds like any other. |
| [merge-cost-model](merge-cost-model.md) | `auto` prices every power-of-two schedule from this run's values and network. |

## Bytes, disks and processes
| page | decision |
| --- | --- |
| [serialization](serialization.md) | A serializer of our own, so that equal values give equal bytes and large ones are not copied. |
| [transport](transport.md) | One thread for callbacks and sockets; the peer's kernel tells a cut from a busy peer. |
| [encryption](encryption.md) | TLS 1.3 under a pre-shared key that names both ends; connections are accepted on a thread of their own. |
| [private-files](private-files.md) | Files are private by default, a directory that others can write is refused, and a folder's mode says whether it is shared. |
| [crowded-links](crowded-links.md) | Every wait grows with the measured lag, so that a full link is not taken for a dead machine. |
| [store](store.md) | Copies go in pack files with no index, not in a file each. |
| [saving](saving.md) | A saved state reaches the node before the next callback, through shared memory. Why a huge block got machines evicted. |
| [restore-window](restore-window.md) | A node fetches saved states only 64 MiB ahead of each worker. |
| [ledger](ledger.md) | Compare-and-swap without a lock, by `link` in a directory or by a transaction in etcd. |
| [processes](processes.md) | One launcher for stand-in and real machines; everything is forked, and dies with its parent. |
| [threads](threads.md) | Workers are still forked; the launcher stops OpenMP's pool first, and shares out the cores. |
| [operators](operators.md) | `--from-start` acts only on a job that has stood still, and a resume refuses a ledger older than it has seen. |
| [slurm](slurm.md) | One step for each node, with stores on the shared file system by default. |

## Reading input
| page | decision |
| --- | --- |
| [datasets](datasets.md) | Every variable is a grid of chunks that any thread can find and decode; we walk HDF5's B-tree ourselves, and libdeflate beat ISA-L. |
| [inspecting-once](inspecting-once.md) | Machines share out the headers, and agree on their resources, through write-once registers beside the ledger. |
| [changed-input](changed-input.md) | A shared file is checked when it is opened and before the output; a machine's own copy, after every read. |
| [xarray-variables](xarray-variables.md) | A lazy variable is translated into a view of our reader, and xarray's own functions decode it. |

## What the analyst sees
| page | decision |
| --- | --- |
| [python](python.md) | State stays a live object, pickled only for a commit, and the interpreter is forked. |
| [check](check.md) | `--check` compares runs call by call, and tests associativity directly. |
| [report](report.md) | Costs and times reach the launcher through shared memory. |
| [first-users](first-users.md) | What tripped someone who had read only the documents, and what changed. |
| [quiet-mistakes](quiet-mistakes.md) | Plausible programs that gave a wrong answer with status 0, and how each is now refused or made right. |

## The census
| page | decision |
| --- | --- |
| [windows](windows.md) | A long axis goes by in windows, so memory does not grow with the input and checkpoints are cheap. Merges go along axes. |
| [census-plan](census-plan.md) | The census takes a fixed number of rounds, however many blocks an eddy crosses. |
| [gather](gather.md) | A long list goes straight to the two machines that keep it, and not through a merge. The catalog no longer does: see the next. |
| [output](output.md) | Tables and fields leave while the job runs, as a log that two machines replicate and one launcher turns into files. |
| [chunk-cache](chunk-cache.md) | Each chunk is inflated once: shared in a machine's memory, and fetched as cells by other machines while that pays. |
| [census-memory](census-memory.md) | Cells are used where they lie, with no copy of the input. |
| [census-speed](census-speed.md) | What made the sweep fast, step by step, and where the time goes now. |
| [census-deep-smoothing](census-deep-smoothing.md) | Smoothing that reaches far beyond a block goes in stages, with narrower ghost layers. |
| [census-death](census-death.md) | Lost blocks replay first, the log grows with spare memory, and blocks are weighed by their sea. |
| [model-grids](model-grids.md) | A model's grid is one more source of east and north velocities. What it takes to read 32 bytes of geometry for each cell. |
| [census-labels](census-labels.md) | Labels stay runs until they are compressed, and matplotlib draws the map from the finished catalog. |
| [census-input](census-input.md) | What random files showed against the reference, and which are now refused. |

## Testing
| page | decision |
| --- | --- |
| [simulator](simulator.md) | Judge by a serial model and by the disks, never by the protocol's own account of itself. |
| [fault-campaigns](fault-campaigns.md) | Faults on real processes in namespaces, and the defects that only they found. |
| [memory](memory.md) | Measure what the processes use, and spill the blocks that will run last. The census keeps its windows, since ghosts cannot be spilled. |
| [flaky-tests](flaky-tests.md) | Crowd the tests onto two cores, and bring about a suspected cause before curing it. |
| [changed-tests](changed-tests.md) | Each change to a fault test is checked by someone else, and several had to be made strict again. |
| [second-reading](second-reading.md) | One reviewer reads the whole and others a folder each. The wrong answers lay around the protocol, not in it. |
| [audit](audit.md) | Judge a record of what blocks saw by walking back from the answer, with no model of the job. |
| [interim-audit](interim-audit.md) | The new data path on 16 separate machines: three defects, one of them a wrong table, and slower short jobs. |
| [scale](scale.md) | What 65,536 blocks on 256 machines took, what was in the way, and an estimate for the full run. |
