# A script with `PYTHONHASHSEED` could still get two orders of a set

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Reading the code behind the advice to set that variable.

**How it showed.** A resume used its own shell's value, or one that the script had put into `os.environ` too late to have any effect. Nodes kept the value `random`. On a pool, `names - {"w"} | {"x"}` could have another order under the same seed.

**Cause.** The seed was read from the present environment, and never replaced one that was there. The order of a derived set also depends on the table of its source.

**Fix.** The seed is the one with which the process started. A resume always takes it over, and nodes always have a number. A pool's client looks for a filling that gives the same table, and the machines compare the tables of sets of strings.

**Test.** `test_one_answer.py`, the rows "a seed that the script sets too late" and "a difference of sets under a seed"; and `test_node.py::test_machines_agree_on_the_hash_of_a_python_string`.

**Cost.** If no filling is found, a pool refuses the job although it has a seed. [The design's page](../orders-of-sets.md) says how often.
