# Two presigned URLs with one name and one ETag are read as one file

Group: security. Kind: wrong answer. Rank: 3. State: open.

**Found by.** A tester of the fixes for security, by reading.

**How it showed.** Two calls of `bw.open` were given `get?expires=9&signature=1` and `...=2`, for which the server had different files with equal ETags. Both gave the second file's cells. With different ETags the first is refused.

**Cause.** A presigned URL is named without its signature, and a later signature replaces an earlier one.

**Attempts.** [In one list they are refused](urls-that-differ-in-their-signature-are-one-file.md). Between calls, that would refuse a signature that was only renewed. Each opened file would have to keep its own, which was not built.

**To avoid it.** Download files that the server tells apart only by their signatures.

**Test.** `test_changed_input.py::test_two_signed_urls_with_one_name_and_one_etag_are_not_one_file`
