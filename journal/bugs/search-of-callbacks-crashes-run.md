# `run` raised if a callback could reach a dead proxy or a closed file

Group: library. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Once a Numba function had been defined again, every job with Numba raised ReferenceError. That came with [the search for generators](a-generator-in-an-object-repeats-on-every-worker.md). An unused variable of a closed NetCDF file raised RuntimeError.

**Cause.** The searches asked every object for its class, and every array for its shape.

**Fix.** They pass over what no longer exists.

**Test.** `test_fingerprint.py::test_a_callback_may_reach_what_no_longer_exists`

**Cost.** None.
