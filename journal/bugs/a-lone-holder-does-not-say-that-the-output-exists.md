# A holder that returns alone does not say that the output was published elsewhere

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** [An independent check of sliding and stripes](../reviews/sliding-and-stripes.md).

**How it showed.** One holder of the result had published a striped output in its own folder. The other was resumed alone. It waited 20 s for the stripes, exited with 1 and offered `--from-start`, with no word of the output that exists.

**Cause.** It does not see the file, so it sets out to write it again, and reports only why it cannot.

**Fix.** As it begins to wait, it names the machine that has written the output.

**Test.** `test_stripes.py::test_a_holder_that_returns_alone_says_where_the_output_is`
