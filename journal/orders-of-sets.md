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
