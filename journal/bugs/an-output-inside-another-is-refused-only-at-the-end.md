# An output inside another is refused only at the end

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of outputs.

**How it showed.** `--links p.parquet/l.csv -o p.parquet` failed after the job's work.

**Cause.** The plan compared its outputs' paths only for equality.

**Fix.** It also refuses one that begins with another.

**Test.** `test_outputs.py::test_an_output_inside_another_is_refused_before_the_job_runs`
