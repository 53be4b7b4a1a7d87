# A CSV in a bucket is published without a note that is too long

Group: output. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check of outputs. It broke promise 264.

**How it showed.** An append that measured 45 tracers with long names ended with status 0. The next was refused, as if the catalog were of the first release.

**Cause.** An object's metadata has room for a note of 1,500 bytes, and a longer one was left out.

**Fix.** Such an append is refused before any work, and names Parquet, which has room. A census without `--append` still writes the CSV without a note, as the specification says.

**Test.** `test_appended_dates.py::test_an_append_begins_no_record_that_could_not_be_extended`.

**Cost.** Such a record must be kept in another format.
