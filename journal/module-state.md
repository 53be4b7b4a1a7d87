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

## Sending it with the first call

b8806ce1 sent every variable, in a pickle of its own, with a job that can look members up, as by `getattr` or an accessor. A machine took all that differed, or none of it. Nobody asked for anything, so no commit was lost. An independent check got new wrong answers from scripts that had only tried their module:

| the fault | the repair |
| --- | --- |
| A dict's keys were parted from the list that held them, and an array from its view | Such values were not sent |
| A flag came without a variable that no import makes | Nothing was sent then |
| `_ready = True` came without the call of a library's `init()` that it stood for | Private flags were not sent. But the note may as well be in a public set or an object |

Last we refused the job whenever a public value differed that the module's own code could have changed. The check's wrong answers that we ran again were gone, but sound jobs with a work array, a filled default, a lazily loaded table or a host's own value were refused. A filled set may be a setting, which a machine needs, or the note of a set-up, which it must not get, and nothing in it tells which. So we undid it all. 529df2fe has the version with most repairs.

## The choice of 05d6177e

A module was sent its small, public settings only if they were all of its state, as in 5ae7892d. That missed only what a job reads indirectly, while the faults above also hit jobs that never used the value. But it left two wrong answers.

## What sending all state cost

These are single runs on a busy host, with a pool of two machines.

| the module | before | after |
| --- | --- | --- |
| only functions | 0.5 s | 0.5 s |
| 400 MB and a dict of 300,000 numbers, made at import | 4.4 s | 4.7 s |
| imports pandas, SciPy and Matplotlib, and has objects that differ, so the call is sent twice | 2.0 s | 3.9 s |

## Comparing all, and sending nothing

This is today's design, and the first option of the table above. We had dropped it because it refuses sound jobs. That was the wrong weighing: a refusal that one line mends is cheaper than a wrong answer, and nothing else separates a setting from a note.
Every variable of each module that a machine imports must equal the client's. The refusal names the variable, then the call that undoes the change, and last `bw.may_differ`. A module that a callback imports is compared at that moment, and `except Exception` cannot swallow the refusal.

The job's fingerprint could not do the comparing. It passes over loggers, remarks, start times and more, and so let 6 of 17 hidden changes through in a prototype. It now leaves the modules' variables to the new comparison, which also ended its needless refusals of a table or a grid that the script had only looked at.

The prototype refused 4 of 12 ordinary modules, and did not compare identities. These steps keep the comparison exact, and let such modules pass:

| the case | what is done |
| --- | --- |
| A grid whose cells the client has read, so that xarray keeps them | The client says which arrays it has read. A machine reads the same, and the cells are compared |
| A function of Numba that has been tried | The client compiles it again, as it already did for those that a job names. Only another code is a difference. A machine gives a ufunc the client's loops |
| A cache that the import itself fills | The entries are compared |
| `from os import environ`, `rcParams`, `float64` | An object that a package holds under a name counts by that name. `self_contained` covers it |
| What Python or a library notes by itself: annotations, a flag's inverse, a fill value, the dispatch by type | Each is passed over, or made on both sides. Trying ordinary modules showed them one by one |
| Equal markers, two lists that have become one, an array that has become a view | The client also sends the id of each object that can be changed, and each array's address. A machine must be able to pair them with its own, one to one |

We considered letting a machine import all of the client's modules. It would need no hook for late imports, but would run modules that the job never uses, and refuse for their state.

Of the 55 scenarios in `test_state_on_a_pool.py`, 14 give the host's answer as they are. 23 are sound but refused, and give it after the word. 18 have changed a setting or a cached result, and are refused until the script undoes that.
The 17 ordinary modules of `test_modules_on_a_pool.py` need no word, and its 31 hidden changes are all refused. Two of the 17 come from a second round of 17 scripts, in which only they were refused: a `jitclass`, whose name holds its address, and a Zarr store that had been read, whose codec keeps its compressor. So other objects of libraries will still need the word. 05d6177e refused four of that round.

These are single runs of a second job on a busy host, with a pool of two machines.

| the module | 05d6177e | now |
| --- | --- | --- |
| only functions | 0.34 s | 0.42 s |
| imports all of NumPy and parts of SciPy with a star | 1.7 s | 1.7 s |
| 400 MB and a dict of 300,000 numbers | 3.0 s | 4.0 s |
| a dict of 100,000 lists | 3.1 s | 4.5 s |

**What is left.** A false word gives a wrong answer. What a module has set inside a package or a compiled library is left to `self_contained`. If a variable differs on only some machines, those drop out and say why, and the job runs on the others.
