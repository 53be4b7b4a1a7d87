# A job destroyed a file that the user had derived from an output

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A derived file of the same name was replaced, and so was any CSV with the job's header.

**Cause.** xarray copies the mark, and a header was taken for one.

**Fix.** Only a matching [seal](../seals.md) counts.

**Test.** `test_replacing.py::test_an_output_that_the_user_has_changed_stays`, `test_replacing.py::test_a_selection_with_the_catalogs_header_stays`

**Cost.** Such files are refused.
