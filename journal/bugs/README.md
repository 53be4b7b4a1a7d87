# The bugs

There is one page for each bug that was found in c3405da or since: who found it, how it showed, its cause, the fix or
the attempts that failed, its test, what a reviewer tried against the fix, and the cost. Rank 1 is the worst, by harm
and by how likely a user is to meet it.
The open ones are the [known issues](../../README.md#known-issues). `tools/bug_index.py` writes this page.

Of 88 bugs, 85 are fixed and 3 are open.

## A replica counts only on evidence, and a job is done only when its own output is published

| bug | kind | rank | state |
| --- | --- | --- | --- |

## Missing or changed input is never taken for data

| bug | kind | rank | state |
| --- | --- | --- | --- |

## A file is replaced only if a job wrote it, and all outputs are published or none

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [Half of an upload could land on top of its repeat](broken-upload-overwrites-its-repeat.md) | broken promise | 2 | fixed |
| [A store that was slow to join an upload's parts cost the writer its role](slow-joining-of-parts-costs-the-writer-its-role.md) | hang | 2 | fixed |
| [A bucket refused machines that started together](machines-that-start-together-are-refused-by-the-bucket.md) | broken promise | 3 | fixed |

## A job resumes only on its own commit, and what cannot be compared is not assumed equal

| bug | kind | rank | state |
| --- | --- | --- | --- |

## A program is stopped and resumed as a whole, also under Slurm

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [Python ignores Ctrl-C for up to 45 s while an object store does not answer](interrupt-is-ignored-while-an-object-store-is-silent.md) | broken promise | 3 | open |
| [The resume that nodes advised ran a program's first job on the commit of its second](advised-resume-of-a-later-job-runs-the-first-on-its-commit.md) | wrong answer | 1 | fixed |
| [`bw.census` without `output` saved when it was stopped, and then deleted what it had saved](census-in-python-deletes-what-it-has-saved.md) | lost data | 1 | fixed |
| [Ctrl-C on `job 2>&1 | tee log` killed the launcher before it had saved](ctrl-c-through-a-pipe-saves-nothing.md) | crash | 1 | fixed |
| [One death just after `bw.census` left all other machines waiting for ever](death-after-a-census-hangs-the-script.md) | hang | 1 | fixed |
| [`--dir job-1` ended every program with a message about an empty path](dir-named-job-1-crashes-the-launch.md) | crash | 1 | fixed |
| [`blockwork node` overwrote a `job.json` of the user's own](node-overwrites-a-users-job-json.md) | lost data | 1 | fixed |
| [A requeued `resume --from-start` dropped all that it had committed since](requeue-repeats-from-start-and-drops-the-commit.md) | lost data | 1 | fixed |
| [With the ledger in etcd, the resume of a failed or finished job never ended](resume-on-etcd-hangs-after-an-outcome.md) | hang | 1 | fixed |
| [Without `--dir`, a script that was stopped in its second job could not be resumed](resume-rewrites-the-input-of-the-stopped-job.md) | broken promise | 1 | fixed |
| [On one host, a script with `bw.census` could not be resumed](script-with-a-census-cannot-be-resumed.md) | broken promise | 1 | fixed |
| [A second `blockwork slurm` in one allocation printed the first one's answer](second-run-in-an-allocation-gives-the-first-answer.md) | wrong answer | 1 | fixed |
| [Under Slurm, a full disk cut the printed answer short](slurm-cuts-the-printed-answer-short.md) | wrong answer | 1 | fixed |
| [`blockwork slurm --dir` deleted the user's `leader/`, `ended` and `result`](slurm-deletes-files-in-its-dir.md) | lost data | 1 | fixed |
| [Under Slurm, the printed answer ended at its first zero byte](slurm-ends-the-output-at-a-zero-byte.md) | wrong answer | 1 | fixed |
| [Ctrl-C in a script's `bw.census` saved nothing](ctrl-c-in-a-python-census-saves-nothing.md) | broken promise | 2 | fixed |
| [With `--jobs-dir`, no command resumed a later job that had failed](failed-job-with-jobs-dir-cannot-be-resumed.md) | broken promise | 2 | fixed |
| [The resume of a finished job on wiped nodes never ended](finished-slurm-job-on-wiped-stores-hangs.md) | hang | 2 | fixed |
| [A script's later job was refused when it was resumed with other resources](later-job-is-refused-on-other-cores.md) | broken promise | 2 | fixed |
| [After its directory had been moved, a script's later job began again](moved-directory-loses-the-commit-of-a-later-job.md) | lost data | 2 | fixed |
| [A sweep that skipped its finished cases gave the commit to a later case](resume-gives-a-commit-to-another-job-of-the-program.md) | wrong answer | 2 | fixed |
| [A resumed script took a later job's output for an earlier one's, or wrote over it](resume-of-a-script-confuses-two-jobs-outputs.md) | wrong answer | 2 | fixed |
| [A script that had called `os.chdir` could not be resumed](script-that-changes-directory-cannot-be-resumed.md) | broken promise | 2 | fixed |
| [A signal to stop was forgotten if the job ended before it had saved](sigterm-is-forgotten-by-the-next-job.md) | broken promise | 2 | fixed |
| [Under Slurm, the advice was to resume one machine's store](slurm-advises-resuming-one-machines-store.md) | hang | 2 | fixed |
| [Under Slurm, `--from-start` was ignored on nodes whose disks had been wiped](slurm-ignores-from-start-on-wiped-stores.md) | hang | 2 | fixed |
| [After a signal, `blockwork slurm` waited for a dead node](stop-after-a-nodes-death-waits-for-the-dead-node.md) | hang | 2 | fixed |
| [`--from-start` was refused at a job that reads an earlier one's output](from-start-is-refused-by-a-script-that-reads-its-own-output.md) | broken promise | 3 | fixed |
| [The printed command failed below a folder with a space in its name](printed-resume-command-breaks-on-a-space.md) | broken promise | 3 | fixed |
| [A `blockwork` command that a resumed script ran was refused](resume-is-inherited-by-a-child-process.md) | broken promise | 3 | fixed |
| [The resume ran a mistyped command that had first been given with that `--dir`](slurm-resume-runs-an-earlier-mistaken-command.md) | broken promise | 3 | fixed |
| [A time limit between two jobs named no resume](time-limit-between-two-jobs-names-no-resume.md) | broken promise | 3 | fixed |
| [After two calls on two threads, no signal stopped the script](two-calls-at-once-leave-the-script-deaf.md) | hang | 3 | fixed |

## No other account, and no input file, runs code as the user

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A colleague had a job delete files in its owner's home](colleague-deletes-private-files-through-the-staging-area.md) | security | 1 | fixed |
| [A colleague had `write_by_rename` overwrite a private file](colleague-overwrites-a-private-file-through-write-by-rename.md) | security | 1 | fixed |
| [A colleague swapped a running job's directory, and had his code run as its owner](colleague-runs-code-through-the-default-job-directory.md) | security | 1 | fixed |
| [Every command loaded libraries from the working directory](command-loads-libraries-from-the-working-directory.md) | security | 1 | fixed |
| [A coordinate of fixed-width strings overran the heap](fixed-width-labels-overwrite-the-heap.md) | security | 1 | fixed |
| [A job ran in a stranger's directory in /tmp](job-takes-a-strangers-directory-in-tmp.md) | security | 1 | fixed |
| [A NetCDF file could overwrite the stack of the process that read its header](long-attribute-name-overwrites-the-stack.md) | security | 1 | fixed |
| [`census --map` ran code from a file in the working directory](map-runs-code-from-a-matplotlibrc-in-the-working-directory.md) | security | 1 | fixed |
| [The reader of a remote array imported a module from the working directory](reader-imports-from-the-working-directory.md) | security | 1 | fixed |
| [Status of a colleague's job wrote a file into the viewer's private folder](status-of-a-colleagues-job-writes-into-a-private-folder.md) | security | 1 | fixed |
| [The signature of a presigned URL reached other accounts](signed-url-reaches-other-accounts.md) | security | 2 | fixed |
| [A tiny store that claimed a huge axis made the census exhaust the memory](a-huge-axis-exhausts-the-memory.md) | crash | 3 | fixed |
| [A key that a server listed outside the prefix ended the job with `basic_string::substr`](a-listed-key-is-shorter-than-its-prefix.md) | crash | 3 | fixed |
| [A server that never ended its reply filled the machine's memory](endless-reply-fills-the-memory.md) | crash | 3 | fixed |
| [There was no warning of an etcd without TLS on loopback](no-warning-of-an-open-etcd-on-loopback.md) | broken promise | 3 | fixed |

## After any fault a job goes on, pauses and says why, or fails

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [The last holder was evicted again and again for a machine that could not reach it](holder-is-evicted-for-a-stranded-machine.md) | hang | 2 | fixed |
| [A worker reopened the engine's own file read-only](own-file-is-reopened-as-the-programs.md) | broken promise | 3 | fixed |
| [A new worker could outlive its launcher](worker-outlives-its-launcher.md) | broken promise | 3 | fixed |

## The answer is the analyst's own: states, masks, axes and random numbers

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [`map_overlap` passes an interpolation across gaps that reach far beyond a block](map-overlap-misses-a-long-reach-in-few-places.md) | wrong answer | 2 | open |
| [With windows, the last digits of `job.reduce` depend on the workers although `blocks` is given](bits-depend-on-workers-despite-fixed-blocks.md) | broken promise | 3 | open |
| [A death changes the last digits of sums over an array whose axes were moved](a-death-changes-the-bits-of-a-transposed-state.md) | wrong answer | 1 | fixed |
| [A generator in `self.rng` gives every worker the same numbers](a-generator-in-an-object-repeats-on-every-worker.md) | wrong answer | 1 | fixed |
| [A job pairs the north of one field with the south of another](a-job-reads-a-reversed-field-upside-down.md) | wrong answer | 1 | fixed |
| [Blocks add to one object of the script, so the answer depends on the workers](blocks-share-an-object-of-the-script.md) | wrong answer | 1 | fixed |
| [A C++ state loses fields in a recovery](cpp-state-is-saved-in-part.md) | wrong answer | 1 | fixed |
| [Two DataFrames in one state overwrite each other](dataframes-in-a-state-overwrite-each-other.md) | wrong answer | 1 | fixed |
| [Gathered masked arrays lose their masks](gather-drops-the-mask.md) | wrong answer | 1 | fixed |
| [A gathered DataFrame loses its index](gather-renumbers-the-rows.md) | wrong answer | 1 | fixed |
| [Tracks jump over a gap, or rows come twice, if labelling skips or repeats a window](label-is-wrong-if-not-run-once-in-each-window.md) | wrong answer | 1 | fixed |
| [A masked array of 64-bit integers is rounded, even if nothing is masked](masked-integers-are-rounded.md) | wrong answer | 1 | fixed |
| [`bw.reduce` of a netCDF4 variable counts its fill values](netcdf4-variable-loses-its-land.md) | wrong answer | 1 | fixed |
| [`periodic="lon"` wraps every axis](periodic-lon-wraps-every-axis.md) | wrong answer | 1 | fixed |
| [In a loop, `job.quantile` gives the quantile of iteration 0 every time](quantile-step-sees-the-wrong-iteration.md) | wrong answer | 1 | fixed |
| [A function that gives cells to `write_field` draws the same numbers on every worker](workers-draw-the-same-random-numbers.md) | wrong answer | 1 | fixed |
| [A long lazy formula takes several times `--memory`](a-long-formula-outgrows-the-memory.md) | crash | 2 | fixed |
| [A job over a filter that was applied many times never starts](a-repeated-lazy-filter-never-starts.md) | hang | 2 | fixed |
| [Particles hardly move along a dimension named "longshore"](advect-takes-metres-for-degrees.md) | wrong answer | 2 | fixed |
| [A lazy field from `apply_ufunc` is loaded whole into the script](apply-ufunc-is-computed-whole-in-the-script.md) | crash | 2 | fixed |
| [Some workers transpose the grid](blocks-learn-different-axes.md) | wrong answer | 2 | fixed |
| [One C++ job's result answers for another job's gather](gather-of-another-job-is-answered.md) | wrong answer | 2 | fixed |
| [`job.label` selects other cells than NumPy does](label-step-rounds-its-bound.md) | wrong answer | 2 | fixed |
| [Labelling rounds integers beyond 2^53](large-integers-are-rounded.md) | wrong answer | 2 | fixed |
| [`map_overlap` passes a function that looks too far only in some blocks](map-overlap-misses-too-little-depth.md) | wrong answer | 2 | fixed |
| [Numbers whose units are "days since" come back as dates](numbers-come-back-from-an-output-as-dates.md) | wrong answer | 2 | fixed |
| [The quantiles 0 and 1 are NaN where the extreme is infinite](quantile-0-and-1-are-nan-beside-infinity.md) | wrong answer | 2 | fixed |
| [`bw.reduce` keeps cells that xarray drops](reduce-keeps-cells-that-are-in-no-group.md) | wrong answer | 2 | fixed |
| [`job.top` of an array in the state rounds integers beyond 2^53](top-of-a-state-rounds-large-integers.md) | wrong answer | 2 | fixed |
| [`--check` failed on a merge that follows a `merge_along` to the first block](check-fails-a-merge-after-a-merge-along.md) | broken promise | 3 | fixed |
| [`--check` fails the library's own standard deviation](check-fails-the-librarys-own-deviation.md) | broken promise | 3 | fixed |
| [A gather that reads the plan's last merge fails the job at its end](gather-cannot-read-the-last-merge.md) | broken promise | 3 | fixed |
| [`ndarray.resize` on an array of the state fails after a commit or a death](resize-in-place-fails-by-the-timing-of-commits.md) | broken promise | 3 | fixed |

## Others

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [The report showed a hung machine as busy](report-shows-a-hung-machine-as-busy.md) | broken promise | 1 | fixed |
