# A killed launcher's marker made a machine's own disk look shared

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Two hosts came back under each other's names. Each then found two markers on its own disk, and one death lost committed output.

**Cause.** A marker was named after the machine alone, and any file counted.

**Fix.** A launcher's marker says whether it finds the folder on a network file system, and carries its node's instance. A piece is staged only if the
job has several machines, every live member of the record has such a marker, and no launcher has found the folder on its own disk.

**Test.** `test_output.py::test_the_markers_of_killed_launchers_do_not_make_a_folder_look_shared`

**Cost.** None beyond that of `committed-output-has-only-one-copy`.
