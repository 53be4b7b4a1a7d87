# Two presigned URLs with one name and one ETag are read as one file

Group: security. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the fixes for security, by reading.

**How it showed.** Two calls of `bw.open` were given `get?expires=9&signature=1` and `...=2`, for which the server had different files with equal ETags. Both gave the second file's cells. With different ETags the first is refused.

**Cause.** A presigned URL is named without its signature, and a later signature replaces an earlier one.

**Fix.** The signatures of S3, CloudFront, Google and Azure never say which file is meant, so they may still be renewed. For any other, an opened file keeps a digest of its own, and refuses to make a request with another.
Such a URL that xarray has opened is read by xarray's own library, with its own signature.

**Test.** `test_web_input.py::test_two_signed_urls_with_one_name_and_one_etag_are_not_one_file`, `test_web_input.py::test_nor_are_they_in_jobs`

**Review.** A reviewer ran a job and a census on a link with `Expires` and `Signature` that xarray had opened. The answers were those from before the fix, and the job's directory did not hold the signature.

**Cost.** Once such a link has been opened with a renewed signature, variables from the earlier opening must be opened again.
