# A page of links that was cut short dropped snapshots

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients, by cutting a reply short.

**How it showed.** The census of `http://.../day_*.nc` gave 4 snapshots of 8, with status 0. The same fault in the first read of a file gave status 2. A 404 for one folder of `year*/day*.nc` dropped that folder.

**Cause.** A reply without a length ends with its connection, so libcurl takes any part of it for the whole. Any folder without a page was empty.

**Fix.** Such a reply is repeated until it shows that it is whole: a range by its size, a page of HTML by `</html>`, and anything else by having the same length twice running.
A folder to which its parent's page links must have a page.

**Test.** `test_remote_input.py::test_a_reply_that_its_connection_cuts_short_is_repeated`, `test_a_linked_folder_without_a_page_is_not_taken_for_empty`

**Review.** A reviewer showed that [a page without either tag that is always cut at one byte](a-bare-page-that-is-always-cut-drops-snapshots.md) is still believed.

**Cost.** A server that gives no lengths is asked twice for each listing and document. If its pages are empty, or have `<html>` without `</html>`, a pattern fails with status 1.
