# A set of strings that a callback makes itself has another order on a pool, and in a resume

Group: identity. Kind: unnoticed change. Rank: 3. State: open.

**Found by.** Fixing [the same for sets that callbacks name](../orders-of-sets.md).

**How it shows.** A callback weighs each name in `set(text.split())` by its place in that set. The script was started without `PYTHONHASHSEED`. A pool then gives another sum than the script's own host, and a resume mixes two, with status 0.

**Cause.** Python draws the secret of its hashes from the system, and no later interpreter can be given it. The set exists only while the callback runs, so nothing can compare its order beforehand.

**Attempts.** It is fixed if the script was started with any number in `PYTHONHASHSEED`, since pools and resumes now take that over. Nodes and Slurm always had one seed.
We considered refusing each job whose code makes a set and walks over it. But code does not show what a set will hold, so that would refuse `for label in set(labels)`, which is ordinary and right.
A preloaded library that copies the secret into the later interpreter [worked in a prototype](../orders-of-sets.md#a-second-look). It is a hook, and the project has ruled those out.
On a pool, a set that is derived from a large set of numbers may likewise have another order, if the table of that set cannot be built again.

**Why no other fix is possible.** Take one callback, `list(set(read(path)))`, and two files, of which one holds numbers and the other names. The first job is right everywhere, and the second is not. They have the same code and variables, so only watching the callback could tell them apart.
Giving both the right answer takes the client's secret. Python has no call that sets it, and writing it into a running interpreter would invalidate every dict that exists.

**To avoid it.** Use `sorted`, or start the script with `PYTHONHASHSEED=0`.

**Test.** `test_one_answer.py::test_so_does_a_set_that_a_callback_makes_under_no_seed`, which is expected to fail.
