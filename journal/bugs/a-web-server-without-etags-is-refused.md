# A web server with ranges and times, but without strong ETags, was refused

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** The census refused a file that `bw.reduce` read through xarray.

**Cause.** Only a strong ETag could name a version.

**Fix.** [Its time and its size do too](../stores-as-they-are.md#a-server-without-etags), once the file is two seconds old. Every reply must show both.

**Test.** `test_other_web_servers.py`

**Cost.** Asking about a file there takes two requests, and a new file is waited for.
