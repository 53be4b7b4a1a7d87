# Two examples could not be resumed

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The developer of the fingerprint's fixes, by resuming every example.

**How it showed.** The resumes of `mixed_layer_depth.cpp` and `eddy_kinetic_energy.py` failed.

**Cause.** Each wrote its made-up input anew whenever it started, so the input had changed.

**Fix.** They write it only if it is not there.

**Test.** `test_examples.py::test_an_unchanged_example_is_the_same_job_in_another_process`

**Cost.** None.
