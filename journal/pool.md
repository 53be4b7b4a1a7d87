# A pool of machines for a notebook

8 January 2027.

## The problem
A notebook could use only its own host. Our workers are forked from the process that declares the job, and separate machines each run the whole script. A notebook has no script to run.

## A job is a program
A client writes a program's description into the pool's private directory, and submits its hash ([sessions.md](sessions.md)). Each machine runs it as `blockwork node --jobs-dir` would.

Our first design ran it as a plain node, and had the agents start it again if the machine with the result died before it had handed that over. That is the problem which a program's leaders solve
already. With them, a call may also run several jobs, and a compiled program needs no change. The price is a few more synced registers.

A cancelled job may have a stalled writer, which could publish over the next job's output. `--from-start` had the same hazard, so both now share `PublisherFence`.

## What travels from Python
| option | what speaks against it |
| --- | --- |
| pickle the `Job` | Its plan is in C++, and holds closures over objects of the engine. |
| run the notebook's cells again | They have side effects, and were run in any order. |
| record the calls that declared it, and repeat them (chosen) | Each object that holds a part of the engine must remember how it was made. |

The last needs no code for each step, since one decorator already wraps them all. A callback may name a merge that is declared after it, so handles are thawed empty and filled when their step is repeated.
The machines compare a digest of the analyst's code with the client's. They also take the client's starting time as their own: a file that is older than the *machine's* process proves nothing about an array
that the client opened before it was replaced.

**Wrong guesses.** Every test passed from pytest, and then the first function from a real notebook was refused. IPython puts a wrapper in place of `open`, which the machines took for the analyst's code.
We also expected `self_contained` to mean what it does for a resume. But a generator that has been drawn from cannot be compared, so the second run of a job was refused. On a pool all machines
have their variables from the same bytes, so the word is enough there.

A job that was sent within 2 s of a death waited 10 s for the dead machine. The client now tells the job's record when a seat falls silent, and the test of that went from 12.5 s to 4.3 s.

## Speed
The target is that a trivial job on a warm pool of 32 local machines takes at most twice as long as on four local machines. [`bench/pool.py`](../bench/pool.py) measures it.
Python takes a second or two to import its packages, so each machine keeps an interpreter that has loaded only installed ones, and forks it for each job.

These are medians of 9, in ms, for a pool of **four** machines on four cores of a host that was busy with other work. In brackets are four local machines, timed in turn with the pool.

| change | the drill | a Python job |
| --- | --- | --- |
| the first version | 285 (176) | 622 (187) |
| OpenBLAS gets the machine's share of the cores. Its threads had spun for 42% of all processor time | 288 (170) | 513 (184) |
| the interpreter loads only what the client has; a job reports its status before its process is taken down; the store is removed after the verdict | 185 (118) | 246 (161) |

The last three were measured only together. Before them, a trace showed 67 ms between a Python program's end and its verdict.

These are the medians of three runs on 32 idle cores, with a pool of **32** machines. The two rows are from different hosts, so compare the ratios.

| | the drill: the pool, four local machines, the ratios | a Python job |
| --- | --- | --- |
| with those changes | 291 to 331, 109 to 118; 2.68, 2.67, 2.85 | 256 to 344, 141 to 171; 1.82, 1.77, 2.02 |
| and no directory of a pool's job is synced. Three machines had made 202 syncs, most of them of directories | 226 to 272, 94 to 107; 2.42, 2.74, 2.49 | 233 to 255, 136 to 146; 1.71, 1.74, 1.79 |

**So a Python job meets the target, and the drill misses it.** The drill takes 167 to 184 ms on 32 local machines with no pool at all, which is 1.6 to 1.9 times as long as on four, and leaves about 20 ms.
But 35 to 110 ms pass between the submission and the 32 launchers' starts: each machine executes the command afresh, with its 55 shared libraries, and prepares the job, where local machines are forks of one launcher.
A fork server for the command, like Python's, is the next thing to try.

## Faults on real processes
[`tests/soak/pool.py`](../tests/soak/pool.py) has two clients send drills while machines die, stall, leave and join. Of its first three runs, two gave 409 right answers and no other. The third found
two JSON objects in one outcome: a machine that took over had first printed that the result was elsewhere. It now takes that back, and three more runs gave 380 right answers through 109 faults.

We also ran 741 of the package's own tests with every job sent to a pool of one machine, and 693 passed. Of the others, 44 kill a machine. The other four ended in errors, such as the refusal of an open file; we did not trace them all.
None had a class of the script's own, and those failed: workers pickle a class by its name in `__main__`, and cloudpickle changes the order of its attributes.
