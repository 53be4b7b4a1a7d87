# The command could not read a bucket whose requester pays

Group: input. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** Status 2 and `AccessDenied`, with no remedy that helped.

**Cause.** No request had `x-amz-request-payer`.

**Fix.** `AWS_REQUEST_PAYER=requester` sends it, as does `requester_pays=True` of s3fs, and the refusal names that. It is no default, since it spends the user's money.

**Test.** `test_other_stores.py::test_a_bucket_whose_requester_pays_is_used_only_with_consent`
