# Two URLs that differed only in their signature were read as one file

Group: security. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes for security, with a server whose links are `download?signature=...`.

**How it showed.** `bw.open` of two such files gave 2, 2 for 1, 2. It was right at c3405da.

**Cause.** [The fix for signed URLs](signed-url-reaches-other-accounts.md) left the signature out of a URL's name, and the later signature replaced the earlier.

**Fix.** A signature that comes without the usual parameters of a presigned URL is treated as a token, so its digest stays in the name. Two URLs in one list that
would still have one name are refused.

**Test.** `signed_urls_test.cpp`: `ASignatureThatStandsAloneMaySayWhichFileItIs`, `TwoThatWouldHaveOneNameAreRefused`

**Review.** A reviewer gave two such URLs to separate calls. They were refused, [unless their ETags were equal](signed-urls-with-one-name-and-etag-are-one-file.md), which is fixed.

**Cost.** That refusal. A resume needs the same lone signature again.
