# The journal

The journal says why Blockwork is as it is. Each page records one design decision, or a few that belong together: its date, the
problem and how we knew of it, the options with their figures and commits, the choice, and our wrong guesses. A page tells what was
true when it was written, and [docs/](../docs/architecture.md) says what is true now. Records of [reviews](#reviews) are kept apart.

**The reviews, audits and independent checks in this journal were all made by models.** Where a page speaks of a reviewer, a newcomer, an analyst or a first user who tried something, that was a model in that role.

## The twelve decisions that explain the system
1. [There is one kind of round](rounds.md) for exchanges, merges and broadcasts, so a block's place in the plan is one number.
2. [Only the lost blocks run again](replay.md) after a death, and their messages are verified. If that fails, all blocks roll back.
3. [One small record in a ledger](ledger.md) holds every decision, and changes only by compare-and-swap. So any node can become the coordinator.
4. [Machines watch their neighbors](failure-detection.md), and a suspicion becomes urgent only once the survivors are idle.
5. [A long record is dealt out](dealing.md) to whichever machines are idle, and a commit is its finished prefix.
6. [Each chunk of the input is inflated once](chunk-cache.md), and a machine's workers share it.
7. [Output leaves while the job runs](output.md), as a log that two machines replicate.
8. [The ledger says who may publish](publishing.md), and a successor shuts out a stalled writer.
9. [Saved work belongs to one launch](launches.md), unless all that decides the answer is known. Nothing watches the analyst's code.
10. [Commits are copied to a place that outlasts the machines](lasting-copy.md), so any new fleet can go on.
11. [The census takes a fixed number of rounds](census-plan.md), however many blocks an eddy crosses.
12. [The protocol runs in a simulator](simulator.md), whose checkers never trust its own account of itself.

The tables below list every page. [docs/performance.md](../docs/performance.md) has the latest figures, and each bug has a page of its own in [bugs/](bugs/README.md).

## How to read the figures
- Figures belong to the commit and the machine that the page names. `git show HASH` shows a commit, even one whose code lost and was
  removed. Our machines differed in speed by a factor of two or more, so compare only within a table.
- A few hashes, such as 0c404513, are not in the history. They name work that was refused, or steps between 5b6c6f27 and 44ba5e86, whose separate commits were lost with a machine.
- The pages use today's words and names. Older commits use others, which the [glossary](../docs/glossary.md#former-names) translates.
- A *busy shared host* is a computer of 32 cores on which other work was running. Its *load* is Linux's load average.
- A *target* is a goal that was set before the work began. *The first design* is the sketch that we started from. A *reviewer* is a model
  that had not written the code in question. A *floor* is the least that the hardware could do, such as the time just to read the input.
- In a table of options, the one in bold was chosen. Beside a target, bold marks a miss or the worst run.
- The census's *standard input* has 16 snapshots of 16 x 1024 x 2048 cells, or 4.3 GB. A decomposition such as `--blocks 16,1,8,8` counts the
  blocks along time, depth, y and x. [bench/](../bench/README.md#the-drills) describes the drills named HEAVY, FINE, PLAIN, hot fixed and hot moving.
- Pages dated 2027-01-05 link to their raw figures in `bench/`, or say that those were not kept. Of the pages dated 2027-01-04, only
  [scale](scale.md), [merge-cost-model](merge-cost-model.md) and [radix-k](radix-k.md) have raw figures there.

## Measurements of the whole system
| page | what it has |
| --- | --- |
| [results](results.md) | Each target for speed and memory on one host, met or missed, and the gain since the first working version. |
| [yardstick-at-the-end](yardstick-at-the-end.md) | The latest runs of the seven loads beside version 0.1.0, and of the 3 TB on one host. Tiny blocks may have become slower. |
| [after-the-watchers](after-the-watchers.md) | The 3 TB through a death on one host, and seven smaller loads, beside version 0.1.0. Most targets for speed are still missed. |
| [sliding-on-256-machines](sliding-on-256-machines.md) | The sliding 3 TB census on 256 small machines, through three kinds of death. The writer is now the limit. |
| [3-tb-on-1000-machines](3-tb-on-1000-machines.md) | The 3 TB census through a death on 256 and 481 machines, to one CSV and to Parquet. It has not run on 1,000. |
| [32-years-at-full-size](32-years-at-full-size.md) | All 11,688 daily files on 64 machines that come and go, beside a measured floor. |
| [a-windows-way](a-windows-way.md) | What a computed window waits for on uneven machines, and how a job that slides ends. |
| [against-mpi](against-mpi.md) | Each drill beside hand-written MPI, met or missed, and why. |
| [round-roofline](round-roofline.md) | The roofline of a round. Links are compiled, and workers do not poll on cores that others want. |
| [idle-machines](idle-machines.md) | A quiet node asks only for the ticks that it needs. The target is missed. |
| [full-size-on-256](full-size-on-256.md) | The 3 TB through a death on 256 small machines, beside the commit before the new roles and probes, and what it waits for now. |
| [scale](scale.md) | What 65,536 blocks on 256 machines took, what was in the way, and the full 3 TB. |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes since 66255f74 cost, in time and in availability. |
| [yardstick-after-the-guesses](yardstick-after-the-guesses.md) | The seven loads beside 05d6177e. None is clearly slower, but tiny blocks may be. |

## Surviving failures
| page | decision |
| --- | --- |
| [replay](replay.md) | Only the lost blocks run again, and their messages are verified. If that fails, all blocks roll back. |
| [unit-of-failure](unit-of-failure.md) | A machine's workers start and die together, and epochs fence blocks and not connections. |
| [failure-detection](failure-detection.md) | Machines watch their neighbors in a ring by UDP, and a suspicion becomes urgent once the survivors are idle. |
| [election](election.md) | Any node may become the coordinator by a compare-and-swap, once the old one has stopped or reaches fewer machines. |
| [coordinator-policies](coordinator-policies.md) | The coordinator is a set of policies over one snapshot. Digests show that the reshaping changed nothing, and the simulator draws its timeouts. |
| [congestion](congestion.md) | Every timeout grows with the measured round-trip time, so that a full link is not taken for a dead machine. |
| [joining-through-peers](joining-through-peers.md) | Only a few machines ask the ledger. The others get the resources, the input's index and the record from them. |
| [relays](relays.md) | In a job of more than 32 machines, heartbeats, replies and records pass through one relay for each group. |
| [large-jobs](large-jobs.md) | A thousand machines join in turn and send rarer heartbeats. Connections open early, and a healed partition evicts no bystander. |
| [quarantine](quarantine.md) | A failure is blamed on its machine first, and the ledger remembers it. A callback counts as hung by comparison with its peers. |
| [standing](standing.md) | One rule says what a machine that has failed may be given, and its first three silences are excused. One class judges the workers. |
| [blocked-worker](blocked-worker.md) | A worker that is blocked outside any callback is replaced, and no thread is still starting when a node first forks. |
| [launches](launches.md) | Saved work belongs to one launch, unless the job is closed. A ticket says which launch a process is of, and nothing watches the analyst's code. |
| [notices](notices.md) | A machine that gets SIGTERM is emptied, and a compare-and-swap lets it go. |
| [going-back](going-back.md) | Blocks with no live copy are computed again, in a new lineage. |
| [counting-sides](counting-sides.md) | In a partition, a challenger counts its whole side. |
| [one-decision-to-resume](one-decision-to-resume.md) | One pure function decides between starting, continuing, reusing and refusing. |
| [rounds-through-faults](rounds-through-faults.md) | Blocks run ahead by seconds, are placed by the predicted finish, and stay where they are when most machines seem to fail at once. How to save inside a long step. |

## Checkpoints and storage
| page | decision |
| --- | --- |
| [commit-auto](commit-auto.md) | `--commit auto` saves once a minute if that costs at most a tenth of the run, and at Young's interval once machines keep failing. |
| [repeated-deaths](repeated-deaths.md) | While machines keep dying, checkpoints are asked for during replays and inside windows. |
| [saving](saving.md) | A saved state reaches the node before the next callback, through shared memory. Also, why a huge block got machines evicted. |
| [commit-cost](commit-cost.md) | Packs stay in the page cache. `O_DIRECT` saves little processor time, and makes commits slower. |
| [restore-window](restore-window.md) | A node fetches saved states only 64 MiB ahead of each worker. |
| [store](store.md) | Saved states go into pack files with no index, and not into a file each. |
| [ledger](ledger.md) | The compare-and-swap takes no lock. It is a `link` in a directory, or a transaction in etcd. |
| [object-ledger](object-ledger.md) | In an object store, each version of the record is an object that is created only if it is absent. |
| [marking-commits](marking-commits.md) | A node syncs a mark of each commit before it acts on it, so that a ledger restored from a backup is refused. |
| [serialization](serialization.md) | We have our own serializer, so that equal values give equal bytes and large ones are not copied. |
| [memory](memory.md) | Processes measure what they use, and spill the blocks that will run last. The census keeps its windows, since ghosts cannot be spilled. |
| [lasting-copy](lasting-copy.md) | Commits are copied to a place that outlasts the machines, so any fleet can go on. |
| [spot-run](spot-run.md) | A small copy of the 32-year run, and why a leaving machine donates its computed windows. |
| [commits-beside-the-disk](commits-beside-the-disk.md) | Large blobs are named by BLAKE3. Direct writes and recycled packs were timed, and left out. |
| [lasting-folder](lasting-folder.md) | All lasting copies lie in one folder that the ledger names, so a missing mount cannot be taken for a loss. |

## Rounds and merges
| page | decision |
| --- | --- |
| [rounds](rounds.md) | There is one kind of round for everything. Linked blocks always send in both directions, which bounds memory without credits. |
| [conditions](conditions.md) | The root block evaluates each condition for the whole job, and broadcasts the answer in a round. |
| [windows](windows.md) | A long axis is taken in windows, so that memory does not grow with the input and checkpoints are cheap. |
| [windows-by-cores](windows-by-cores.md) | Windows and batches are sized by cores and not by workers. Fresh memory was the kernel's time, and cutting a snapshot is dear. |
| [radix-k](radix-k.md) | Only arrays of plain elements are split among machines. Scans and redistribution are rounds like any other. |
| [merge-cost-model](merge-cost-model.md) | `--schedule auto` predicts the time of every power-of-two schedule from this run's values and network. |
| [all-reduce](all-reduce.md) | A small merge in a loop ends in swap rounds, and a worker stays awake through short rounds. |
| [links-by-rule](links-by-rule.md) | Regular links are rules, whose rows are made only for the blocks in use. |
| [worker-speed](worker-speed.md) | A worker runs its blocks in Morton order, several rounds deep. Envelopes are packed once and never sorted. |
| [worker-parts](worker-parts.md) | The worker is a set of concrete parts, grouped by how long they live, over one record for each block. |

## Balancing the load
| page | decision |
| --- | --- |
| [placement](placement.md) | Each machine gets one stretch of blocks, which goes to its workers round-robin, in as many short ranges as the links allow. |
| [placement-any-shape](placement-any-shape.md) | Blocks are interleaved in cycles that fit the rows and planes of their grid. |
| [moving-blocks](moving-blocks.md) | Blocks move to even out the load only when the imbalance lasts, and as part of a commit. |
| [slow-machines](slow-machines.md) | A slow machine is found in three iterations. If it is starved of processor time, its blocks are replayed elsewhere without waiting for it. |
| [roles-count-as-work](roles-count-as-work.md) | A machine gets blocks by its measured speed, and none if its roles are heavy. A snapshot stays on one machine, and what is left over is shed thinly. |
| [stragglers](stragglers.md) | The operating system's figures say which machine is starved. Running its blocks twice gained nothing over evicting it. |
| [dealing](dealing.md) | A long record is dealt out in segments to whoever is idle, and a commit is its finished prefix. The scan only predicts, and hashes decide. |
| [sliding-workers](sliding-workers.md) | A worker runs one window as a small job of its own, and keeps nothing between tasks. |
| [late-machines](late-machines.md) | A job begins with the machines that are there, and gives work to later ones. |
| [slow-links](slow-links.md) | A slow link or disk is found by a trial, and costs its machine all work and roles. |

## Processes, the network and security
| page | decision |
| --- | --- |
| [processes](processes.md) | One launcher serves local and real machines. Every process is forked, and dies with its parent. |
| [threads](threads.md) | Workers are still forked. The launcher stops OpenMP's threads first, and divides the cores among the workers. |
| [inheriting](inheriting.md) | A worker's inherited connections are dead, and a fresh interpreter reads remote arrays for it. |
| [transport](transport.md) | One thread runs callbacks and sockets. The peer's kernel tells a partition from a busy peer. |
| [shared-memory](shared-memory.md) | The workers of one machine reach each other through a ring for each pair, and wake each other through an eventfd. |
| [encryption](encryption.md) | Traffic uses TLS 1.3 with a pre-shared key that names both ends. Connections are accepted on a thread of their own. |
| [private-files](private-files.md) | Files are private by default, a directory that others can write to is refused, and a folder's mode says whether it is shared. |
| [operators](operators.md) | `--from-start` acts only on a job that has stopped, and a machine refuses a ledger that is older than one it has seen. |
| [slurm](slurm.md) | Each node has a Slurm step of its own, and stores are on the shared file system by default. |
| [sessions](sessions.md) | One state machine runs a series of jobs, for a script and for a pool. |
| [pool](pool.md) | Machines wait for jobs, which travel as values through a private directory. |

## Reading input
| page | decision |
| --- | --- |
| [datasets](datasets.md) | Every variable is a grid of chunks that any thread can find and decode. We walk HDF5's B-tree ourselves, and libdeflate beat ISA-L. |
| [chunk-cache](chunk-cache.md) | Each chunk is inflated once. A machine's workers share it in memory, and other machines fetch its cells as long as that pays. |
| [reading-speed](reading-speed.md) | Threads inflate on spare cores, and chunks wait on the disk if memory is short. Counting busy cores found three stalls that profiles missed. |
| [inflating](inflating.md) | One stream is inflated at five places at once, bytes are unshuffled on Highway, and large ranges are mapped in huge pages. |
| [inspecting-once](inspecting-once.md) | Machines divide the files' headers among them, and agree on their resources, through write-once registers beside the ledger. |
| [changed-input](changed-input.md) | A shared file is checked when it is opened and before the output. A machine's own copy is checked after every read. |
| [joining-files](joining-files.md) | One class compares the axes, coordinates, units and dates of the files that it joins. Maps of coordinates are compared by a digest. |
| [input-deadline](input-deadline.md) | Only the calls to storage have a deadline, and all the same one. We read all of HDF5's chunk indexes ourselves. |
| [object-client](object-client.md) | We sign requests ourselves and leave connections to libcurl. One loop repeats failures and stragglers, and resumes a range where it stopped. |
| [one-route](one-route.md) | The census recognises a Dataset's grid from the Dataset alone. Private parts of xarray are gated by version, and a replaced file is refused. |
| [reading-objects](reading-objects.md) | Every read names an ETag. A Zarr array is listed once, in spans side by side, and HDF5 reads a header through pages that are fetched when touched. |
| [xarray-variables](xarray-variables.md) | A lazy xarray variable is translated into a view of our reader, and xarray's own functions decode it. |
| [declared-input](declared-input.md) | Input is declared and compared whole, or read once. Nothing watches which files callbacks open. |
| [inspecting-late](inspecting-late.md) | The files of a long record are inspected by the machines that read them. |
| [planned-requests](planned-requests.md) | A store is asked for long ranges, and workers slow down together. Six layouts beside their floors. |
| [describing-fields](describing-fields.md) | One description in C++ says what a field's axes, units and directions are, for every caller. |
| [what-is-missing](what-is-missing.md) | Values outside a valid range are missing, the default fill is a number in bytes and Zarr, and tracks end at gaps in time. |
| [a-contradicted-valid-range](a-contradicted-valid-range.md) | A value outside its valid range stops the job, and the check stays off the hot path. |
| [translating-dask](translating-dask.md) | A step of Dask is known by the functions and arguments of its tasks, and not by its name. |
| [stated-settings](stated-settings.md) | The readers replace no setting, mark or time by a default. One ocean is tested in about 200 ways of storing it. |
| [references](references.md) | Kerchunk's, VirtualiZarr's and Icechunk's references are one more index of chunks, whose files are pinned at the opening. |
| [fetching-once](fetching-once.md) | What a census of a store fetched twice, what each change gains, and how the dealer should keep the store's pace. |

## Writing output
| page | decision |
| --- | --- |
| [output](output.md) | Tables and fields leave while the job runs, as a log that two machines replicate and one launcher turns into files. |
| [gather](gather.md) | A long list goes straight to the two machines that keep it, and not through a merge. Replaced by the next. |
| [staged-pieces](staged-pieces.md) | Where storage is shared, blocks store their pieces beside the output, and the log holds only their hashes. One mechanism serves every format. |
| [output-in-buckets](output-in-buckets.md) | In an object store a single file is a multipart upload, and a Zarr store gets its metadata last. The store itself copies the staged pieces. |
| [replacing](replacing.md) | One rule says what an output may replace. A job knows its own outputs by a mark that depends on their name, or by a CSV's header. |
| [seals](seals.md) | That mark gave way to a hash of the contents. Publishing has two phases, and in a bucket nothing is deleted outright. |
| [hash-once](hash-once.md) | Only a blob's maker computes its SHA-256, and seals are built from CRCs, which can be joined. |
| [seal-format](seal-format.md) | The two formats of seals, which every later release must verify. |
| [one-writer](one-writer.md) | A CSV's rows travel to its writer as packed numerals. |
| [packed-rows](packed-rows.md) | A row's way from its block to the CSV, and CSVs of any size in a bucket. |
| [stripes](stripes.md) | A large output is kept by pairs of machines across the fleet, and its writer streams it from them. |
| [parquet](parquet.md) | Parquet is encoded where the rows are made, by a writer of our own. |
| [writing-in-parallel](writing-in-parallel.md) | The publisher links staged files, or has the store join them. |
| [parts-by-errand](parts-by-errand.md) | The writer has other nodes make an upload's parts. Parquet has its seal inside, so the store copies nothing. |
| [one-writers-core](one-writers-core.md) | The roofline of the one writer of a CSV, and what each change gained. |
| [publishing](publishing.md) | The ledger says who may publish and when that has happened. A successor fences a stalled writer, and the simulator checks it. |
| [one-lease](one-lease.md) | One lease serves the writer of the output, the leader between jobs and each part of shared work. |
| [one-way-out](one-way-out.md) | The result and gathered lists travel in the output log, and their own path of replication is gone. |
| [editions](editions.md) | A job replaces only the edition that it found or has made, and a record goes on after a killed append. |
| [encoding-outputs](encoding-outputs.md) | One function encodes every output, and an append never decodes its record. |
| [stores-as-they-are](stores-as-they-are.md) | How an upload knows its own object, when a time can stand for an ETag, how writers exclude each other without conditions, and why a `chmod` still ends a job. |

## What the analyst sees
| page | decision |
| --- | --- |
| [labelling](labelling.md) | Blocks keep runs of cells, and only the components on a group's surface go up a tree. The census uses the same code. |
| [site](site.md) | MkDocs builds the site from the repository's own pages, and a test runs their code. |
| [statistics](statistics.md) | Reductions, quantiles and stencils read their input in batches and keep none of it; with the figures beside Dask. |
| [merge-trees](merge-trees.md) | Only the extrema whose regions reach a block's faces go up a hierarchy of groups, and their final branches come back down. |
| [particles](particles.md) | A particle changes blocks between the stages of a Runge-Kutta step, so no step is too long for the halo. |
| [packaging](packaging.md) | One wheel serves every Python from 3.11. Our own GCC builds it for glibc 2.28, with all libraries static and hidden. |
| [python](python.md) | A state stays a live object, which is pickled only for a checkpoint, and the interpreter is forked. |
| [fingerprint](fingerprint.md) | The fingerprint covers all that Python's callbacks can reach, by a walk of our own. Also, which warnings became errors. |
| [closed-calls](closed-calls.md) | Which Python jobs are proved to be closed, and so resume unasked. |
| [overlap-depth](overlap-depth.md) | `map_overlap` divides only the dimensions that the analyst names, and a field keeps its type. |
| [check](check.md) | `--check` compares runs call by call, and tests associativity directly. |
| [quiet-mistakes](quiet-mistakes.md) | Plausible programs that gave a wrong answer with status 0 are now refused or made right. |
| [progress-and-time-by-step](progress-and-time-by-step.md) | Workers show what they are doing in shared memory, and the launcher samples that for the bar and the report. |
| [report](report.md) | Blocks' costs and rounds' times reach the launcher through shared memory. |
| [apply](apply.md) | `apply` divides a dimension only on the analyst's word. |
| [compute](compute.md) | An expression is evaluated once, into exact chunks. |
| [wider-reduce](wider-reduce.md) | One reduction serves weights, quantiles, classes and Datasets. |
| [overlap-rims](overlap-rims.md) | A depth is checked on the rims of each block. |
| [tasks](tasks.md) | Fifteen common tasks beside Dask. |
| [small-calls](small-calls.md) | A small job is sized to its input. Forks, exits and syncs are what it still costs. |
| [fixed-costs](fixed-costs.md) | Workers are forked side by side, stores are listed in batches, and two leaks no longer slow a script's later calls. |
| [unknown-versions](unknown-versions.md) | Under an untested xarray or Dask, our reader still reads the files. |
| [orders-of-sets](orders-of-sets.md) | Own code needs the same seed or `--any-order`, and every set that a job holds is compared. |
| [call-sites](call-sites.md) | A resume knew a job by its lines, its loops' variables and its folder. Names have replaced that. |
| [names-of-jobs](names-of-jobs.md) | A resume finds a job by its name, or else takes the word `--same-jobs`. No look at the script can tell a skipped job from a repeated one. |
| [module-state](module-state.md) | A pool compares every variable of the analyst's modules, and sends none. |
| [means-and-units](means-and-units.md) | `combine="mean"` is gone, and the census compares the units of the stored variables beneath a field. |
| [carried-merges](carried-merges.md) | A loop carries a merged value by `update`, and the standard extremes skip NaN. |

## The census
| page | decision |
| --- | --- |
| [census-plan](census-plan.md) | The census takes a fixed number of rounds, however many blocks an eddy crosses. |
| [census-memory](census-memory.md) | Cells are used where they lie in the page cache, with no copy of the input. |
| [census-speed](census-speed.md) | All passes of the smoothing advance together, and test for land only along the coasts. |
| [census-reading-to-candidates](census-reading-to-candidates.md) | The sweep notes the extremes as it unpacks, so no second pass looks for lost land. Each stage beside its roofline. |
| [labelling-speed](labelling-speed.md) | One vector kernel finds the overlaps of runs. Labelling on bit masks lost. |
| [census-deep-smoothing](census-deep-smoothing.md) | Smoothing that reaches far beyond a block goes in stages, with narrower ghost layers. |
| [window-length](window-length.md) | A worker's blocks are one range, so that it maps its rows once. On several machines a window is long enough to outlast a silent death. |
| [sliding-census](sliding-census.md) | The census slides, with seams of runs and a scan of tracks. |
| [census-sweep](census-sweep.md) | The kernels from smoothing to labels, and the rest of the cost of a cell, beside their rooflines. |
| [stored-bytes-to-rows](stored-bytes-to-rows.md) | One pass turns stored bytes into rows of floats, with their ghosts. |
| [backlog](backlog.md) | A store's chunks are fetched far ahead, and stay compressed until blocks need them. |
| [census-death](census-death.md) | Lost blocks are replayed first, the replay log grows while memory is spare, and blocks are weighed by their sea. |
| [model-grids](model-grids.md) | A model's grid is one more source of east and north velocities, with its geometry shared by a machine's workers. |
| [reading-what-a-file-says](reading-what-a-file-says.md) | The census takes axes, holes, units and directions from the description, and asks for one option where a file does not say. |
| [census-labels](census-labels.md) | Labels are compressed straight from their runs of cells, and matplotlib draws the map from the finished catalog. |
| [north-fold](north-fold.md) | Every tripolar fold is a half turn of the indices, which is found from the coordinates. |
| [halos-across-the-fold](halos-across-the-fold.md) | Halos and labels go on across the north fold, and a vector changes its sign there. |
| [eddy-atlas](eddy-atlas.md) | Links, measured variables and several thresholds come from one pass. |
| [appending](appending.md) | A part of a record is selected, and a catalog is extended by new files. |
| [finished-appends](finished-appends.md) | A job keeps what it planned from, and knows its output when that has been extended. |
| [records-that-are-ahead](records-that-are-ahead.md) | An append whose part is there already needs `exist_ok`, since a script's own code cannot be guarded. |
| [replaced-stores](replaced-stores.md) | Four proofs that a store is the one that xarray opened, and `bw.open_dataset`. |
| [tracks](tracks.md) | Trajectories come from an external sort, whose merge is the file's writer. |
| [census-in-the-process](census-in-the-process.md) | `bw.census` is a job of its own process, and a Dataset reaches the rules for files with no copy. |
| [input-that-is-no-sea](input-that-is-no-sea.md) | The bounds of 500 m/s and 500 m, what counts as no sea, and what the checks cost. |
| [the-maps-that-a-field-names](the-maps-that-a-field-names.md) | When a field's maps replace its 1-D axes, and what happens if they are lost. |
| [contours](contours.md) | An atlas of closed contours: tracing only around extrema, a filter without transforms, tracks as a scan, and how it compares with py-eddy-tracker. |
| [grids-of-tiles](grids-of-tiles.md) | Why the tiles' rows follow one another, how corners are smoothed, and what a snapshot larger than a machine still needs. |

## Testing
| page | decision |
| --- | --- |
| [simulator](simulator.md) | Checkers compare with a serial model and with the disks, and never with the protocol's own account of itself. |
| [fault-campaigns](fault-campaigns.md) | Faults are injected into real processes in namespaces, which found defects that the simulator could not. |
| [audit](audit.md) | The audit checks what blocks sent and received by tracing back from the answer, with no model of the job. |
| [flaky-tests](flaky-tests.md) | We run many tests at once on two cores, and reproduce a suspected cause before we fix it. |
| [one-ocean-stored-many-ways](one-ocean-stored-many-ways.md) | One analytic ocean is stored in many random ways, and must give the same eddies in each. |
| [not-in-the-product](not-in-the-product.md) | Of the work that followed c3405da we kept the fixes, and left out the new calls and the changes for speed. |
| [exceptions](exceptions.md) | What the documents had taken back from the promises at 66255f74. |
| [verdicts](verdicts.md) | What has become of each of those exceptions, and of each suspected fault. |

## Reviews
These pages record what reviewers found. They are not decisions.

| page | what was reviewed |
| --- | --- |
| [first-users](reviews/first-users.md) | What tripped someone who had read only the documents, and what changed. |
| [census-input](reviews/census-input.md) | What thousands of random files showed against the reference, and which files are now refused. |
| [second-reading](reviews/second-reading.md) | A reading of the whole tree. The wrong answers lay around the protocol, and not in it. |
| [interim-audit](reviews/interim-audit.md) | The new data path on 16 separate machines. It had three defects, one of them a wrong table, and short jobs were slower. |
| [audit-on-separate-machines](reviews/audit-on-separate-machines.md) | The audit of ae0fd942 on 16 separate machines, from before the search for bugs. [The audit of 0.1.0](reviews/audit-of-0.1.0.md) replaces its verdicts. |
| [newcomer](reviews/newcomer.md) | Whether someone new could place five changes and explain passages drawn at random, and what was rewritten. |
| [analyst](reviews/analyst.md) | From the wheel and the site to three analyses of real files. The answers were right, but several mistakes gave no message. |
| [wrong-answers](reviews/wrong-answers.md) | A search for wrong answers around the Python API. The algorithms had none, but the handling of their inputs and outputs had 13. |
| [input-search](reviews/input-search.md) | A second search of the input side. The bytes were read rightly, but 23 guesses about their meaning gave wrong answers. |
| [output-search](reviews/output-search.md) | A second search of the output side. Publishing held under faults, but 18 defects lay around it, most of them in paths that are used twice. |
| [findings-of-commits](reviews/findings-of-commits.md) | What became of the findings about commits that had no reproducer, and which tests were replaced. |
| [findings-of-output](reviews/findings-of-output.md) | What became of the findings about output that had no reproducer. |
| [third-search-of-input](reviews/third-search-of-input.md) | A third search: checks in Python passed input that they did not recognise. |
| findings of [identity](reviews/findings-of-identity.md), [input](reviews/findings-of-input.md), [progress](reviews/findings-of-progress.md) | Likewise, for those groups of bugs. |
| fixes of [base](reviews/fixes-of-base.md), [commits](reviews/fixes-of-commits.md), [identity](reviews/fixes-of-identity.md), [input](reviews/fixes-of-input.md), [library](reviews/fixes-of-library.md), [output](reviews/fixes-of-output.md), [progress](reviews/fixes-of-progress.md), [scripts](reviews/fixes-of-scripts.md), [security](reviews/fixes-of-security.md) | What a reviewer tried against each group of fixes, and found. |
| mends of [commits-progress-and-output](reviews/mends-of-commits-progress-and-output.md), [input-identity-and-security](reviews/mends-of-input-identity-and-security.md) | The same, for the fixes of what those reviewers had found. |
| [third-search-of-identity](reviews/third-search-of-identity.md) | A counterexample for each guess in what a resume compares. 13 were wrong answers. |
| [third-search-of-library](reviews/third-search-of-library.md) | A third search of the library: four wrong answers, and three refusals of sound input. |
| [third-search-of-security](reviews/third-search-of-security.md) | A short third search of security: new notes in the ledger were not encrypted. |
| [changed-tests](reviews/changed-tests.md) | Every change to a fault test, checked by someone else. Several tests had to be made strict again. |
| [last-changed-tests](reviews/last-changed-tests.md) | The last changes to tests, read by someone else. Those of a slow `finish` reach less, and an edited output can still be lost. |
| [last-leads](reviews/last-leads.md) | What became of the last suspected wrong answers. Three were no bugs. |
| [tests-on-two-cores](reviews/tests-on-two-cores.md) | A search for tests that pass by luck. Three of the four that failed had found a bug. |
| [promises-at-c3405da](reviews/promises-at-c3405da.md) | A verdict on each numbered promise, before the last fixes. Random faults gave no wrong answer, but known bugs break over half of the promises. |
| [promises-after-the-first-fixes](reviews/promises-after-the-first-fixes.md) | The same, with faults of disks, ledgers and input. |
| [promises-on-the-merged-fixes](reviews/promises-on-the-merged-fixes.md) | The same, with all groups of fixes together. No answer was wrong, but the audit did not pass. |
| [promises-second-check](reviews/promises-second-check.md) | The same again, with a scene for nearly every promise that had gone unchecked. No answer was computed wrongly, but 27 promises were broken. |
| [promises-third-check](reviews/promises-third-check.md) | The same after the next fixes, with the audit and the first bugs' reproducers. No job under faults answered wrongly, but the audit did not pass, and 20 promises were broken. |
| [promises-fourth-check](reviews/promises-fourth-check.md) | The same, with scenes for more clauses, and the installing. No job under faults answered wrongly, but four new bugs showed. |
| [promises-fifth-check](reviews/promises-fifth-check.md) | The same, on the merged fixes. No job under faults answered wrongly, but one new bug showed, and 22 promises were broken. |
| [promises-sixth-check](reviews/promises-sixth-check.md) | The same, with the audit and further loads. No job under faults answered wrongly, but four new bugs showed, and 26 promises were broken. |
| [audit-of-the-third-search](reviews/audit-of-the-third-search.md) | The audit of 0c404513, after the fixes of the third search. No job under faults answered wrongly, but two runs did not pass, and 28 promises were broken. |
| [promises-seventh-check](reviews/promises-seventh-check.md) | The same, with random plans and with calls to the file system that fail. Five new bugs showed, and 31 promises were broken. |
| [audit-of-0.1.0](reviews/audit-of-0.1.0.md) | The audit of the first release. No job under faults answered wrongly, but two runs did not pass, and 30 promises were broken. |
| [launches-and-input](reviews/launches-and-input.md) | A model's independent check of launches, tickets and declared input under faults. Reading the code found five wrong answers, which random faults had missed. |
| [changed-tests-of-the-contract](reviews/changed-tests-of-the-contract.md) | A model's second reading of the fault tests that changed when the watchers went. Six had to be made stricter. |
| [writer-and-kernels](reviews/writer-and-kernels.md) | A model's independent check of the new seals, packed rows, kernels and inflater. No answer was wrong; two faults showed on other processors. |
| [axes-and-units](reviews/axes-and-units.md) | A model's independent check of axes and units, on one flow stored in 153 ways. |
| [sliding-and-stripes](reviews/sliding-and-stripes.md) | A model's independent check of jobs that slide, and of outputs in stripes, under faults. |
| [long-records-parquet-and-kernels](reviews/long-records-parquet-and-kernels.md) | A model's independent check of long records, Parquet and the new kernels. |
| [changed-tests-of-sliding](reviews/changed-tests-of-sliding.md) | A model's second reading of the tests that changed when jobs began to slide. A limit and several checkers had to be restored. |
| [eddy-atlas](reviews/eddy-atlas.md) | A model's independent check of appends, selections, the fold and tracks. It found two losses of data. |
| [calls-on-xarray](reviews/calls-on-xarray.md) | A model's independent check of `apply`, `compute` and the wider `reduce`. Most of its finds were in `append_dim`. |
| [pools-and-changed-tests](reviews/pools-and-changed-tests.md) | A model's independent check of pools, which found five wrong answers, and its reading of the fault tests that changed with notices and lasting copies. |
| [fleets](reviews/fleets.md) | A model's independent check of notices, lasting copies and redo under faults. No answer was wrong, but an outage could cost the lasting copy. |
| [last-changes](reviews/last-changes.md) | A model's second reading of the last changes, of their tests, and of the old reproducers that no longer pass. Two tests had to be made strict again, and two stay looser. |
| [last-audit](reviews/last-audit.md) | A model's independent audit of all promises. No job under faults gave a wrong answer, but a late append had cut a later one back. |
| [last-seeds](reviews/last-seeds.md) | 200,000 new seeds of the simulator. No answer was wrong, but 12 failed, for seven causes. |
| [first-fixes-of-66255f74](reviews/first-fixes-of-66255f74.md) | Three checks of 66255f74, three of its first fixes, and the tests that those changed. |
| [second-fixes-of-66255f74](reviews/second-fixes-of-66255f74.md) | Three checks of those fixes as a whole, three of the next ones, 400,000 seeds, and the tests that changed. |
| [fourth-fixes-of-66255f74](reviews/fourth-fixes-of-66255f74.md) | Eight more checks, two fixes that were undone, and the seeds that still fail. |
| [third-fixes-of-66255f74](reviews/third-fixes-of-66255f74.md) | Ten more checks, the seeds, the programs of earlier guides, and the tests that changed. |
| [readers-and-maps-after-05d6177e](reviews/readers-and-maps-after-05d6177e.md) | A check of the readers, the maps and the rule on units: five wrong answers, and records that could not be extended. |
| [rules-for-scripts](reviews/rules-for-scripts.md) | Names, appends, pools' modules, replaced stores, the lasting folder and carried merges under faults, and a second reading of their changed tests. |
| [rounds-tiles-and-contours](reviews/rounds-tiles-and-contours.md) | The merged rules for rounds, tiles and contours under faults. No fault changed an answer, but land that is 0 gave false eddies. |
