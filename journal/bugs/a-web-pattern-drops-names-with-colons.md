# A pattern on a web server dropped files whose names have a colon

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, from a lead.

**How it showed.** One of four days was named `day1:00.nc`. The census of a pattern that matches it gave another catalog than the four files, with status 0. So it did if the page wrote the colon as `%3A`.

**Cause.** Any link with a colon was taken for another kind of URL, and links were matched only as the server had escaped them.

**Fix.** Of the links without a slash, only `mailto:` and `javascript:` are passed over. A pattern matches a link as it is written, or unescaped.

**Test.** `test_remote_input.py::test_a_pattern_on_the_web_drops_no_name_for_a_colon`

**Cost.** None.
