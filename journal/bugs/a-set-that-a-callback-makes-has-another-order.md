# A set of strings that a callback makes itself has another order on a pool, and in a resume

Group: identity. Kind: unnoticed change. Rank: 3. State: fixed.

**Found by.** Fixing [the same for sets that callbacks name](../orders-of-sets.md).

**How it shows.** A callback weighs each name in `set(text.split())` by its place in that set. The script was started without `PYTHONHASHSEED`. A pool then gives another sum than the script's own host, and a resume mixes two, with status 0.

**Cause.** Python draws the secret of its hashes from the system, and no later interpreter can be given it. The set exists only while the callback runs, so nothing can compare its order beforehand.

**Attempts.** It is fixed if the script was started with any number in `PYTHONHASHSEED`, since pools and resumes now take that over. Nodes and Slurm always had one seed.
We considered refusing each job whose code makes a set and walks over it. But code does not show what a set will hold, so that would refuse `for label in set(labels)`, which is ordinary and right.
A preloaded library that copies the secret into the later interpreter [worked in a prototype](../orders-of-sets.md#a-second-look). It is a hook, and the project has ruled those out.
On a pool, a set that is derived from a large set of numbers may likewise have another order, if the table of that set cannot be built again.

**Why only a refusal is possible.** Take one callback, `list(set(read(path)))`, and two files, of which one holds numbers and the other names. The first job is right everywhere, and the second is not. They have the same code and variables, so only watching the callback could tell them apart.
Giving both the right answer takes the client's secret. Python has no call that sets it, and writing it into a running interpreter would invalidate every dict that exists.

**Fix.** Own code now passes to a pool or a resume [only under the same seed](../orders-of-sets.md#the-rule-that-replaced-the-analysis), or on the word `--any-order`, whatever its code looks like. A pool refuses a set whose table it cannot build again.

**Test.** `test_one_answer.py::test_without_a_seed_it_is_refused`, and `test_so_does_what_an_interpreter_chooses_by_chance_under_a_seed`.
