# An output inside a Parquet folder is refused only after the job's work

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** With `-o p.parquet --links p.parquet/l.csv`, the census ran to its end, and then called its catalog edited.

**Cause.** The staging area of the links broke the catalog's seal. Only Zarr stores were known as such folders.

**Fix.** A path directly in a sealed table of Parquet is refused at the start.

**Test.** `test_replacing.py::test_outputs_neither_nest_nor_meet_behind_a_link`
