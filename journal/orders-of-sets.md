# The order of a set, on a pool and in a resume

9 January 2027.

## The problem, and how we knew

Python draws a secret for its hashes of strings at each start, and the order of a set follows from it. An independent check wrote `names = set(ds.data_vars) - {"mask"}`, filled an array in that order in a callback, and paired it with `names` in the script.
That is right on one host, whose workers are forks. On a pool the variables had each other's means, and a resume mixed two orders.

## The options

| option | what speaks against it |
| --- | --- |
| Put each set's order into the fingerprint | Nearly every job with a set of strings would be refused, although most only ask `name in names`. No word overrules a fingerprint, so the saved work would be lost |
| Start the script again under a fixed seed, as Blockwork is imported | What it had done by then would be done twice, and a notebook cannot be started again |
| Give the secret to the later interpreters | `PYTHONHASHSEED` takes 32 bits, and a drawn secret has 192. It would take a preloaded library |
| Search for a seed that gives the same orders | One seed in n! fits a set of n names |
| Give the callbacks of a resume the first run's order | The script reads the result in its own |
| Let `--unchanged` cover it | An analyst who has changed nothing gives that word truly, and would get a mixed answer |

## The choice

- A seed that the script was started with is part of its `Program`, and a pool or a resume takes it over. If it had none, they use 0, so all resumes agree with each other.
- `Orders` finds the sets that the analyst's code can reach, and passes over those that it only asks with `in`, counts, compares or sorts. A pool and a resume both use it.
- A pool is sent the others in their order. If the code walks over a set that it derives from one, or calls `hash`, the seeds must be equal, or the job is refused before it runs.
- On separate machines the orders are part of the fingerprint. On one host each ticket has their digest, and a resume with another is refused, with the name of the set. `--any-order` is the word that the order does not matter, and `--from-start` computes it all again.

A set that a callback makes from anything but a named set is [still not seen](bugs/a-set-that-a-callback-makes-has-another-order.md), unless the script had a seed.

## A wrong guess

At first any mention of a set's name counted as a use. That refused a frozen dataclass, whose generated methods name all of its fields and call `hash`.

## A second look

`Orders` reads bytecode, and two more checks found [uses that it had misjudged](bugs/a-set-that-is-passed-on-has-another-order.md). We looked for a rule that would replace it.

| option | what we found |
| --- | --- |
| Start the later interpreter with the first one's secret | **It works, but it is a hook, so it is not in the product.** `ctypes` reads the 24 bytes of `_Py_HashSecret`. A preloaded library of about ten lines wraps Python's raw allocator by `PyMem_SetAllocator`, copies them in at the first allocation after Python has drawn its own, and unwraps it. Two processes then agreed on `hash("eddy")` and `hash("__name__")` under Debian's 3.11.2, and under 3.11.7, 3.12.1 and 3.13.0. Only this option covers sets that callbacks and packages make, and refuses no job for its seed |
| Compare the order of every named set, with no look at its uses | Without a seed that refuses nearly all. Even with one, a literal has another order when it comes from a `.pyc` than when it has just been compiled: under 1 seed of 30, for six names |
| Refuse all code that has a set, unless there is a seed | It is one sentence, but it refuses `for label in set(labels)` |
| Run the first launch's callbacks in an interpreter with a seed, as a pool does | Everything would have to be picklable, and a set that both the script and a callback make would then differ on one host too |

So `Orders` stays, and errs further towards refusing. With a seed, hashes are the same [on every path](bugs/a-seed-does-not-always-give-one-order.md).

A set that is derived on a pool inherits the table of its source, so the client looks for an order of filling that gives that table. In a prototype, of 100 random sets of names it found one for:

| members | made from a list | from a literal | by a difference |
| --- | --- | --- | --- |
| 3, 4 or 6 | 100 | 100 | 100 |
| 10 | 100 | 100 | 76 |
| 18 | 77 | 99 | 70 |
| 40 | 91 | 88 | 75 |

Writing the table through `ctypes` would be exact, but a mistake there would corrupt the interpreter.

## The rule that replaced the analysis

Two more holes turned up: a set that a callback makes, and one inside `toolz.curry`. So we took the third option above after all, in a form that asks nothing of the code: own code passes to a pool or a resume only under the same seed, or on the analyst's word. PySpark demands a seed too.

One seed is not enough, since a set's order also follows from how it was filled. In a prototype, pickling reordered 32 to 47% of small sets. So every set that the job holds counts as walked:

- A resume compares each set that the fingerprint has met. That needs no search of its own, so it sees a set wherever the fingerprint does, in a graph of Dask, a table or a curried function alike.
- A pool is sent each set that pickle meets, in an order of filling that rebuilds its table. If none is found, the job is refused. Only the sets in which Dask and xarray keep their own books are passed over.
- The one look at bytecode that is left is exact. The constant of `name in {"u", "v"}` is never in a variable, so it is not compared.

This deleted `_Uses`, the search for sets through Dask's wrappers (`_task_arguments.py`), and the subclass of `set` that was walked in a given order. That subclass made `type(names) is set` false, which would have been a wrong answer under a true `any_order=True`.

On separate machines the orders had been part of the fingerprint. With every set counted, a literal that one machine had compiled and another had read from the `.pyc` would then have stranded a job, since no word overrules a fingerprint.
So only the seed is in it now. The first machine writes a digest of its orders to a register of the ledger, and one that differs is refused unless it has `--any-order`.

The cost is that a job which only asks `name in names` needs the seed or the word too, and that a pool may refuse it for a large set.
