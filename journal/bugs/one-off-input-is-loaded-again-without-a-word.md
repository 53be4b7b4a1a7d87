# Input that is not re-readable was loaded again without a word

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Reading, for what [a lone survivor](a-lone-survivor-runs-on-input-with-no-second-copy.md) puts at risk.

**How it showed.** A machine died before the first commit. Its blocks were loaded again, and the job said only "recovery 1". A source that can be read once may give other values then.

**Cause.** Before the first commit a lost block has no other source, and nothing told such a recovery from any other.

**Fix.** Each launcher says so when it sees a recovery and had seen no commit before it. That includes a resume.

**Test.** `test_node.py::test_a_job_says_so_if_it_loads_one_off_input_again`

**Review.** A reviewer killed a machine after the first commit, and then killed and resumed the whole job. Neither gave the warning, and the answer was right.

**Cost.** One more line on standard error. It says "may", since the commit may have come just before the loss.
