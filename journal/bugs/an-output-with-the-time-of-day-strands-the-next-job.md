# An output that a resume writes again with the time of day in it stranded the next job

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** The developer of [the fix for outputs that are written again](a-script-that-tidies-its-outputs-cannot-be-resumed.md), of which this is the rest.

**How it showed.** The first job's `finish` puts the time into its output's `history`, and the second job reads that file and is stopped. The resume writes the file again, and refuses the second job with status 2. Its commit is kept, but cannot be used.

**Cause.** The file was compared by all of its bytes, and the attribute differs.
The same bytes were refused too wherever the file's time was still in the script's digest: if the reader is not re-readable, has two inputs of one name and size, or joins the file with others in xarray, and if a later job's callbacks hold the reader's `Result`.

**Fix.** It has two parts. Neither changes when a first fingerprint matches, so a script that skips the first job is resumed as before.
- A Zarr store, or a NetCDF file to which the program has added, gets a hash of its cells, with their names, shapes, types and the attributes that decode them. Each other attribute gets one of its own.
  If only those differ, the reader may have used them. So the resume is refused, names them, and goes on with `--unchanged`. That does not cover other cells, nor another scale factor or unit.
- A Python job that depends on an earlier output has a second, loose identity. That names the output by its number in the program, and an earlier `Result` by the fingerprint with which its job began.
  The engine compares all files that such a job can reach, and falls back on the loose identity if the first has changed.

**Test.** `test_resumed_input.py::test_an_output_with_the_time_of_day_in_it_is_the_same_input`, and the three after it.

**Review.** A reviewer swapped two outputs of one name and had both written again. The resume was refused, also with `--unchanged`.

**Cost.** A job that reads an amended NetCDF output decodes it once more when it ends, on one thread, and a resume does so again. Its script's digest is made twice. `noted-input` has a new format.
Each resume needs `--unchanged` again. A file with compound or other types of its own is known only by its bytes. An attribute that xarray has loaded, and whose name does not mark it as a remark, is part of the script's values as before.
