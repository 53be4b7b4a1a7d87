# The signature of a presigned URL reached other accounts

Group: security. Kind: security. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `bw.census` put it on a command line, which every account can read. It was also in `job.json`, which `--share-with` lets a group
read, and in the report.

**Cause.** A URL was treated as any other path.

**Fix.** The signature is [taken off when the URL is opened](../object-client.md#presigned-urls), and put back only on the request. `job.json` and the
fingerprint have the rest. `bw.census` passes signatures in a file in memory.

**Test.** `signed_urls_test.cpp`, `test_remote_input.py::test_a_presigned_url_is_recorded_without_its_signature_and_a_resume_takes_a_new_one`,
`test_object_stores.py::test_the_signature_of_a_presigned_url_is_written_nowhere`

**Review.** A reviewer found no signature or token in the directory, outputs, messages or report of a script with three jobs. But
[two files could get one name](urls-that-differ-in-their-signature-are-one-file.md).

**Cost.** `blockwork resume` of a command with such a URL needs the signature again, in the file that `BLOCKWORK_SIGNED_URLS` names.
