# `link/../x.nc` named another file than it does for the system

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients.

**How it showed.** With `latest -> archive/run`, `bw.open("latest/../sst.nc")` read `./sst.nc`. A store that Zarr had opened by such a path gave the other store's cells.

**Cause.** `abspath` removes `..` by the text alone.

**Fix.** Where that would lead elsewhere, the path is resolved up to its last `..`.

**Test.** `test_changed_input.py::test_two_dots_after_a_link_lead_where_they_do_for_the_system`

**Review.** A reviewer read the code and ran its tests, and tried no other trigger.

**Cost.** None.
