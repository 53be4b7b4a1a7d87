# A scratch file of a task of Dask was refused as changed input

Group: input. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that watches the files of tasks](files-that-delayed-tasks-read-are-not-watched.md), which brought it.

**How it showed.** Tasks converted one day after another into a file of one name, and read that. The census of such a Dataset was refused if netCDF4, h5py or a program wrote the file, and so was a job with a mean if a program did.
Any job was refused if the name was a link or in a renamed folder, or if a task touched a file that it had read. 5b6c6f27 answered all of these.

**Cause.** A file passed for a task's own only if Python had opened it for writing or renamed it, or if a worker had seen it written.

**Fix.** It also does if netCDF4 creates it, h5py opens it for writing, or a task sets its time. A link or a folder that a task has put in place is the task's too, but the file behind such a link is watched.
Once a task has started a program in the script, which does not see what that writes, versions that are younger than the program are not stamped there.

**Test.** `test_opaque_tasks.py::test_tasks_may_read_their_files_by_any_route`, and the one after it

**Review.** A reviewer took the maximum of an anomaly whose tasks ran gzip in a temporary folder, made copies and hard links, set a time by descriptor, or wrote HDF5 into memory. All answered as 5b6c6f27 does. No changed input was tried.

**Cost.** [In the script, such a file can change twice unseen](the-script-does-not-see-what-its-tasks-programs-read.md). By reading, one that netCDF4 only appends to there, again and again, is still refused.
