# Python ignored Ctrl-C for up to 45 s while an object store did not answer

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With a wrong endpoint, Ctrl-C and a notebook's stop button had no effect, for a ledger, an output and `bw.open`. Nothing was lost.

**Cause.** The client repeated its requests, and Python acts on a signal only once the engine has returned.

**Fix.** While the engine runs a job or opens files for the main thread, SIGINT is noted on its way to Python's default handler (`base/interrupt.hpp`). Requests that have taken over a second then fail as if they had timed out, and Python raises KeyboardInterrupt. A script's own handler, and a job that is saving before it stops, cut no request short.

**Test.** `test_stopping_scripts.py::test_ctrl_c_ends_a_wait_for_an_object_store`

**Cost.** After Ctrl-C, a slow store may be left with drafts. A read of cells by the script itself, from a store that fell silent after `bw.open`, is not covered.
