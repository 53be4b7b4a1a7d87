# A store that was slow to join an upload's parts cost the writer its role

Group: output. Kind: hang. Rank: 2. State: fixed.

**Found by.** A developer of the work that is not in the product.

**How it showed.** The writer lost its role after 10 s of waiting, and so would each successor. It was found in [the work that is not in the product](../not-in-the-product.md).

**Cause.** The wait for the store counted as a stall.

**Fix.** For a second with each part, that wait counts as progress.

**Test.** `test_output_in_buckets.py::test_a_store_that_is_slow_to_join_the_parts_does_not_cost_the_writer_its_role`

**Review.** A reviewer looked for other long work that does not count as progress, and found [listing](listing-a-large-store-costs-the-writer-its-role.md) and [deleting](removing-an-earlier-store-costs-the-writer-its-role.md) a large store. The joining itself was only read.

**Cost.** A writer whose store has hung in that request is replaced later, by a second for each part.
