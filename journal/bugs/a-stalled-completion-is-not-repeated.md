# One stalled reply to the completion of an upload fails the job

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of clients. It breaks promise 85.

**How it showed.** A census waited three minutes and exited with 1, saying that the bucket had not answered, although it answered everything else.

**Cause.** A copy or a completion is given four timeouts of silence. That silence then counted against the one timeout after which a store is unreachable, so the request was never repeated.

**Fix.** For such a request, the store's time to answer begins at the first failure.

**Cost.** If a store falls silent for good during such a request, the job gives up after six minutes, and no longer after three.

**Test.** `test_stalled_replies.py::test_a_completion_whose_reply_never_comes_is_repeated`.
