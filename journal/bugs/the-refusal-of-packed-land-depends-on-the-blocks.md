# Whether the census refused packed land depended on the blocks

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for land outside the first plane](lost-land-of-later-planes-is-not-looked-for.md), which brought it.

**How it showed.** An islet of 2 by 3 cells held -32.767 below the first level. With one block the census refused it. With `--blocks 1,1,2,1`, which cut it in two, it gave a catalog with status 0.

**Cause.** To spare reading its neighbors' cells, a block counted no shapes if it had fewer than four cells with the extreme value. But fewer can be part of a square of four, or have steps that count.

**Fix.** A square now has nine cells, and steps are counted only from such squares. The block that has the middle cell then has four of them, or two if it is one cell wide, so what it leaves out would have counted nothing.

**Test.** `test_census_datasets.py::test_whether_an_islet_is_taken_for_packed_land_does_not_depend_on_the_blocks`

**Review.** A reviewer compared this build with one from before the check, on 170 inputs made from real altimetry. None was newly refused, and none got another catalog.

**Cost.** An input in which no land is three cells wide is [taken for water](lost-land-outside-the-first-plane-is-water.md), under any blocks.
