# A pool gave February's mean as January's, since only its client had the opened Dataset

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Tried as a new user would. It broke promises 89, 148 and 149.

**How it showed.** A store was replaced by a later forecast, and `bw.compute(ds.sst.sel(time="2021-01").mean("time"))` read the new cells at the old positions. The same call on the host was refused. A pool also refused to coarsen or resample any new store, and advised keeping the Dataset, which had no effect.

**Cause.** The comparison of coordinates looks for evidence among the Datasets and open handles of its own process. It ran only on the machines, which have neither.

**Fix.** The client makes that comparison for every object of xarray that it sends. With them it sends the versions that it saw: a hash of each new coordinate, and the sizes and times of the files of each old one. (Our first fix took only those of its folder, and an independent check moved a store on in place.) A machine accepts just those, and refuses any other, so a store that moves on while the job waits is refused too. Sending the kept Datasets would have sent their tasks and cells too, and still no handles.

**Test.** `test_moved_on_a_pool.py`

**Cost.** The client reads the headers and coordinates of an array that has a new or remote file, which the machines then read again. A waiting call is refused if a day is appended to a store that is older than its client, just as a running one is. To allow that, the client would have to read the coordinates of every old store.
