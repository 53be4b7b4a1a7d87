# A resume mixed two builds of the program's own shared library

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A library of a C++ job was rebuilt, and the resume ran both versions.

**Cause.** Only the executable's and Blockwork's build ids counted.

**Fix.** So do those of all that the program is linked with outside `/lib*` and `/usr/lib*`. Libraries that are preloaded or opened before the launch may differ between machines, so each host compares its own in a resume.

**Test.** `test_identity.py::test_another_build_of_a_library_is_refused`

**Review.** A reviewer put a second version first on the search path of a Python job, and had a callback load one by its bare name. [Both were missed](resume-misses-another-version-on-the-search-path.md), and are fixed.

**Cost.** Machines with different builds of such a library now refuse each other.
