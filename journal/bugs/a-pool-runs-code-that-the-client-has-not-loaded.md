# A pool runs a module that has changed since the client loaded it

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** An extension was built again, or a property's setter was edited, after the import. The pool gave 30 where the client's host gave 2. Our table of edits then showed that a resume missed the same extension, and a module that a callback loads by `import_module`, unless they lay beside the script.

**Cause.** Only what the digest reaches was compared. It knows a compiled function by its name, and knew a property by its getter.

**Fix.** The client notes the version of each file of the analyst's modules, of packages that were installed after it began, and of compiled libraries. A machine loads no other version. Python does not remember what it has read, so a source that is newer than the client is compiled and compared with the functions that the client has. A library shows in `/proc/self/maps` whether it was replaced.
To hash the files on both sides would not have done, since both would hash the new one. To refuse for any edited module would have ended a long script for a module that its jobs never use.
The fingerprint now covers the analyst's extensions, setters, and a module that `import_module` names.

**Test.** `test_one_answer.py::test_an_edit_gives_the_same_answer_or_a_refusal`.

**Cost.** Each call on a pool looks at the loaded modules and libraries once more.
