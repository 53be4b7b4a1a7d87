# A colleague had `write_by_rename` overwrite a private file

Group: security. Kind: security. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** In a project's folder he replaced the temporary file of `blockwork synth` with a link, and a file in the victim's home was
overwritten.

**Cause.** The file was made in the shared folder, and opened again by name.

**Fix.** It is made in a private folder that is held open, and the writer gets a name beneath that descriptor.

**Test.** `output_test.cpp`: `Output.WritesThroughNoLinkThatTakesTheTemporaryName`

**Cost.** The temporary name begins with `/proc/PID/fd`. The programs that the writer starts can use it, but those on other hosts cannot.
