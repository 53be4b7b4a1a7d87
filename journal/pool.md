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
