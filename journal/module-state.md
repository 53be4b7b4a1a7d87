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

## The choice

The client sends a digest of every variable, and the small, plain values themselves. A machine compares those of the modules that it has imported. If it lacks a value that differs, it answers with the places, and the client sends the call again with them.
A value may depend on the host, so that only some machines lack it. At first the others then went on without them, or waited for ever. So a machine that asks also cancels the job, unless it has joined the pool since that was sent.
All values travel in one pickle, so two names for one list stay that. The state includes the attributes of classes, and the defaults and closures of functions. An array and its views are filled in place, since their copies would be apart. The entries of a cache [are not sent](bugs/a-pool-computes-what-the-client-has-cached.md).

A value that cannot be pickled or loaded, or has over 256 MB, is replaced by an object that refuses the job when it is used. So an open log beside a changed setting refuses nothing.
At first a machine kept its own `None` in place of such a value, on the guess that it is a handle which is opened when needed. An independent review showed that it may as well be an optional mask. So a job that reaches such a handle indirectly is refused, as one that names it always was, unless it is in `leave_out_of_fingerprint`.

## What it costs

These are single runs on a busy host, with a pool of two machines.

| the module | before | after |
| --- | --- | --- |
| only functions | 0.5 s | 0.5 s |
| 400 MB and a dict of 300,000 numbers, made at import | 4.4 s | 4.7 s |
| imports pandas, SciPy and Matplotlib, and has objects that differ, so the call is sent twice | 2.0 s | 3.9 s |
