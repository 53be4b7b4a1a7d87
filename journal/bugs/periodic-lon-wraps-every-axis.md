# `periodic="lon"` wraps every axis

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `bw.Job(sst.sizes, periodic="lon")` joined the poles, and the last day with the first. A dict of flags wrapped all of its keys, in every call.

**Cause.** Each letter was taken for a true flag, and a dict for the list of its keys.

**Fix.** Names are taken as names and a dict by its flags. Anything else is refused.

**Test.** `test_dimensions.py::test_only_the_dimensions_that_periodic_names_wrap_around`, `test_periodic_is_refused_unless_it_is_flags_or_names`

**Review.** A reviewer gave an array, a set, a mapping, an iterator, a lone flag and a short list. Each was taken rightly or refused.

**Cost.** A new refusal.
