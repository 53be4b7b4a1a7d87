# A resume of a C++ job can miss a change to a value that a lambda captures

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `main` read a gain from a file, and a callback captured it. The gain was changed, and the resume used both values, with status 0.

**Cause.** A closure holds pointers and padding, so its bytes cannot be hashed, and C++ cannot list its members.

**Attempts.** Callbacks are now compared by what they do (`runtime/step_samples.hpp`). For each round's local steps, a machine keeps one block's state and a digest of what the steps and the
merge's value made of it. A resume runs them again, and is refused if they give something else twice alike. That catches the case above.
A merge's `combine` and a scan's `receive` are tried too, with the sampled value, both when the sample is taken and on a resume; but not after steps that read the job's input. It cannot see a value that makes no difference to the sampled
blocks, or that only an exchange, a condition or an output uses. Steps that overwrite a file or talk to a server are passed over. States above 4 MB are sampled only in the first round, from re-readable input, and those above 64 MB not at all.
No sample can show that two functions are equal: `x > limit` gives the same for two limits on every block that lies outside them. Nor can a closure's bytes, since one that captures by reference holds only an address.
We sampled conditions too. That caught a changed limit of a loop, but refused an unchanged job whose loop runs until a time of day, and was undone. A condition may look at a clock or a file, and a trial cannot tell that from another captured value.
`--unchanged` drops the samples untried, so that there is a way past callbacks that upset a trial. So a second change is missed in the steps that do not run again.
Fixes that are left to try: sampling exchanges and outputs, and trying the old samples anew after `--unchanged`. Neither was built. They would narrow this bug, and no fix can close it.

**Fix.** [Saved work now belongs to one launch](../launches.md): no sample is taken, and a resume of any C++ job that is not self-contained is refused until it has `--unchanged` or `--from-start`.

**Test.** `test_identity.py::test_a_resume_is_refused_whichever_captured_value_has_changed`.

**Review.** A reviewer gave the callbacks a file to write, and [the trial overwrote it](trying-the-callbacks-overwrites-their-files.md).
Another found that [the steps after a loop were never tried](the-step-after-a-loop-is-never-compared.md), which is fixed.

**Cost.** Each host keeps up to about 32 MB of samples. A resume, and a machine that returns, first runs each sampled round again for up to three blocks.
