# Giving a pool the state of the analyst's modules

9 January 2027.

## The problem, and how we knew

A pool's machines import the analyst's modules afresh. The digest refuses a job whose code names a variable that the script has changed. But code also reaches variables by `getattr` or through an accessor, and then [got the default](bugs/a-pool-misses-a-setting-beside-a-large-table.md).

## The options

| option | what speaks against it |
| --- | --- |
| Compare all variables, and refuse on any difference | It refused sound jobs, as for a time of import that nothing uses |
| Send the small, public settings | A machine got a flag without the table that it guards |
| Send them only if they are all of a module's state | An import from `__future__` counted as state, and the table may be in another module |
| Send everything with every call | A table that each machine loads at import anyway would travel each time, and so would the modules that the job does not use |

## What we built, and undid

The client sent a digest of every variable, and the small, plain values themselves. A machine compared those of the modules that it had imported. If it lacked a value that differed, it answered with the places, and the client sent the call again with them.
All values travelled in one pickle, so two names for one list stayed that. The state included the attributes of classes, and the defaults and closures of functions, but [not the entries of a cache](bugs/a-pool-computes-what-the-client-has-cached.md).
A value that could not be pickled or loaded, or had over 256 MB, was replaced by an object that refused the job when it was used.

Independent checks found a new fault after each repair.

| the fault | the repair | what that broke |
| --- | --- | --- |
| If only some machines lacked a value, the others went on without them, or waited for ever | A machine that asked also cancelled the job | A paused or later machine [made the job lose its commits](bugs/a-pool-sends-a-begun-job-anew.md) |
| The copies of an array and its view were apart | They were filled in place | When the script picked another row of a table, the first row was overwritten |
| A machine kept its own `None` for an unsent value, which may be an optional mask and no handle | It got the refusing object too | A callback under `except ValueError` swallowed the refusal, and answered NaN |
| One default that could not be sent took the others with it | Each was replaced by itself | An unchanged lock beside a filled default failed the job, and so did `out=sys.stdout` under `redirect_stdout` |

242ec798 has the last version. There the first machine decides, by a hard link, whether all ask or all begin, and no callback can swallow a refusal. It passed the cases that had lost commits. But it still overwrote the row, and it was a race whether a job that used a host's own value was refused.

## The choice

Those faults also hit jobs that never used the value. So the whole state now goes only with a job that can reach what the digest does not cover. That is one which holds a module of the analyst's and calls `getattr` or the like, or which uses `globals()` in a module, `sys.modules`, `import_module`, `__subclasses__`, an accessor of the analyst's, or a module's variable that is left out of the fingerprint.
Any other job gets the small, public settings of modules that have no other state, as in 5ae7892d.

| the earlier fault | why it cannot return |
| --- | --- |
| A machine asked, and the job began again | The state goes with the first call, and nobody asks |
| A view was filled in place | Variables are only bound anew. A view is sent as its place in the array beneath it |
| A callback swallowed a refusal | A job is refused before it runs, or not at all |
| One default took the others with it | Each variable and each default has its own pickle, which a machine loads only if its value differs |

If a differing value cannot be sent, or the client has more in a `functools.cache`, a machine takes only what any other job gets. It refuses the job if a public variable differs that is no handle, start time or array of xarray. At first those arrays counted too, which refused a script that had only read a Dataset and filled a cache. [That leaves a few settings missed](bugs/a-pool-misses-a-private-setting.md).

A check then found that `_ready = True` was sent without the call of a library's `init()` that it stood for. So a machine also keeps its own state if all that differs are private values which the modules' code can change, or flags which it sets. Such a private flag beside a changed public variable refuses the job.
The same check parted a dict's keys from the list that held them. Two variables that share an object which is compared by its identity, or hold views of one array, now count as handles. So does a value that no import makes, if it cannot be sent.

With a module that has 160 MB and about 50 kinds of objects of libraries, five such calls took 5.8 to 6.3 s each, against 4.5 to 5.8 s before, on three busy cores.

## What the undone version cost

These are single runs on a busy host, with a pool of two machines.

| the module | before | after |
| --- | --- | --- |
| only functions | 0.5 s | 0.5 s |
| 400 MB and a dict of 300,000 numbers, made at import | 4.4 s | 4.7 s |
| imports pandas, SciPy and Matplotlib, and has objects that differ, so the call is sent twice | 2.0 s | 3.9 s |
