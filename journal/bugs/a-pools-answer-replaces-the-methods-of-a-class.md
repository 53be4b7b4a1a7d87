# A pool's answer freezes the variables of the script's class

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A merge returned an object of the script's own class. A sweep over three limits then gave 89, 89, 89 in place of 89, 49, 9.

**Cause.** The class came back by value. Cloudpickle then replaced its methods in the client by copies, which had their own copy of the script's variables.

**Fix.** An answer names each class that the client has sent by a number.

**Test.** `test_one_answer.py::test_a_series_of_jobs_prints_on_a_pool_what_it_prints_here`.

**Cost.** A client keeps the classes that it has sent.
