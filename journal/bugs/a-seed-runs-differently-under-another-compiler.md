# A seed with outputs ran differently under another compiler

Group: base. Kind: failed check. Rank: 5. State: fixed.

**Found by.** Our tests: three seeds that show open bugs under GCC did not show them under Clang.

**How it showed.** The two traces of a seed parted at the first row of a table.

**Cause.** The simulator drew two random numbers in the arguments of one call, whose order is the compiler's choice.

**Fix.** It draws them in GCC's order, so recorded seeds keep their runs.

**Test.** Four tests that expected drawn seeds to fail showed it, under the second compiler. Those seeds now pass, and no test compares the two compilers.

**Cost.** None.
